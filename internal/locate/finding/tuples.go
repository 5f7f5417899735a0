package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// maxTuples is how many harmed five-tuples a finding lists, and how many clean ones.
const maxTuples = 16

// describeTuples picks five-tuples that let an engineer see the fault again: some that were hit, and clean ones
// that clear any other link which those all share.
func (b *Book) describeTuples(out *api.Finding, f *finding, sure []*entry) {
	var common []topology.LinkID // the links that every chosen five-tuple may have crossed
	choose := func(e *entry) {
		if len(out.Tuples) == maxTuples || slices.Contains(out.Tuples, e.Tuple) {
			return
		}
		if len(out.Tuples) == 0 {
			for l := range e.Path.Links {
				common = append(common, l)
			}
		}
		common = slices.DeleteFunc(common, func(l topology.LinkID) bool { return e.Path.Chance(l) == 0 })
		route := api.Route{Tuple: e.Tuple, Devices: b.devicesOn(&e.Path, e.Src, e.Dst)}
		if trace := e.Hit.Hit.Path; trace != nil {
			route.Hops = trace.Hops
		}
		out.Tuples, out.Paths = append(out.Tuples, e.Tuple), append(out.Paths, route)
	}
	sure = acrossPlace(sure, f.where.Links)
	// First come those that rule out another link. Any hit that certainly crossed the place can do that.
	certain := filter(spread(f.hits, 256), func(e *entry) bool { return crossing(&e.Path, f.where.Links) == 1 })
	for _, e := range slices.Concat(sure, certain) {
		avoids := func(l topology.LinkID) bool { return e.Path.Chance(l) == 0 }
		if len(out.Tuples) == 0 || slices.ContainsFunc(common, avoids) {
			choose(e)
		}
	}
	for _, e := range sure {
		choose(e)
	}
	if f.where.Device != place.NoDevice || f.where.Cable || !f.where.Real {
		return
	}
	var clean []*row.Row
	for _, l := range common {
		crosses := func(r *row.Row) bool { return slices.Contains(r.Path.Certain, l) }
		if slices.Contains(f.where.Links, l) || slices.ContainsFunc(clean, crosses) || len(clean) == maxTuples {
			continue
		}
		if r := b.cleanRow(f, l); r != nil {
			clean, out.CleanTuples = append(clean, r), append(out.CleanTuples, r.Tuple)
			route := api.Route{Tuple: r.Tuple, Clean: true, Devices: b.devicesOn(&r.Path, r.Src, r.Dst)}
			out.Paths = append(out.Paths, route)
		}
	}
}

// acrossPlace returns the hits that come closest to having certainly crossed some links, the traced ones first.
func acrossPlace(hits []*entry, links []topology.LinkID) []*entry {
	const nearly = 0.99
	best := 0.0
	for _, e := range hits {
		best = max(best, crossing(&e.Path, links))
	}
	var traced, others []*entry
	for _, e := range hits {
		switch {
		case crossing(&e.Path, links) < nearly*best:
		case e.Hit.Hit.Path != nil && e.final:
			traced = append(traced, e)
		default:
			others = append(others, e)
		}
	}
	return append(traced, others...)
}

// cleanRow returns the five-tuple that took the most trains across a rival during a fault, off its place and unharmed.
func (b *Book) cleanRow(f *finding, rival topology.LinkID) (best *row.Row) {
	const doubtful = 0.01 // what a path counts for if routes moved near it
	during := f.brief.during.Clip(interval.Of(b.now.Add(-recentFor), b.now))
	most := 0.0
	for _, r := range b.fleet.Rows.Across(nil, rival, interval.Of(during.From, b.now)) {
		if r.Question || r.Chosen || !slices.Contains(r.Path.Certain, rival) || crossing(&r.Path, f.where.Links) > 0 {
			continue
		}
		trains, _ := r.Trains(during)
		worth := (1 + trains) / float64(1+100*len(r.Hits))
		if r.Moved {
			worth *= doubtful
		}
		if worth > most && !slices.ContainsFunc(f.hits, func(e *entry) bool { return e.Tuple == r.Tuple }) {
			best, most = r, worth
		}
	}
	return best
}

// devicesOn names the devices of a path from one host to another. A hop that may be one of several has no name.
func (b *Book) devicesOn(path *row.Path, src, dst topology.DeviceID) (names []string) {
	const longest = 16
	if len(path.Certain)+len(path.Possible) == 0 || src < 0 || dst < 0 {
		return nil
	}
	for hop := []topology.DeviceID{src}; len(hop) > 0 && len(names) < longest && !slices.Contains(hop, dst); {
		name := ""
		if len(hop) == 1 {
			name = b.topology.Devices[hop[0]].Name
		}
		var next []topology.DeviceID
		for l := range path.Links {
			if link := &b.topology.Links[l]; slices.Contains(hop, link.From) {
				next = appendNew(next, link.To)
			}
		}
		names, hop = append(names, name), next
	}
	return append(names, b.topology.Devices[dst].Name)
}
