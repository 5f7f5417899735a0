package hostnet

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Pair is one of the host's addresses and a peer's.
type Pair struct{ Src, Dst netip.Addr }

// ErrNoRoute is the cause of errors about peers that the host has no route to over the right interface.
var ErrNoRoute = errors.New("no route")

// hop is a neighbour that packets are handed to. On a route without a gateway it has no address.
type hop struct {
	index int
	addr  netip.Addr
}

func nextHops(r *netlink.Route) (hops []hop) {
	add := func(index int, gateway net.IP, via netlink.Destination) {
		if via, ok := via.(*netlink.Via); ok {
			gateway = via.Addr
		}
		hops = append(hops, hop{index, address(gateway)})
	}
	if r.LinkIndex != 0 {
		add(r.LinkIndex, r.Gw, r.Via)
	}
	for _, h := range r.MultiPath {
		add(h.LinkIndex, h.Gw, h.Via)
	}
	return hops
}

func address(ip net.IP) netip.Addr {
	addr, _ := netip.AddrFromSlice(ip)
	return addr.Unmap()
}

func prefix(n *net.IPNet) netip.Prefix {
	if n == nil {
		return netip.Prefix{}
	}
	bits, _ := n.Mask.Size()
	return netip.PrefixFrom(address(n.IP), bits).Masked()
}

// groupPeers groups peers by the longest prefix, of any route or rule, that holds them. One lookup stands for a whole group.
func (c *config) groupPeers(peers []netip.Addr) [][]netip.Addr {
	known, lengths := map[netip.Prefix]bool{}, map[int]bool{}
	add := func(p netip.Prefix) { known[p], lengths[p.Bits()] = true, true }
	for _, r := range c.routes {
		add(prefix(r.Dst))
	}
	for _, r := range c.rules {
		add(prefix(r.Dst))
	}
	ascending := slices.Sorted(maps.Keys(lengths))
	groups := map[netip.Prefix][]netip.Addr{}
	for _, peer := range peers {
		var longest netip.Prefix
		for _, bits := range slices.Backward(ascending) {
			if p, err := peer.Prefix(bits); err == nil && known[p] {
				longest = p
				break
			}
		}
		groups[longest] = append(groups[longest], peer)
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b []netip.Addr) int { return a[0].Compare(b[0]) })
}

// way is a next hop towards some peers: a gateway, or the peers themselves if a route says that they are on the link.
type way struct {
	index      int
	neighbours []netip.Addr // one that answers is enough
	gateway    bool
	what       string
}

// routing is how the host reaches its peers.
type routing struct {
	wrong   map[Pair]error
	ways    []way
	subnets []subnet
	exits   []exit
}

// routing looks up the route that a socket bound to each address's interface would take.
func (r *rtnl) routing(c *config, l *Layout, peers map[netip.Addr][]netip.Addr) (found routing) {
	s := newStack(c.links)
	name := func(index int) string {
		if link := s.links[index]; link != nil {
			return link.Attrs().Name
		}
		return "another interface"
	}
	for _, src := range slices.SortedFunc(maps.Keys(peers), netip.Addr.Compare) {
		bound := l.Bound[src]
		for _, group := range c.groupPeers(peers[src]) {
			route, hops := r.lookup(src, group[0], bound)
			if len(hops) == 0 {
				err := fmt.Errorf("%w from %s to %s", ErrNoRoute, src, group[0])
				if _, others := r.lookup(src, group[0], 0); len(others) > 0 {
					err = fmt.Errorf("%w by %s, only by %s", err, name(bound), name(others[0].index))
				}
				found.refuse(src, group, err)
			}
			to := prefix(route.Dst)
			if bound == 0 && len(hops) > 0 && route.Type == unix.RTN_UNICAST {
				e := exit{what: fmt.Sprintf("the route for %s leads out of %s", to, name(hops[0].index))}
				for _, h := range hops {
					e.taps = append(e.taps, s.tapsUnder(h.index)...)
				}
				if !slices.ContainsFunc(found.exits, func(old exit) bool { return slices.Equal(old.taps, e.taps) }) {
					found.exits = append(found.exits, e)
				}
			}
			for _, h := range hops {
				switch link := s.links[h.index]; {
				case link == nil || link.Attrs().RawFlags&unix.IFF_NOARP != 0:
				case h.addr.IsValid():
					found.add(way{h.index, []netip.Addr{h.addr}, true, fmt.Sprintf("the gateway %s on %s, for %s,", h.addr, name(h.index), to)})
				case route.Type != unix.RTN_UNICAST:
				case route.Protocol == unix.RTPROT_KERNEL:
					peers := slices.SortedFunc(slices.Values(group), netip.Addr.Compare)
					found.subnets = append(found.subnets, subnet{h.index, peers, fmt.Sprintf("the subnet %s on %s", to, name(h.index))})
				default:
					found.add(way{h.index, group, false, fmt.Sprintf("%s, which is routed to %s without a gateway,", to, name(h.index))})
				}
			}
		}
	}
	return found
}

func (r *routing) refuse(src netip.Addr, peers []netip.Addr, err error) {
	if r.wrong == nil {
		r.wrong = map[Pair]error{}
	}
	for _, peer := range peers {
		r.wrong[Pair{src, peer}] = err
	}
}

func (r *routing) add(w way) {
	if !slices.ContainsFunc(r.ways, func(old way) bool { return old.index == w.index && slices.Equal(old.neighbours, w.neighbours) }) {
		r.ways = append(r.ways, w)
	}
}

// lookup returns the route from src to dst, with its next hops on the given interface, or on any for 0.
func (r *rtnl) lookup(src, dst netip.Addr, index int) (route netlink.Route, hops []hop) {
	from := []net.IP{src.AsSlice()}
	if src.Is6() && index != 0 {
		from = append(from, nil) // only without a source does an IPv6 lookup keep to the interface, as a bound socket does
	}
	for _, ip := range from {
		routes, _ := r.RouteGetWithOptions(dst.AsSlice(), &netlink.RouteGetOptions{SrcAddr: ip, OifIndex: index, FIBMatch: true}) // an error is the kernel's "no"
		if len(routes) == 0 {
			continue
		}
		route = routes[0]
		hops = slices.DeleteFunc(nextHops(&route), func(h hop) bool { return index != 0 && h.index != index && route.Type != unix.RTN_LOCAL })
		if len(hops) > 0 {
			break
		}
	}
	return route, hops
}
