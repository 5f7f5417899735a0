package scenario

import (
	"fmt"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

// Twins returns, for each link that probes cross, the links that no probe or trace can tell from it, itself included:
// links that exactly the same host-to-host paths cross, and parallel cables, unless replies show which one a trace took.
func (s *Scenario) Twins() map[api.Link][]api.Link { return s.TwinsWithout(nil, nil) }

// TwinsWithout is Twins while routes avoid the cables of those links, and those hosts neither send nor receive.
// Each result is kept, since a run is scored many times. Callers must not change it.
func (s *Scenario) TwinsWithout(withdrawn []api.Link, absent []string) map[api.Link][]api.Link {
	state := fmt.Sprint(withdrawn, absent)
	twins, known := s.twins.Load(state)
	if !known {
		twins, _ = s.twins.LoadOrStore(state, s.findTwins(withdrawn, absent))
	}
	return twins.(map[api.Link][]api.Link)
}

func (s *Scenario) findTwins(withdrawn []api.Link, absent []string) map[api.Link][]api.Link {
	c := s.Clos
	routes, down := fabric.NewRoutes(c), map[int]fabric.Rehash{}
	for _, l := range withdrawn {
		id, _ := c.Find(l)
		down[id], down[id^1] = fabric.Modulo, fabric.Modulo
	}
	routes.Withdraw(down)
	gone := map[string]bool{}
	for _, name := range absent {
		gone[name] = true
	}
	live := slices.DeleteFunc(slices.Clone(c.Agents), func(h int) bool { return gone[c.Devices[h].Name] })
	hops := s.hops()
	paths := newPathSums(c, routes, hops)
	paths.addAll(live, down)
	sums := paths.sums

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
