package hostnet

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"dropsight/internal/api"
)

// Traffic is what routing rules can tell the host's probes by.
type Traffic struct {
	Peers   map[netip.Addr][]netip.Addr // whom each address probes
	Port    uint16                      // the first of api.PortSpan
	Classes []int                       // DSCP values; none means 0
	// Roster is all who may become peers. Routes need not be listed again when one does.
	Roster [][]netip.Addr
}

// A flow stands for all the probes that routing rules treat alike. The zero flow is for a host without rules of its own.
type flow struct {
	srcPort, dstPort uint16
	dscp             int
}

func (f flow) String() string {
	if f == (flow{}) {
		return ""
	}
	return fmt.Sprintf(" for UDP port %d to %d with DSCP %d (see ip rule)", f.srcPort, f.dstPort, f.dscp)
}

// flows returns one for each class, and each stretch of the probe ports that rules mark out.
func (c *config) flows(t *Traffic) (flows []flow) {
	const most, mainRule = 64, 32766
	if !slices.ContainsFunc(c.rules, func(r netlink.Rule) bool { return r.Priority > 0 && r.Priority < mainRule }) {
		return []flow{{}}
	}
	starts := func(of func(*netlink.Rule) *netlink.RulePortRange) []uint16 {
		ports := []uint16{t.Port}
		for i := range c.rules {
			if r := of(&c.rules[i]); r != nil {
				ports = append(ports, r.Start, r.End+1)
			}
		}
		slices.Sort(ports)
		return slices.DeleteFunc(slices.Compact(ports), func(p uint16) bool { return p-t.Port >= api.PortSpan })
	}
	classes := t.Classes
	if len(classes) == 0 {
		classes = []int{0}
	}
	for _, src := range starts(func(r *netlink.Rule) *netlink.RulePortRange { return r.Sport }) {
		for _, dst := range starts(func(r *netlink.Rule) *netlink.RulePortRange { return r.Dport }) {
			for _, dscp := range classes {
				flows = append(flows, flow{src, dst, dscp})
			}
		}
	}
	return flows[:min(len(flows), most)]
}

// match returns the route that a flow takes, which has no hops if there is none. The library's request has no ports or DSCP.
func (r *rtnl) match(src, dst netip.Addr, index int, f flow, flags uint32) route {
	ask := &nl.RtMsg{RtMsg: unix.RtMsg{
		Family: uint8(nl.GetIPFamily(dst.AsSlice())), Dst_len: uint8(dst.BitLen()), Src_len: uint8(src.BitLen()),
		Tos: uint8(f.dscp << 2), Flags: flags | unix.RTM_F_LOOKUP_TABLE,
	}}
	body := []nl.NetlinkRequestData{ask, nl.NewRtAttr(unix.RTA_DST, dst.AsSlice()), nl.NewRtAttr(unix.RTA_OIF, nl.Uint32Attr(uint32(index)))}
	if f != (flow{}) {
		body = append(body, nl.NewRtAttr(unix.RTA_IP_PROTO, []byte{unix.IPPROTO_UDP}),
			nl.NewRtAttr(unix.RTA_SPORT, nl.BEUint16Attr(f.srcPort)), nl.NewRtAttr(unix.RTA_DPORT, nl.BEUint16Attr(f.dstPort)))
	}
	if src.IsValid() {
		body = append(body, nl.NewRtAttr(unix.RTA_SRC, src.AsSlice()))
	}
	replies, _ := r.request(unix.RTM_GETROUTE, 0, body...) // an error is the kernel's "no"
	if len(replies) == 0 {
		return route{}
	}
	return parseRoute(replies[0])
}
