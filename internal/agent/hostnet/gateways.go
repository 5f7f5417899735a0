package hostnet

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
)

// gateways judges the host's next hops by their neighbour entries.
//
// A dead cable silences a gateway too. So a silent one is the host's trouble only if it has never answered.
// Otherwise it is a doubt, which only the fate of probes can settle.
type gateways struct {
	ways     []way
	entries  map[hop]netlink.Neigh // those of the ways; nil until they have been listed
	hops     map[hop]bool          // of the ways
	answered map[hop]bool
	lapsed   map[hop]bool    // they fell silent, and have not answered since
	macs     map[hop][6]byte // that they last answered with
	repinned bool            // see Reading
	routers  routers
	senders  map[netip.Addr][6]byte // for peers with entries of their own, the Ethernet address that they last came from
}

func newGateways() gateways {
	return gateways{answered: map[hop]bool{}, lapsed: map[hop]bool{}, macs: map[hop][6]byte{}, routers: routers{}}
}

// follow replaces the ways.
func (g *gateways) follow(ways []way) {
	if reflect.DeepEqual(g.ways, ways) {
		return
	}
	senders := map[netip.Addr][6]byte{}
	g.ways, g.entries, g.hops = ways, nil, map[hop]bool{}
	for _, w := range ways {
		for _, addr := range w.neighbours {
			g.hops[hop{w.index, addr}] = true
			senders[addr] = g.senders[addr]
		}
	}
	g.senders = senders
	// A route may come back to a gateway that has long gone.
	maps.DeleteFunc(g.macs, func(h hop, _ [6]byte) bool { return len(ways) > 0 && !g.hops[h] })
}

// sight takes a packet's Ethernet source.
func (g *gateways) sight(s Sighting, now time.Time) {
	if s.mac == [6]byte{} {
		return
	}
	if s.routed {
		g.routers.note(s, now)
	}
	if _, matters := g.senders[s.src]; matters {
		g.senders[s.src] = s.mac
	}
}

func (w way) any(is func(hop) bool) bool {
	return slices.ContainsFunc(w.neighbours, func(addr netip.Addr) bool { return is(hop{w.index, addr}) })
}

func (g *gateways) silent(h hop) bool {
	return g.entries[h].State&(netlink.NUD_INCOMPLETE|netlink.NUD_FAILED) != 0
}

func (g *gateways) live(h hop) bool        { return g.entries[h].State != netlink.NUD_NONE && !g.silent(h) }
func (g *gateways) hasAnswered(h hop) bool { return g.answered[h] }

// unresolved reports whether an entry may be resolving. The kernel does not announce the start of that.
func (g *gateways) unresolved() bool {
	flushed := func(h hop) bool { return g.answered[h] && !g.lapsed[h] && !g.live(h) }
	return slices.ContainsFunc(g.ways, func(w way) bool {
		return g.entries == nil || !w.subnet && !w.any(g.hasAnswered) || w.gateway && !w.any(g.live) || w.any(flushed)
	})
}

// take takes the neighbour table.
func (g *gateways) take(table []netlink.Neigh) {
	g.entries = map[hop]netlink.Neigh{}
	for i := range table {
		g.note(&table[i])
	}
}

// note takes the state of one entry.
func (g *gateways) note(n *netlink.Neigh) {
	h := hop{n.LinkIndex, address(n.IP)}
	if !g.hops[h] || g.entries == nil {
		return
	}
	if was := g.entries[h]; (was.State|n.State)&netlink.NUD_PERMANENT != 0 && was.State != netlink.NUD_NONE {
		g.repinned = g.repinned || !slices.Equal(was.HardwareAddr, n.HardwareAddr)
	}
	g.entries[h] = *n
	switch {
	case g.live(h):
		g.answered[h] = true
		delete(g.lapsed, h)
		if len(n.HardwareAddr) == len(g.macs[h]) {
			g.macs[h] = [6]byte(n.HardwareAddr)
		}
	case g.silent(h) && g.answered[h]:
		g.lapsed[h] = true
	case n.State == netlink.NUD_NONE && !g.isGateway(h):
		delete(g.lapsed, h) // a flush fails an entry before it deletes it, and the peer's next visit may be far off
	}
}

func (g *gateways) isGateway(h hop) bool {
	return slices.ContainsFunc(g.ways, func(w way) bool { return w.gateway && h == hop{w.index, w.neighbours[0]} })
}

const noAnswer = " answers no ARP or neighbour discovery"

// judge fills in what a reading says of next hops.
func (g *gateways) judge(r *Reading) {
	r.Repinned, g.repinned = g.repinned, false
	for _, w := range g.ways {
		if !w.subnet && w.any(g.silent) && !w.any(g.hasAnswered) {
			r.Gateway, r.GatewayOf = cmp.Or(r.Gateway, w.what+noAnswer), append(r.GatewayOf, w.src)
			continue
		}
		for _, addr := range w.neighbours {
			if doubt, doubted := g.doubt(&w, hop{w.index, addr}); doubted {
				r.Doubts = append(r.Doubts, doubt)
			}
		}
	}
}

// doubt says what speaks against one of a way's neighbours.
func (g *gateways) doubt(w *way, h hop) (d unvouched.Gateway, doubted bool) {
	entry := g.entries[h]
	permanent := entry.State&(netlink.NUD_PERMANENT|netlink.NUD_NOARP) != 0
	var other net.HardwareAddr // that probes arrive from
	if from := g.senders[h.addr]; w.gateway && g.live(h) {
		other = g.routers.insteadOf(entry.HardwareAddr, w.taps)
	} else if permanent && from != [6]byte{} && !slices.Equal(from[:], entry.HardwareAddr) {
		other = slices.Clone(from[:])
	}
	unsighted := w.subnet && entry.State&netlink.NUD_PERMANENT != 0 && g.senders[h.addr] == [6]byte{}
	if !g.lapsed[h] && !g.silent(h) && other == nil && !unsighted {
		return d, false
	}
	name := w.name
	if w.gateway {
		d = unvouched.Gateway{Own: w.src, Peers: w.peers, Legs: g.legs(w.src)}
	} else {
		d = unvouched.Gateway{Own: w.src, Peers: []netip.Addr{h.addr}, Legs: 1, Direct: true}
		name = "the neighbour " + h.addr.String()
	}
	switch {
	case unsighted:
		d.Unsighted, d.Detail = true, name+" has a permanent neighbour entry, and has not been heard"
	case other == nil:
		d.Detail = name + noAnswer
		if mac, known := g.macs[h]; known && w.gateway {
			d.Last = &wire.Neighbour{Index: h.index, MAC: mac}
		}
	case permanent:
		d.Pinned = true
		if w.gateway {
			d.Last = &wire.Neighbour{Index: h.index, MAC: [6]byte(other)}
		}
		d.Detail = fmt.Sprintf("%s has a permanent neighbour entry for %s, but probes arrive from %s",
			name, entry.HardwareAddr, other)
	default:
		d.Stranger = true
		d.Mate = slices.ContainsFunc(g.ways, func(w way) bool { return w.subnet && slices.Contains(w.neighbours, h.addr) })
		d.Detail = fmt.Sprintf("%s answers as %s, which forwards no probes", name, entry.HardwareAddr)
	}
	return d, true
}

// legs counts the interfaces on which an address has gateways.
func (g *gateways) legs(src netip.Addr) int {
	indexes := map[int]bool{}
	for _, w := range g.ways {
		if w.gateway && w.src == src {
			indexes[w.index] = true
		}
	}
	return len(indexes)
}
