package hostnet

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"dropsight/internal/agent/unvouched"
)

// gateways judges the host's next hops by their neighbour entries.
//
// A dead cable silences a gateway too. So a silent one is the host's trouble only if it has never answered, or while
// another answers on the same interface. Otherwise it is a doubt, which only the fate of probes can settle.
type gateways struct {
	ways     []way
	entries  map[hop]netlink.Neigh // as last listed; only those of gateways are kept up to date
	answered map[hop]bool
	lapsed   map[hop]bool // they fell silent, and have not answered since
	routers  routers
}

func newGateways() gateways {
	return gateways{answered: map[hop]bool{}, lapsed: map[hop]bool{}, routers: routers{}}
}

func (w way) any(is func(hop) bool) bool {
	return slices.ContainsFunc(w.neighbours, func(addr netip.Addr) bool { return is(hop{w.index, addr}) })
}

func (g *gateways) silent(h hop) bool {
	return g.entries[h].State&(netlink.NUD_INCOMPLETE|netlink.NUD_FAILED) != 0
}

func (g *gateways) live(h hop) bool        { return g.entries[h].State != netlink.NUD_NONE && !g.silent(h) }
func (g *gateways) hasAnswered(h hop) bool { return g.answered[h] }

func (g *gateways) isGateway(h hop) bool {
	return slices.ContainsFunc(g.ways, func(w way) bool { return w.gateway && h == hop{w.index, w.neighbours[0]} })
}

// unresolved reports whether an entry may be resolving. The kernel does not announce the start of that.
func (g *gateways) unresolved() bool {
	return slices.ContainsFunc(g.ways, func(w way) bool { return !w.any(g.hasAnswered) || w.gateway && !w.any(g.live) })
}

// take takes the neighbour table.
func (g *gateways) take(table []netlink.Neigh) {
	g.entries = map[hop]netlink.Neigh{}
	for _, n := range table {
		g.entries[hop{n.LinkIndex, address(n.IP)}] = n
	}
	for _, w := range g.ways {
		for _, addr := range w.neighbours {
			switch h := (hop{w.index, addr}); {
			case g.live(h):
				g.answered[h] = true
				delete(g.lapsed, h)
			case g.silent(h) && g.answered[h] && w.gateway: // a peer on the link may just have gone down
				g.lapsed[h] = true
			}
		}
	}
}

// judge fills in what a reading says of next hops.
func (g *gateways) judge(r *Reading) {
	const noAnswer = " answers no ARP or neighbour discovery"
	working := map[int]bool{} // interfaces
	for _, w := range g.ways {
		working[w.index] = working[w.index] || w.any(g.live)
	}
	for _, w := range g.ways {
		first := hop{w.index, w.neighbours[0]}
		doubt := unvouched.Gateway{Own: w.src}
		switch entry := g.entries[first]; {
		case w.any(g.silent) && !w.any(g.live) && (w.gateway && working[w.index] || !w.any(g.hasAnswered)):
			r.Gateway, r.GatewayOf = cmp.Or(r.Gateway, w.what+noAnswer), append(r.GatewayOf, w.src)
		case g.lapsed[first]:
			doubt.Detail = w.name + noAnswer
		case w.gateway && entry.State&(netlink.NUD_PERMANENT|netlink.NUD_NOARP) != 0:
			if other := g.routers.insteadOf(entry.HardwareAddr, w.taps); other != nil {
				doubt.Pinned = true
				doubt.Detail = fmt.Sprintf("%s has a permanent neighbour entry for %s, but probes arrive from %s",
					w.name, entry.HardwareAddr, other)
			}
		}
		if doubt.Detail != "" {
			doubt.Legs = g.legs(w.src)
			r.Doubts = append(r.Doubts, doubt)
		}
	}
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
