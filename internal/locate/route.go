package locate

import (
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A crossing says how well a fault at a site would explain a hit.
// Usually that is the probability that the hit's train crossed the site.
type crossing struct {
	site   site
	weight float32
}

// A route lists a train's crossings, from the sender on.
type route []crossing

const (
	certain = 0.99 // a weight that leaves no doubt
	fair    = 0.2  // the least weight that is worth indexing
)

func (r route) weight(s site) float64 {
	for _, c := range r {
		if c.site == s {
			return float64(c.weight)
		}
	}
	return 0
}

// hops is the number of links from one host to the other.
func (f *fabric) hops(r route) int {
	sum := 0.0
	for _, c := range r {
		if !f.isSwitch(c.site) {
			sum += float64(c.weight)
		}
	}
	return int(sum + 0.5)
}

// node is a device's part in the route that is being worked out.
type node struct {
	share    float64 // of the pair's five-tuples
	forward  float64 // probability of getting here and agreeing with the answers so far
	backward float64 // probability of agreeing with the remaining answers from here
	detour   float64 // probability of having come here before routes moved
	slot     int     // one more than its place in the route
}

// A walk is a trace laid over the shortest paths between its two hosts.
// It uses the fabric's scratch space, so only the latest walk is valid.
type walk struct {
	*fabric
	stages  [][]topology.Crossing
	answers []topology.DeviceID // by stage: the device that it led to, or unknown
	total   float64
}

const unknown topology.DeviceID = -1

// A conflict is the first answer of a trace that the topology cannot account for.
type conflict struct {
	hop   int
	after topology.DeviceID // the last device that does fit
}

// lastAnswer is the index of the last hop that answered, or -1.
func lastAnswer(p *api.Path) int {
	if p == nil {
		return -1
	}
	i := len(p.Hops) - 1
	for i >= 0 && !p.Hops[i].IsValid() {
		i--
	}
	return i
}

func unanswered(p *api.Path, hop int) bool {
	return p != nil && p.Asked>>hop&1 == 1 && (hop >= len(p.Hops) || !p.Hops[hop].IsValid())
}

// walk lays p, which may be nil, over the paths of t. It gives neither result if the topology has no such paths.
func (f *fabric) walk(t api.Tuple, p *api.Path) (*walk, *conflict) {
	w := &walk{fabric: f, stages: f.Stages(t.Src, t.Dst)}
	if w.stages == nil {
		return nil, nil
	}
	for _, stage := range w.stages {
		for _, c := range stage {
			f.nodes[f.Links[c.Link].To] = node{}
		}
	}
	last := f.Links[w.stages[0][0].Link].From
	f.nodes[last] = node{share: 1, forward: 1}
	w.answers = make([]topology.DeviceID, len(w.stages))
	answered := lastAnswer(p)
	for i, stage := range w.stages {
		w.answers[i] = unknown
		if i <= answered && p.Hops[i].IsValid() {
			d, ok := f.Owner(p.Hops[i])
			if !ok {
				return nil, &conflict{i, last}
			}
			w.answers[i] = d
		}
		w.total = 0
		for _, c := range stage {
			to := &f.nodes[f.Links[c.Link].To]
			to.share += c.Share
			if w.fits(i, c) {
				flow := f.nodes[f.Links[c.Link].From].forward * w.step(c)
				to.forward += flow
				w.total += flow
			}
		}
		if w.total == 0 {
			return nil, &conflict{i, last}
		}
		if w.answers[i] != unknown {
			last = w.answers[i]
		}
	}
	if answered >= len(w.stages) && !f.Devices[last].Host {
		return nil, &conflict{answered, last}
	}
	w.lookBack()
	return w, nil
}

func (w *walk) lookBack() {
	end := len(w.stages) - 1
	w.nodes[w.Links[w.stages[end][0].Link].To].backward = 1
	for i := end; i >= 0; i-- {
		for _, c := range w.stages[i] {
			if link := &w.Links[c.Link]; w.fits(i, c) {
				w.nodes[link.From].backward += w.step(c) * w.nodes[link.To].backward
			}
		}
	}
}

func (w *walk) fits(stage int, c topology.Crossing) bool {
	return w.answers[stage] == unknown || w.answers[stage] == w.Links[c.Link].To
}

// step is the probability that a train at c's first device takes c.
func (w *walk) step(c topology.Crossing) float64 {
	return c.Share / w.nodes[w.Links[c.Link].From].share
}

// crossed is the probability that the trace took c.
func (w *walk) crossed(stage int, c topology.Crossing) float64 {
	if !w.fits(stage, c) {
		return 0
	}
	link := &w.Links[c.Link]
	return w.nodes[link.From].forward * w.step(c) * w.nodes[link.To].backward / w.total
}

// route gives each site the probability that the trace crossed it.
func (w *walk) route() route {
	r := make(route, 0, 2*len(w.stages))
	for i, stage := range w.stages {
		for _, c := range stage {
			r = w.extend(r, c.Link, w.crossed(i, c))
		}
	}
	return r
}

// extend adds a link to r, and its weight to the switch that it leads to.
func (w *walk) extend(r route, l topology.LinkID, weight float64) route {
	if weight <= 0 {
		return r
	}
	r = append(r, crossing{site(l), float32(weight)})
	to := w.Links[l].To
	if w.Devices[to].Host {
		return r
	}
	n := &w.nodes[to]
	if n.slot == 0 {
		r = append(r, crossing{site: w.switchSite(to)})
		n.slot = len(r)
	}
	c := &r[n.slot-1]
	c.weight = min(c.weight+float32(weight), 1)
	return r
}
