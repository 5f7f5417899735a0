package watch

import (
	"slices"
	"time"

	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// groupOf returns a fault, and unless it is settled its kin and theirs.
func (w *Watch) groupOf(k *known) []*known {
	group := []*known{k}
	for i := 0; i < len(group) && k.stage != settled; i++ {
		for _, o := range w.known {
			if len(group) < largestGroup && group[i].akin(o) && !slices.Contains(group, o) {
				group = append(group, o)
			}
		}
	}
	return group
}

// akin reports whether two faults may be parts of one. Neither may then be taken as given while the other is decided.
func (k *known) akin(o *known) bool {
	decidedApart := k.Sharp && o.Sharp && slices.Contains(k.met, o.id)
	if o == k || o.Kind != k.Kind || o.firm || o.stage == over || k.slow != o.slow || decidedApart ||
		!k.during.Widen(lag).Meets(o.during) {
		return false
	}
	alike := k.Whole == o.Whole && (k.Rate < 8*o.Rate || !k.Real) && (o.Rate < 8*k.Rate || !o.Real)
	began := k.during.From.Sub(o.during.From).Abs() < time.Second
	oneLink, oneSwitch := meet(k.links, o.links), meet(k.switches, o.switches) && (k.wide || o.wide)
	switch {
	case !alike && min(k.Rate, o.Rate) < 0.9:
		return false
	case o.stage == settled: // a name is put in doubt only by a real fault
		return k.Real && (oneLink || began && (oneSwitch || k.Whole))
	}
	// The first hits of a total loss have no traces, so where they seem to be says little.
	return oneLink || oneSwitch || began && k.Whole
}

// crossedByMost returns the links and the switches that most of some hits crossed, in no order.
func (w *Watch) crossedByMost(hits []*row.Hit) ([]topology.LinkID, []topology.DeviceID) {
	const enough = 100
	if slices.ContainsFunc(hits, func(h *row.Hit) bool { return !h.Chosen }) {
		hits = slices.DeleteFunc(slices.Clone(hits), func(h *row.Hit) bool { return h.Chosen })
	}
	links, switches, count := map[topology.LinkID]float64{}, map[topology.DeviceID]float64{}, 0.0
	for i := 0; i < len(hits); i += 1 + len(hits)/enough {
		count++
		for l, chance := range hits[i].Path.Links {
			links[l] += chance
			if to := w.topology.Links[l].To; !w.topology.Devices[to].Host {
				switches[to] += chance
			}
		}
	}
	return above(links, 0.7*count), above(switches, 0.7*count)
}

func above[K comparable](counts map[K]float64, least float64) (keys []K) {
	for key, n := range counts {
		if n > least {
			keys = append(keys, key)
		}
	}
	return keys
}

func meet[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(v T) bool { return slices.Contains(b, v) })
}
