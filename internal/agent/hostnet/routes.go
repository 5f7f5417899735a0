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
	for p := range c.prefixes {
		add(p)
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
	src        netip.Addr
	index      int
	neighbours []netip.Addr // one that answers is enough
	gateway    bool
	subnet     bool // the neighbours are in the address's own subnet, and may all be down
	what       string

	// A gateway has these too.
	name  string
	taps  []int
	peers []netip.Addr // that it leads to
}

// routing is how the host reaches its peers.
type routing struct {
	wrong   map[Pair]error
	ways    []way
	subnets []subnet
	exits   []exit
	lookups []lookup
	stack   stack
}

// routing looks up the routes that a socket bound to each address's interface would take.
func (r *rtnl) routing(c *config, l *Layout, t *Traffic) (found routing) {
	s, flows := newStack(c.links), c.flows(t)
	found.stack = s
	for _, src := range l.Present(slices.SortedFunc(maps.Keys(t.Peers), netip.Addr.Compare)) {
		bound := l.Bound[src]
		for _, group := range c.groupPeers(t.Peers[src]) {
			slices.SortFunc(group, netip.Addr.Compare)
			for _, f := range flows {
				route := r.lookup(src, group[0], bound, f)
				found.lookups = append(found.lookups, lookup{src: src, peers: group, found: route, flow: f})
				if len(route.hops) > 0 {
					found.take(s, src, &route, group, bound == 0)
					continue
				}
				err := fmt.Errorf("%w from %s to %s%s", ErrNoRoute, src, group[0], f)
				if others := r.lookup(src, group[0], 0, f).hops; len(others) > 0 {
					err = fmt.Errorf("%w by %s, only by %s", err, s.name(bound), s.name(others[0].index))
				}
				found.refuse(src, group, err)
				break
			}
		}
	}
	for i := range found.ways {
		w := &found.ways[i]
		slices.SortFunc(w.peers, netip.Addr.Compare)
		w.peers = slices.Compact(w.peers)
	}
	return found
}

// through returns the way over a gateway.
func (s stack) through(src netip.Addr, h hop, to fmt.Stringer, peers []netip.Addr) way {
	name := fmt.Sprintf("the gateway %s on %s", h.addr, s.name(h.index))
	return way{
		src: src, index: h.index, neighbours: []netip.Addr{h.addr}, gateway: true,
		what: fmt.Sprintf("%s, for %s,", name, to), name: name, taps: s.tapsUnder(h.index), peers: slices.Clone(peers),
	}
}

// needsNeighbours reports whether a frame on an interface must have its next hop's address, even if ARP is turned off.
func needsNeighbours(link netlink.Link) bool {
	a := link.Attrs()
	return a.RawFlags&unix.IFF_NOARP == 0 ||
		a.EncapType == "ether" && slices.Contains([]string{"device", "veth", "bond", "vlan", "bridge"}, link.Type())
}

func (s stack) name(index int) string {
	if link := s.links[index]; link != nil {
		return link.Attrs().Name
	}
	return "another interface"
}

// take notes the route to a group of peers. routed says that the sender's address is on no interface of its own.
func (r *routing) take(s stack, src netip.Addr, route *route, group []netip.Addr, routed bool) {
	to, hops := route.to, route.hops
	if routed && route.kind == unix.RTN_UNICAST {
		e := exit{what: fmt.Sprintf("the route for %s leads out of %s", to, s.name(hops[0].index))}
		for _, h := range hops {
			e.taps = append(e.taps, s.tapsUnder(h.index)...)
		}
		if !slices.ContainsFunc(r.exits, func(old exit) bool { return slices.Equal(old.taps, e.taps) }) {
			r.exits = append(r.exits, e)
		}
	}
	for _, h := range hops {
		switch link, name := s.links[h.index], s.name(h.index); {
		case link == nil || !needsNeighbours(link):
		case h.addr.IsValid():
			r.add(s.through(src, h, to, group))
		case route.kind != unix.RTN_UNICAST:
		case route.protocol == unix.RTPROT_KERNEL:
			r.subnets = append(r.subnets, subnet{src, h.index, group, fmt.Sprintf("the subnet %s on %s", to, name)})
			r.add(way{src: src, index: h.index, neighbours: group, subnet: true})
		default:
			what := fmt.Sprintf("%s, which is routed to %s without a gateway,", to, name)
			r.add(way{src: src, index: h.index, neighbours: group, what: what})
		}
	}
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
	same := func(old way) bool {
		return old.src == w.src && old.index == w.index && old.gateway == w.gateway && slices.Equal(old.neighbours, w.neighbours)
	}
	if i := slices.IndexFunc(r.ways, same); i >= 0 {
		r.ways[i].peers = append(r.ways[i].peers, w.peers...)
	} else {
		r.ways = append(r.ways, w)
	}
}

// lookup returns the route from src to dst, with its next hops on the given interface, or on any for 0.
func (r *rtnl) lookup(src, dst netip.Addr, index int, f flow) (found route) {
	from := []netip.Addr{src}
	if src.Is6() && index != 0 {
		from = append(from, netip.Addr{}) // only without a source does an IPv6 lookup keep to the interface, as a bound socket does
	}
	for _, ip := range from {
		if found = r.match(ip, dst, index, f, unix.RTM_F_FIB_MATCH); found.object != 0 && len(found.hops) == 0 {
			found.hops = r.match(ip, dst, index, f, 0).hops // the one that a packet would take
		}
		found.hops = slices.DeleteFunc(found.hops, func(h hop) bool { return index != 0 && h.index != index && found.kind != unix.RTN_LOCAL })
		if len(found.hops) > 0 {
			break
		}
	}
	return found
}
