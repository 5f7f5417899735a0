package veto

import (
	"cmp"
	"slices"

	"dropsight/internal/locate/route"
)

// One switch is believed far sooner than three links, even if its other links came to no harm. So those must be shown harmed too.

// fewPorts returns three or four of a named switch's own links that account for its witnesses, although they leave a good part of its traffic out.
// They are no more than half of its links in either direction.
func (c *check) fewPorts(suspects []suspect) (sites []route.Site) {
	if !c.Switch {
		return nil
	}
	ports := slices.DeleteFunc(slices.Clone(suspects), func(s suspect) bool { return !c.ownPort(s.site) })
	slices.SortStableFunc(ports, func(a, b suspect) int { return cmp.Compare(b.total, a.total) })
	traffic := c.surveysAcross()
	for n := 3; n <= mostPorts; n++ {
		for some := range subsets(ports[:min(len(ports), mostPaired/2)], n) {
			sites, total := []route.Site(nil), 0.0
			for _, s := range some {
				sites, total = append(sites, s.site), total+s.total
			}
			if total < bothWitnessesFrom*float64(len(c.witnesses)) || !c.minority(sites) || c.refuted(some...) {
				continue
			}
			if _, _, odds := c.keepTo(traffic, 0, some...); odds > fewPortsFrom {
				return sites
			}
		}
	}
	return nil
}

// minority reports whether some of its links are no more than half of those into the claim's switch, and of those out of it.
func (c *check) minority(ports []route.Site) bool {
	at, in := c.Sites[0].Device, 0
	for _, s := range ports {
		if c.Fabric.Links[s.Link].To == at {
			in++
		}
	}
	return 2*max(in, len(ports)-in) <= len(c.Fabric.Devices[at].In)
}

// subsets yields each choice of n suspects, those with the first ones first.
func subsets(of []suspect, n int) func(yield func([]suspect) bool) {
	return func(yield func([]suspect) bool) {
		if n == 0 {
			yield(nil)
			return
		}
		for i := range of {
			for rest := range subsets(of[i+1:], n-1) {
				if !yield(append(rest, of[i])) {
					return
				}
			}
		}
	}
}
