package hostnet

import (
	"slices"

	"github.com/vishvananda/netlink"
)

// gateways remembers which next hops have answered ARP or neighbour discovery.
//
// A dead cable silences a gateway too. So a silent one is the host's trouble only if it has never answered,
// or while another answers on the same interface.
type gateways struct {
	ways     []way
	answered map[hop]bool
}

func (w way) among(of map[hop]bool) bool {
	for _, addr := range w.neighbours {
		if of[hop{w.index, addr}] {
			return true
		}
	}
	return false
}

// inDoubt reports whether judge could find anything.
func (g *gateways) inDoubt() bool {
	seen := map[int]bool{}
	return slices.ContainsFunc(g.ways, func(w way) bool {
		shared := seen[w.index]
		seen[w.index] = true
		return shared || !w.among(g.answered)
	})
}

// judge takes the neighbour table, and describes a next hop whose silence is the host's trouble.
func (g *gateways) judge(table []netlink.Neigh) string {
	const unresolved = netlink.NUD_INCOMPLETE | netlink.NUD_FAILED
	live, silent := map[hop]bool{}, map[hop]bool{}
	for _, n := range table {
		h := hop{n.LinkIndex, address(n.IP)}
		silent[h] = n.State&unresolved != 0
		live[h] = n.State != netlink.NUD_NONE && !silent[h]
	}
	working := map[int]bool{} // interfaces
	for _, w := range g.ways {
		for _, addr := range w.neighbours {
			if h := (hop{w.index, addr}); live[h] {
				g.answered[h], working[w.index] = true, true
			}
		}
	}
	for _, w := range g.ways {
		// Peers on the link that have once answered may have gone down since.
		if w.among(silent) && !w.among(live) && (w.gateway && working[w.index] || !w.among(g.answered)) {
			return w.what + " answers no ARP or neighbour discovery"
		}
	}
	return ""
}
