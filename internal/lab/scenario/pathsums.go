package scenario

import (
	"math/rand/v2"
	"slices"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// pathSums compares sets of paths without listing them. Each hop gets a random weight, and a path weighs the product
// of its hops. Two hops have the same paths if, and short of a 64-bit accident only if, those have the same sum.
type pathSums struct {
	clos   *clos.Clos
	routes *fabric.Routes
	hops   []int    // by link
	weight []uint64 // by hop
	sums   []uint64 // by hop

	// These are by device, and of one pass.
	seen          []bool
	before, after []uint64 // the sums of the paths up to it, and on from it
}

func newPathSums(c *clos.Clos, routes *fabric.Routes, hops []int) *pathSums {
	p := &pathSums{clos: c, routes: routes, hops: hops, sums: make([]uint64, len(hops))}
	n := len(c.Devices)
	p.seen, p.before, p.after = make([]bool, n), make([]uint64, n), make([]uint64, n)
	rng := rand.New(rand.NewPCG(1, 2))
	for range hops {
		p.weight = append(p.weight, rng.Uint64()|1)
	}
	return p
}

// addAll adds the paths between any two of the hosts. From other racks, routes lead in the same way to all of a rack's
// hosts that have every cable in use, so one pass serves them all.
func (p *pathSums) addAll(hosts []int, down map[int]fabric.Rehash) {
	devices := p.clos.Devices
	racks := make([][]int, p.clos.Racks)
	for _, h := range hosts {
		racks[devices[h].Rack] = append(racks[devices[h].Rack], h)
	}
	withdrawn := func(link int) bool { return down[link] != fabric.InUse }
	for rack, members := range racks {
		var alike []int
		for _, h := range members {
			if slices.ContainsFunc(devices[h].Up, withdrawn) {
				p.add(hosts, []int{h})
				continue
			}
			p.add(members, []int{h})
			alike = append(alike, h)
		}
		if len(alike) > 0 {
			p.add(slices.DeleteFunc(slices.Clone(hosts), func(h int) bool { return devices[h].Rack == rack }), alike)
		}
	}
}

// add adds the paths from the sources to the targets. Several targets must be alike, and none of them a source.
func (p *pathSums) add(sources, targets []int) {
	c, seen, before, after := p.clos, p.seen, p.before, p.after
	clear(seen)
	clear(before)
	clear(after)
	for _, target := range targets {
		seen[target], after[target] = true, 1
	}
	var used []int // hops, each after all that lead on from it
	var visit func(d int)
	visit = func(d int) {
		if seen[d] {
			return
		}
		seen[d] = true
		next := p.next(d, targets, make([]int, 0, 16))
		for _, link := range next {
			visit(c.Links[link].To)
		}
		for i, link := range next {
			if hop := p.hops[link]; i == 0 || p.hops[next[i-1]] != hop {
				after[d] += p.weight[hop] * after[c.Links[hop].To]
				used = append(used, hop)
			}
		}
	}
	for _, source := range sources {
		before[source] = 1
		visit(source)
	}
	for _, hop := range slices.Backward(used) {
		l := &c.Links[hop]
		before[l.To] += before[l.From] * p.weight[hop]
		p.sums[hop] += before[l.From] * p.weight[hop] * after[l.To]
	}
}

// next returns the links from a device towards targets that are alike. Only their own ToRs tell them apart.
func (p *pathSums) next(d int, targets, buf []int) (links []int) {
	device := &p.clos.Devices[d]
	if device.Tier != clos.ToR || device.Rack != p.clos.Devices[targets[0]].Rack {
		links, _ = p.routes.Live(p.routes.Group(d, targets[0]), targets[0], buf)
		return links
	}
	for _, target := range targets {
		live, _ := p.routes.Live(p.routes.Group(d, target), target, buf)
		links = append(links, live...)
	}
	return links
}
