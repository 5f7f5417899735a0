package sim

import (
	"fmt"
	"io"
	"time"

	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Coverage counts switch-level paths between racks, and ordered pairs of hosts, with those that got no probe.
type Coverage struct {
	Trains      int `json:"trains"`
	Paths       int `json:"paths"`
	PathsMissed int `json:"paths_missed"`
	Pairs       int `json:"pairs"`
	PairsMissed int `json:"pairs_missed"`
}

// Cover walks every agent's real rotation for d, after skipping as much, and routes every train.
func (f *Fleet) Cover(skip, d time.Duration) (c Coverage) {
	for r, from := range f.traffic.racks {
		visited := make([]map[uint64]bool, len(f.traffic.racks))
		for s := range visited {
			visited[s] = map[uint64]bool{}
		}
		for _, src := range from.hosts {
			f.coverFrom(src, skip, d, visited, &c)
		}
		for s, to := range f.traffic.racks {
			if r != s {
				paths := f.network.count(f.network.tor(from.hosts[0].id), f.network.tor(to.hosts[0].id))
				c.Paths, c.PathsMissed = c.Paths+paths, c.PathsMissed+paths-len(visited[s])
			}
		}
	}
	return c
}

func (f *Fleet) coverFrom(a *agent, skip, d time.Duration, visited []map[uint64]bool, c *Coverage) {
	var peers []rotation.Peer
	var agents []*agent
	for _, peer := range f.agents {
		if peer != nil && peer != a {
			c.Pairs, c.PairsMissed = c.Pairs+1, c.PairsMissed+1
			if rate := f.Plan().Rate(a.addr, peer.addr); rate > 0 {
				peers, agents = append(peers, rotation.Peer{Src: a.addr, Dst: peer.addr, Weight: rate}), append(agents, peer)
			}
		}
	}
	var order rotation.Order
	order.Set(peers)
	windows, met := make([]uint32, len(peers)), make([]bool, len(peers))
	rate, visit := f.Plan().Sends(a.id), a.plan.Visit
	var path []topology.LinkID
	for sent := 0; float64(sent) < rate*(skip+d).Seconds(); {
		i := order.Next()
		for range visit {
			slot := ports.Slot(a.addr, agents[i].addr, windows[i])
			count, _ := a.shape(agents[i], windows[i])
			windows[i]++
			sent += count
			if float64(sent) < rate*skip.Seconds() {
				continue
			}
			if c.Trains++; !met[i] {
				met[i], c.PairsMissed = true, c.PairsMissed-1
			}
			path = f.network.route(path[:0], a.id, agents[i].id, flowOf(a.id, agents[i].id, slot.Tuple.SrcPort, slot.Tuple.DstPort))
			key := uint64(0)
			for _, l := range path[1 : len(path)-1] {
				key = rotation.Mix(key + uint64(f.network.Links[l].To))
			}
			visited[agents[i].rack][key] = true
		}
	}
}

// count is the number of switch-level paths from a switch to a ToR.
func (n *network) count(from, tor topology.DeviceID) (paths int) {
	if from == tor {
		return 1
	}
	for _, l := range n.groups[n.intact[n.nodes[tor].index][n.nodes[from].index]] {
		if n.Parallel(l)[0] == l {
			paths += n.count(n.Links[l].To, tor)
		}
	}
	return paths
}

// PrintCoverage writes the coverage of a minute.
func PrintCoverage(w io.Writer, c Coverage) error {
	_, err := fmt.Fprintf(w, "One minute's %d trains missed %d of %d paths between racks, and %d of %d pairs of hosts.\n",
		c.Trains, c.PathsMissed, c.Paths, c.PairsMissed, c.Pairs)
	return err
}
