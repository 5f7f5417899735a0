package watch

import (
	"slices"

	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
)

// accept puts a decision's faults in the place of its group.
func (w *Watch) accept(d *decision) {
	heirs := match(d.group, d.faults)
	for i, f := range d.faults {
		if heirs[i] == nil && (f.Real || !d.slow) && !w.isKnown(&f, d.group) {
			w.lastID++
			heirs[i] = &known{id: w.lastID, opened: w.now, touched: w.now}
			w.known = append(w.known, heirs[i])
		}
	}
	var accepted []*known
	for i, k := range heirs {
		if k != nil {
			k.stage, k.work = open, d.work
			w.set(k, d.faults[i], d.During)
			k.slow = k.Rate < place.Floor/2 && !k.Whole && (d.slow || k.during.Length() > longest/2)
			w.counters.retract(k)
			accepted = append(accepted, k)
		}
	}
	dropped := slices.DeleteFunc(slices.Clone(d.group), func(k *known) bool { return slices.Contains(heirs, k) })
	for _, k := range dropped {
		w.drop(k, d)
	}
	for _, k := range accepted {
		for _, o := range accepted {
			if !slices.Contains(k.met, o.id) {
				k.met = append(k.met, o.id)
			}
		}
		w.offer(k)
	}
	for _, k := range dropped {
		w.withdraw(k)
	}
	if c := d.seed; c != nil {
		c.looked = w.now
		if len(accepted) == 0 {
			c.vain++
		}
	}
}

// match returns the known fault that each new one carries on, if any.
func match(group []*known, faults []place.Fault) (heirs []*known) {
	owner := map[*row.Hit]int{}
	for i, f := range faults {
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
		if best >= 0 && (heirs[best] == nil || k.before(heirs[best])) {
			heirs[best] = k
		}
	}
	return heirs
}

// before puts published faults first, and then the older.
func (k *known) before(o *known) bool {
	if (k.published == nil) != (o.published == nil) {
		return k.published != nil
	}
	return k.id < o.id
}

// isKnown reports whether a decision of the same wave has already found a fault.
func (w *Watch) isKnown(f *place.Fault, group []*known) bool {
	explained := 0
	for _, h := range f.Hits {
		if w.fromOthers(h, group) > f.Chance(h) {
			explained++
		}
	}
	return 2*explained > len(f.Hits)
}

// drop ends a known fault that a decision did without. A firm one still explains the hits before that time.
func (w *Watch) drop(k *known, d *decision) {
	k.stage = over
	if k.firm && k.during.From < d.During.From {
		k.during.Until = min(k.during.Until, d.During.From)
		return
	}
	w.remove(k)
}

// acceptCourse carries a settled fault on, or opens it again.
func (w *Watch) acceptCourse(d *decision) {
	k := d.group[0]
	k.decided = w.now
	switch d.course {
	case place.Steady:
		w.set(k, d.faults[0], d.During)
		w.publish(k)
	case place.Quiet:
		k.misfits = 0
		w.withdraw(k)
	case place.Risen, place.Uneven:
		// That is mostly the harm of another fault, which is about to be found.
		k.misfits++
		if k.misfits > 3 {
			k.stage, k.opened, k.urgent = open, w.now, true
			k.since = max(k.since, d.During.From)
		}
	}
}
