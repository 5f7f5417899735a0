package score

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// leastTrains is how many trains a black hole must swallow on a link to be due.
const leastTrains = 8

// isHole reports whether the fault drops everything for some hosts, address pairs or five-tuples.
func (f *fault) isHole() bool {
	return f.Do == "blackhole" || f.Do == "drop" && f.Rate == 1 && f.TupleShare+f.PairShare > 0 && f.MinBytes == 0 && f.Burst == nil
}

// cutsOff reports whether the fault takes every packet of some five-tuple, for a while at least.
func (f *fault) cutsOff() bool {
	return f.Do == "blackhole" || f.Do == "link_down" || f.Do == "drop" && f.Rate == 1 && f.MinBytes == 0
}

// holeIsDue reports whether a blackhole kept two healthy hosts apart for 2 s.
func (j *judge) holeIsDue(f *fault) bool {
	return f.Trains >= leastTrains && f.watched(func(t time.Time) bool {
		return slices.ContainsFunc(f.Early, func(h hit) bool { return !j.blind(h.Sender, t) && !j.blind(h.Receiver, t) })
	})
}

// swallowedOn reports whether one of the links is a black hole's switch's, and on the way of a probe that f took.
func (j *judge) swallowedOn(f *fault, links []api.Link) bool {
	return slices.ContainsFunc(f.Early, func(h hit) bool {
		return slices.ContainsFunc(slices.Concat(j.routes(h.Tuple, Span{h.At, h.At})...), func(l api.Link) bool { return f.lies(l) && slices.Contains(links, l) })
	})
}

// checkUnreachable demands that a hole's finding says who cannot reach whom, and that what it says is so.
func (j *judge) checkUnreachable(v *Fault, f *fault, finding *api.Finding) {
	if len(finding.Unreachable) == 0 {
		v.problem("it does not say who is unreachable")
		return
	}
	cutOff := map[pair]bool{}
	for _, o := range j.faults {
		if o.Of == f.Of || o.active.overlaps(f.active) && (o.isHole() || o.Rate == 1 || o.Do == "link_down") {
			maps.Copy(cutOff, o.Pairs)
		}
	}
	pairs := slices.Collect(maps.Keys(cutOff))
	for _, r := range finding.Unreachable {
		if !slices.ContainsFunc(pairs, func(p pair) bool { return j.covers(r.From, p.Sender) && j.covers(r.To, p.Receiver) }) {
			v.problem("it says that %s cannot reach %s, which lost nothing to it", r.From, r.To)
			return
		}
	}
	for _, victim := range f.Victims {
		harmed := slices.ContainsFunc(f.Early, func(h hit) bool { return h.Receiver == victim })
		if harmed && !slices.ContainsFunc(j.onHost[victim], (*Event).Blinds) &&
			!slices.ContainsFunc(finding.Unreachable, func(r api.Reach) bool { return j.covers(r.To, victim) }) {
			v.problem("it does not give %s as unreachable", victim)
			return
		}
	}
}

// covers reports whether name is that host or one of its ToRs.
func (j *judge) covers(name, host string) bool {
	c := j.Scenario.Clos
	d, known := c.Named(name)
	h, isHost := c.Named(host)
	return known && isHost && (d == h || c.Devices[d].Tier == clos.ToR && c.Devices[d].Rack == c.Devices[h].Rack)
}
