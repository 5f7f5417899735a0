package hostnet

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// route is what matters of a route, or of a next hop object. The library's leaves out such objects, and is large.
type route struct {
	to             netip.Prefix
	kind, protocol uint8
	hops           []hop // the kernel may leave out those of an object
	table, object  uint32
	metric         uint32
	members        []uint32 // of a group of objects
}

// parseHeader reads the header that routes and rules share, and returns the unspecified address of its family.
// It fails unless that is IPv4 or IPv6.
func parseHeader(body []byte) (m *nl.RtMsg, unspecified netip.Addr, ok bool) {
	if len(body) < unix.SizeofRtMsg {
		return nil, unspecified, false
	}
	m = nl.DeserializeRtMsg(body)
	if m.Family == unix.AF_INET6 {
		return m, netip.IPv6Unspecified(), true
	}
	return m, netip.IPv4Unspecified(), m.Family == unix.AF_INET
}

// parseRoute reads the body of an RTM_NEWROUTE or RTM_DELROUTE. It has no prefix unless it is for IPv4 or IPv6.
func parseRoute(body []byte) (r route) {
	const nextHopID = 30 // RTA_NH_ID
	m, to, ok := parseHeader(body)
	if !ok {
		return r
	}
	var single hop
	attributes, _ := nl.ParseRouteAttr(body[unix.SizeofRtMsg:]) // the kernel's are well formed
	for _, a := range attributes {
		switch a.Attr.Type {
		case unix.RTA_DST:
			to, _ = netip.AddrFromSlice(a.Value)
		case unix.RTA_OIF:
			single.index = int(binary.NativeEndian.Uint32(a.Value))
		case unix.RTA_TABLE:
			r.table = binary.NativeEndian.Uint32(a.Value)
		case unix.RTA_PRIORITY:
			r.metric = binary.NativeEndian.Uint32(a.Value)
		case nextHopID:
			r.object = binary.NativeEndian.Uint32(a.Value)
		case unix.RTA_MULTIPATH:
			r.hops = parseHops(a.Value)
		default:
			single.setGateway(a.Attr.Type, a.Value)
		}
	}
	if single.index != 0 {
		r.hops = append(r.hops, single)
	}
	r.to, r.kind, r.protocol = netip.PrefixFrom(to, int(m.Dst_len)).Masked(), m.Type, m.Protocol
	return r
}

func parseHops(list []byte) (hops []hop) {
	for len(list) >= unix.SizeofRtNexthop {
		next := nl.DeserializeRtNexthop(list)
		h, size := hop{index: int(next.Ifindex)}, min(max(int(next.RtNexthop.Len), unix.SizeofRtNexthop), len(list))
		attributes, _ := nl.ParseRouteAttr(list[unix.SizeofRtNexthop:size])
		for _, a := range attributes {
			h.setGateway(a.Attr.Type, a.Value)
		}
		hops, list = append(hops, h), list[size:]
	}
	return hops
}

func (h *hop) setGateway(attribute uint16, value []byte) {
	switch attribute {
	case unix.RTA_GATEWAY:
		h.addr = address(value)
	case unix.RTA_VIA:
		h.addr = address(value[2:]) // after its family
	}
}

// nextHopHeader is the kernel's struct nhmsg, for any family.
type nextHopHeader [8]byte

func (h nextHopHeader) Len() int          { return len(h) }
func (h nextHopHeader) Serialize() []byte { return h[:] }

// parseNextHop reads the body of an RTM_NEWNEXTHOP or RTM_DELNEXTHOP.
func parseNextHop(body []byte) (r route) {
	attributes, _ := nl.ParseRouteAttrAsMap(body[min(len(nextHopHeader{}), len(body)):])
	if id := attributes[unix.NHA_ID].Value; len(id) == 4 {
		r.object = binary.NativeEndian.Uint32(id)
	}
	const memberSize = 8 // of the kernel's struct nexthop_grp, which begins with the id
	for member := range slices.Chunk(attributes[unix.NHA_GROUP].Value, memberSize) {
		r.members = append(r.members, binary.NativeEndian.Uint32(member))
	}
	if index := attributes[unix.NHA_OIF].Value; len(index) == 4 {
		r.hops = []hop{{int(binary.NativeEndian.Uint32(index)), address(attributes[unix.NHA_GATEWAY].Value)}}
	}
	return r
}
