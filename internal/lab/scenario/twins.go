package scenario

import (
	"math/rand/v2"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// Twins returns, for each link that probes cross, the links that no probe or trace can tell from it, itself included:
// cables between the same two devices, and links that exactly the same host-to-host paths cross.
func (s *Scenario) Twins() map[api.Link][]api.Link { return s.twins() }

// findTwins compares sets of paths without listing them.
// Each pair of neighbours gets a random weight, and a path weighs the product of its hops. Two links
// have the same paths if, and short of a 64-bit accident only if, their paths' weights have the same sum.
func findTwins(c *clos.Clos) map[api.Link][]api.Link {
	type hop struct{ from, to int }
	rng := rand.New(rand.NewPCG(1, 2))
	index := map[hop]int{}
	var hops []hop
	var weight []uint64
	out := make([][]int, len(c.Devices))
	for _, l := range c.Links {
		h := hop{l.From, l.To}
		if _, known := index[h]; !known && !c.Devices[l.To].Service {
			index[h], out[l.From] = len(hops), append(out[l.From], len(hops))
			hops, weight = append(hops, h), append(weight, rng.Uint64()|1)
		}
	}

	sum := make([]uint64, len(hops))
	depth, before, after := make([]int, len(c.Devices)), make([]uint64, len(c.Devices)), make([]uint64, len(c.Devices))
	var used []int
	for _, source := range c.Agents {
		clear(depth)
		clear(before)
		clear(after)
		depth[source], before[source], used = 1, 1, used[:0]
		for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
			from := queue[0]
			if from != source && c.Devices[from].Tier == clos.Host {
				after[from] = 1
				continue
			}
			for _, h := range out[from] {
				to := hops[h].to
				if depth[to] == 0 {
					depth[to], queue = depth[from]+1, append(queue, to)
				}
				if depth[to] == depth[from]+1 {
					before[to] += before[from] * weight[h]
					used = append(used, h)
				}
			}
		}
		for i := len(used) - 1; i >= 0; i-- {
			h := used[i]
			onward := weight[h] * after[hops[h].to]
			after[hops[h].from] += onward
			sum[h] += before[hops[h].from] * onward
		}
	}

	classes := map[uint64][]api.Link{}
	for id, l := range c.Links {
		if h, ok := index[hop{l.From, l.To}]; ok && sum[h] != 0 {
			classes[sum[h]] = append(classes[sum[h]], c.API(id))
		}
	}
	result := map[api.Link][]api.Link{}
	for _, class := range classes {
		for _, l := range class {
			result[l] = class
		}
	}
	return result
}
