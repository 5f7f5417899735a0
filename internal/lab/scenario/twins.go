package scenario

import (
	"math/rand/v2"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// Twins returns, for each link that probes cross, the links that no probe or trace can tell from it, itself included:
// links that exactly the same host-to-host paths cross, and parallel cables, unless replies show which one a trace took.
func (s *Scenario) Twins() map[api.Link][]api.Link { return s.twins() }

// TwinsWithout is Twins while routes avoid the cables of those links, and those hosts neither send nor receive.
func (s *Scenario) TwinsWithout(withdrawn []api.Link, absent []string) map[api.Link][]api.Link {
	c := s.Clos
	routes, down := fabric.NewRoutes(c), map[int]fabric.Rehash{}
	for _, l := range withdrawn {
		id, _ := c.Find(l)
		down[id], down[id^1] = fabric.Modulo, fabric.Modulo
	}
	routes.Withdraw(down)
	live := slices.DeleteFunc(slices.Clone(c.Agents), func(h int) bool { return slices.Contains(absent, c.Devices[h].Name) })
	hops := s.hops()
	sums := pathSums(c, routes, live, hops)

	classes := map[uint64][]api.Link{}
	for id, hop := range hops {
		if sums[hop] != 0 && down[id] == fabric.InUse {
			classes[sums[hop]] = append(classes[sums[hop]], c.API(id))
		}
	}
	twins := map[api.Link][]api.Link{}
	for _, class := range classes {
		for _, l := range class {
			twins[l] = class
		}
	}
	return twins
}

// hops gives each link the first of the parallel cables that a trace cannot tell from it.
func (s *Scenario) hops() []int {
	c := s.Clos
	hops, first := make([]int, len(c.Links)), map[[2]int]int{}
	for id, l := range c.Links {
		shown := s.ReplyAddress == "ingress" && l.Addrs != nil && !slices.Contains(s.SilentSwitches, c.Devices[l.To].Name)
		if _, known := first[[2]int{l.From, l.To}]; !known || shown {
			first[[2]int{l.From, l.To}] = id
		}
		hops[id] = first[[2]int{l.From, l.To}]
	}
	return hops
}

// pathSums compares sets of paths without listing them. Each hop gets a random weight, and a path weighs the product of its hops.
// Two hops have the same paths between those hosts if, and short of a 64-bit accident only if, their paths' weights have the same sum.
func pathSums(c *clos.Clos, routes *fabric.Routes, hosts, hops []int) []uint64 {
	rng := rand.New(rand.NewPCG(1, 2))
	weight, sums := make([]uint64, len(hops)), make([]uint64, len(hops))
	for i := range weight {
		weight[i] = rng.Uint64() | 1
	}
	seen, before, after := make([]bool, len(c.Devices)), make([]uint64, len(c.Devices)), make([]uint64, len(c.Devices))
	var used []int // hops, each after all that lead on from it
	for _, target := range hosts {
		clear(seen)
		clear(before)
		clear(after)
		seen[target], after[target], used = true, 1, used[:0]
		var visit func(d int)
		visit = func(d int) {
			if seen[d] {
				return
			}
			seen[d] = true
			next, _ := routes.Live(routes.Group(d, target), target, nil)
			for _, link := range next {
				visit(c.Links[link].To)
			}
			for i, link := range next {
				if hop := hops[link]; i == 0 || hops[next[i-1]] != hop {
					after[d] += weight[hop] * after[c.Links[hop].To]
					used = append(used, hop)
				}
			}
		}
		for _, source := range hosts {
			before[source] = 1
			visit(source)
		}
		for _, hop := range slices.Backward(used) {
			l := &c.Links[hop]
			before[l.To] += before[l.From] * weight[hop]
			sums[hop] += before[l.From] * weight[hop] * after[l.To]
		}
	}
	return sums
}
