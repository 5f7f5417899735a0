package hostnet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const ethernetSize = 14

// flowExit is how a flow's packets leave the host.
type flowExit struct {
	index  int
	header []byte // Ethernet's, or none on a TUN device
}

// flowRoute is the host's route for a five-tuple.
type flowRoute struct {
	hop          // that the five-tuple picks
	several bool // the route has others, or does not say
}

func routeOf(t api.Tuple) (r flowRoute, err error) {
	picked, err := hopsOf(t, 0)
	if err != nil {
		return r, err
	}
	if len(picked) == 0 {
		return r, errors.New("it has no interface")
	}
	all, _ := hopsOf(t, unix.RTM_F_FIB_MATCH)
	return flowRoute{picked[0], len(all) != 1}, nil
}

func hopsOf(t api.Tuple, flags uint32) ([]hop, error) {
	family, bits := uint8(addressFamily(t.Dst)), uint8(t.Dst.BitLen())
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, 0)
	request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: family, Dst_len: bits, Src_len: bits, Flags: flags}})
	request.AddData(nl.NewRtAttr(unix.RTA_DST, t.Dst.AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_SRC, t.Src.AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_IP_PROTO, []byte{wire.Protocol(t)}))
	request.AddData(nl.NewRtAttr(unix.RTA_SPORT, nl.BEUint16Attr(t.SrcPort)))
	request.AddData(nl.NewRtAttr(unix.RTA_DPORT, nl.BEUint16Attr(t.DstPort)))
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE)
	if err != nil || len(replies) == 0 {
		return nil, err
	}
	return parseRoute(replies[0]).hops, nil
}

// exit takes the next hop's Ethernet address from the neighbour table, where the agent's own probes keep it.
func (r flowRoute) exit(t api.Tuple) (flowExit, error) {
	link, err := fabricLink(r.index)
	if err != nil {
		return flowExit{}, err
	}
	own := link.Attrs()
	if own.EncapType != "ether" {
		return flowExit{index: r.index}, nil
	}
	to := own.HardwareAddr // as the kernel has it without ARP
	if needsNeighbours(link) {
		next := cmp.Or(r.addr, t.Dst)
		table, err := whole(func() ([]netlink.Neigh, error) { return netlink.NeighList(r.index, addressFamily(next)) })
		if err != nil {
			return flowExit{}, fmt.Errorf("read neighbours: %w", err)
		}
		i := slices.IndexFunc(table, func(n netlink.Neigh) bool { return address(n.IP) == next })
		if i < 0 || len(table[i].HardwareAddr) != len(to) {
			return flowExit{}, fmt.Errorf("its host knows no Ethernet address for the next hop %s on %s", next, own.Name)
		}
		to = table[i].HardwareAddr
	}
	header := binary.BigEndian.AppendUint16(slices.Concat(to, own.HardwareAddr), uint16(familyOf(t).etherType))
	return flowExit{r.index, header}, nil
}

// fabricLink returns an interface unless it is an IP tunnel, which would carry a probe of any TTL to the peer.
func fabricLink(index int) (netlink.Link, error) {
	r, err := openRtnl()
	if err != nil {
		return nil, err
	}
	defer r.close()
	links, err := r.links(index)
	if err != nil {
		return nil, err
	}
	link := links[0]
	if a := link.Attrs(); a.EncapType != "ether" && link.Type() != "tuntap" {
		return nil, fmt.Errorf("it leaves by %s, which is not Ethernet; for a tunnel, give the outer addresses", a.Name)
	}
	return link, nil
}
