package topology

import (
	"fmt"
	"slices"

	"dropsight/internal/rotation"
)

// Twins returns the links that no evidence can tell from l, l included, in order of id. Either they are
// parallel to it, or every path between hosts that crosses one crosses all. A link on no path stands alone.
//
// The first call works through the whole fabric, which takes about a second at 40,000 servers.
func (t *Topology) Twins(l LinkID) []LinkID {
	if twins := t.twins()[l]; twins != nil {
		return twins
	}
	return []LinkID{l}
}

// findTwins compares the sets of paths through links without listing them. Every bundle of links gets a random
// weight, and a path weighs the product of its bundles. Two sets that differ almost surely weigh differently.
func (t *Topology) findTwins() map[LinkID][]LinkID {
	w := weigher{Topology: t, sums: make([]uint64, len(t.Links))}
	sites := t.sites()
	for _, dst := range sites {
		w.weighPathsTo(dst, sites)
	}
	w.joinParallelTrunks()
	for _, s := range sites {
		for _, e := range s.ends {
			w.weighHostLinks(s, e)
		}
	}
	bySum := map[uint64][]LinkID{}
	for l, sum := range w.sums {
		if sum != 0 {
			bySum[sum] = append(bySum[sum], LinkID(l))
		}
	}
	twins := map[LinkID][]LinkID{}
	for _, same := range bySum {
		if len(same) > 1 {
			for _, l := range same {
				twins[l] = same
			}
		}
	}
	return twins
}

// site is the probed addresses of one network that hang off the same switches.
// Its slices of weights have one entry for each of those switches.
type site struct {
	network  Network
	switches []int32    // by switch index
	ends     [][]LinkID // the uplinks of each address
	up, down []uint64   // of all host links to and from the switch
	onward   []uint64   // of all paths from the switch to an address
	inward   []uint64   // of all paths from an address to the switch
}

func (t *Topology) sites() []*site {
	var sites []*site
	known := map[string]*site{}
	for id, d := range t.Devices {
		if !d.Host {
			continue
		}
		for _, a := range t.Probed(DeviceID(id)) {
			var switches []int32
			bundles := t.bundles(t.Uplinks(a))
			for _, bundle := range bundles {
				switches = append(switches, t.switchIndex[t.Links[bundle[0]].To])
			}
			key := fmt.Sprint(t.Network(a), switches)
			s := known[key]
			if s == nil {
				zeros := func() []uint64 { return make([]uint64, len(switches)) }
				s = &site{network: t.Network(a), switches: switches, up: zeros(), down: zeros(), onward: zeros(), inward: zeros()}
				known[key], sites = s, append(sites, s)
			}
			s.ends = append(s.ends, t.Uplinks(a))
			for i, bundle := range bundles {
				up, down := hostWeights(bundle)
				s.up[i], s.down[i] = s.up[i]+up, s.down[i]+down
			}
		}
	}
	return sites
}

// bundles sorts a device's links by the switch that they lead to.
func (t *Topology) bundles(links []LinkID) [][]LinkID {
	var bundles [][]LinkID
	for _, l := range links {
		to := t.Links[l].To
		if t.Devices[to].Host {
			continue
		}
		i, found := slices.BinarySearchFunc(bundles, to, func(b []LinkID, to DeviceID) int { return int(t.Links[b[0]].To - to) })
		if !found {
			bundles = slices.Insert(bundles, i, nil)
		}
		bundles[i] = append(bundles[i], l)
	}
	return bundles
}

// Weights are odd, so that products never vanish modulo 2^64.
func weight(a, b int32) uint64 { return rotation.Mix(uint64(uint32(a))<<32|uint64(uint32(b))) | 1 }

func hostWeights(bundle []LinkID) (up, down uint64) {
	return weight(-1, int32(bundle[0])), weight(-2, int32(bundle[0]))
}

type weigher struct {
	*Topology
	sums []uint64 // by link: the weight of all paths through its bundle
}

// weighPathsTo adds the paths that end at one site to the sums of the trunks.
func (w *weigher) weighPathsTo(dst *site, sites []*site) {
	distance := w.remaining(dst.ends[0])
	if distance == nil {
		return
	}
	// Weights of all the ways from each switch to dst, and from any address to each switch.
	ahead, behind := make([]uint64, len(distance)), make([]uint64, len(distance))
	for i, s := range dst.switches {
		ahead[s] = dst.down[i]
	}
	order := slices.Clone(dst.switches) // nearest first
	queued := make([]bool, len(distance))
	for i := 0; i < len(order); i++ {
		to := order[i]
		for _, from := range w.neighbours[to] {
			if distance[from] == distance[to]+1 {
				ahead[from] += weight(from, to) * ahead[to]
				if !queued[from] {
					order, queued[from] = append(order, from), true
				}
			}
		}
	}
	for _, src := range sites {
		nearest := uint8(Unreachable)
		for _, s := range src.switches {
			nearest = min(nearest, distance[s])
		}
		for i, s := range src.switches {
			if distance[s] == nearest && src.network == dst.network {
				behind[s] += src.up[i]
				src.onward[i] += ahead[s]
			}
		}
	}
	for _, from := range slices.Backward(order) {
		if behind[from] == 0 {
			continue
		}
		trunks := w.trunks[w.switchID[from]]
		for i, to := range w.neighbours[from] {
			if distance[to]+1 == distance[from] {
				through := behind[from] * weight(from, to)
				behind[to] += through
				w.sums[trunks[i]] += through * ahead[to]
			}
		}
	}
	for i, s := range dst.switches {
		dst.inward[i] = behind[s]
	}
}

// joinParallelTrunks gives each trunk the sum of its bundle.
func (w *weigher) joinParallelTrunks() {
	for _, trunks := range w.trunks {
		for _, bundle := range w.bundles(trunks) {
			for _, l := range bundle {
				w.sums[l] *= uint64(len(bundle))
			}
		}
	}
}

// weighHostLinks leaves out the path from the address to itself.
func (w *weigher) weighHostLinks(s *site, uplinks []LinkID) {
	for i, bundle := range w.bundles(uplinks) {
		up, down := hostWeights(bundle)
		for _, l := range bundle {
			w.sums[l] += up * (s.onward[i] - down)
			w.sums[w.Links[l].Reverse] += down * (s.inward[i] - up)
		}
	}
}
