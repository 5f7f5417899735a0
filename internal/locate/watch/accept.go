package watch

import (
	"slices"

	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// accept puts a decision's faults in the place of its group.
func (w *Watch) accept(d *decision) {
	heirs, into := match(d.group, d.faults)
	found := false
	for i, f := range d.faults {
		k := heirs[i]
		if k == nil {
			if w.isKnown(&f, d.group) {
				continue
			}
			w.lastID++
			k = &known{id: w.lastID, slow: d.slow, opened: w.now, touched: w.now}
			w.known, heirs[i], found = append(w.known, k), k, true
		}
		k.firm = k.firm || k.published != nil && k.during.From < d.During.From
		w.set(k, f)
		w.counters.retract(k)
		k.stage = open
		if d.seed != nil && slices.ContainsFunc(w.known, func(o *known) bool { return o != k && k.akin(o) }) {
			k.decided = w.now.Add(-patience) // they have to be decided together first
			continue
		}
		if k.Sharp && w.now.Sub(k.opened) > lag+lag/2 && w.now.Sub(k.during.Until) < k.linger() {
			k.stage = settled
		}
		w.publish(k)
	}
	for i, k := range d.group {
		if !slices.Contains(heirs, k) {
			w.drop(k, d, heirs, into[i])
		}
	}
	if c := d.seed; c != nil {
		c.looked = w.now
		if !found {
			c.vain++
		}
	}
}

// match returns the known fault that each new one carries on, if any, and for each known fault the index of the
// new one with most of its hits, or -1. Published faults choose first, and the oldest of those.
func match(group []*known, faults []place.Fault) (heirs []*known, into []int) {
	owner := map[*row.Hit]int{}
	for i, f := range faults[:len(faults)*min(len(group), 1)] {
		for _, h := range f.Hits {
			owner[h] = i
		}
	}
	heirs = make([]*known, len(faults))
	for _, k := range group {
		shared, best := make([]int, len(faults)), -1
		for _, h := range k.Hits {
			if i, owned := owner[h]; owned {
				shared[i]++
			}
		}
		for i, f := range faults {
			if f.Site.SamePlace(k.Site) {
				shared[i] += 1 + len(k.Hits)/2
			}
			if shared[i] > 0 && (!k.firm || meet(k.published, f.Links)) && (best < 0 || shared[i] > shared[best]) {
				best = i
			}
		}
		into = append(into, best)
		if best >= 0 && (heirs[best] == nil || k.before(heirs[best])) {
			heirs[best] = k
		}
	}
	return heirs, into
}

func (k *known) before(o *known) bool {
	if (k.published == nil) != (o.published == nil) {
		return k.published != nil
	}
	return k.id < o.id
}

func meet(a, b []topology.LinkID) bool {
	return slices.ContainsFunc(a, func(l topology.LinkID) bool { return slices.Contains(b, l) })
}

// isKnown reports whether a new fault is one of the known ones outside a group. Either a decision of the same
// wave has found it, or it is named at the place of one that was on, which has then changed and is opened again.
func (w *Watch) isKnown(f *place.Fault, group []*known) bool {
	explained := 0
	for _, h := range f.Hits {
		if w.fromOthers(h, group) > f.Chance(h) {
			explained++
		}
	}
	if 2*explained > len(f.Hits) {
		return true
	}
	for _, k := range w.byLink[f.Site.Links(w.topology)[0]] {
		same := k.Kind == f.Kind && k.Site.SamePlace(f.Site) && k.during.Widen(k.linger()).Meets(f.During)
		if !same || slices.Contains(group, k) || k.Sharp && !f.Sharp || k.slow {
			continue
		}
		if k.firm {
			k.since, k.opened = f.During.From, w.now
		}
		k.since, k.during = min(k.since, f.During.From), k.during.Join(f.During)
		k.stage, k.touched, k.decided = open, w.now, w.now.Add(-patience)
		return true
	}
	return false
}

// drop deals with a known fault that a decision did without. Its hits have gone to heirs[into], unless that is -1.
func (w *Watch) drop(k *known, d *decision, heirs []*known, into int) {
	if k.firm || k.published != nil && k.during.From < d.During.From {
		k.stage, k.during.Until = over, min(k.during.Until, max(d.During.From, k.since))
		return
	}
	w.remove(k)
	if k.published != nil {
		gone := Fault{Fault: k.Fault, ID: k.id, Gone: true}
		if into >= 0 && heirs[into] != nil && heirs[into].published != nil {
			gone.Into = heirs[into].id
		}
		w.report(gone)
	}
}

// publish reports a fault that is real, and takes back one for which little speaks any more.
func (w *Watch) publish(k *known) {
	switch {
	case k.Real:
		k.published = k.Links
		w.report(Fault{Fault: k.Fault, ID: k.id})
	case k.published != nil && !k.firm && k.Odds < keepOdds:
		k.published = nil
		w.report(Fault{Fault: k.Fault, ID: k.id, Gone: true})
	}
}

func (w *Watch) report(f Fault) {
	w.changed = append(slices.DeleteFunc(w.changed, func(o Fault) bool { return o.ID == f.ID }), f)
}

// acceptCourse carries a settled fault on, ends it, or opens it again.
func (w *Watch) acceptCourse(d *decision) {
	k, f := d.group[0], d.faults[0]
	k.decided = w.now
	switch d.course {
	case place.Steady:
		// A rise has to be found as a new fault, against all rivals, or it might be a neighbour's loss.
		f.Limit(&k.Fault, 1.1)
		k.firm = true
		w.set(k, f)
		w.publish(k)
	case place.Uneven:
		k.stage, k.opened, k.decided = open, w.now, w.now.Add(-patience)
		k.since = max(k.since, d.During.From)
	case place.Quiet:
		if w.now.Sub(k.during.Until) > patience+k.linger() {
			k.stage = over
		}
	}
}
