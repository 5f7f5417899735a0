package watch

import (
	"slices"
	"time"

	"dropsight/internal/api"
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
		stranger := func(o *known) bool { return k.akin(o) && !slices.Contains(k.met, o.id) }
		if k.Real && k.held < mostHeld && slices.ContainsFunc(w.known, stranger) {
			k.held++
			k.urgent = true // they have to be decided together first
		} else if k.Real && !k.justBegun(w.now) && !w.isRemnant(k) && !w.isStray(k) {
			w.publish(k)
		}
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

// justBegun reports whether a fault's rows may still differ more by when they were told than by their paths.
// That looks most like a fault that picks.
func (k *known) justBegun(now api.Instant) bool {
	age := now.Sub(k.during.From)
	switch {
	case k.Picks != place.All && k.Whole:
		return age < 5*time.Second
	case k.Picks != place.All:
		return age < lag
	case k.published != nil || k.Rate < 3*place.Floor:
		return false
	}
	return k.during.Length() < 800*time.Millisecond && age < 2*time.Second || now.Sub(k.opened) < time.Second/2
}

// isRemnant reports whether a fault may be only what was left over by one that was published before it:
// some more of its picks, or a few hits of another grade.
func (w *Watch) isRemnant(k *known) bool {
	if k.published != nil {
		return false
	}
	leaves := func(o *known) bool {
		if k.Picks != place.All && o.Whole == k.Whole {
			return o.Rate > k.Rate/3
		}
		return o.Rate > k.Rate/2 && (o.Whole || !k.Whole) && len(o.Hits) > 20*len(k.Hits)
	}
	shared := 0
	for _, h := range k.Hits {
		for o := range w.faultsOn(h) {
			if o.published != nil && leaves(o) && o.on(timeOf(h)) && o.Site.Chance(w.topology, &h.Path, h.Dst) > 0 {
				shared++
				break
			}
		}
	}
	return 5*shared > 4*len(k.Hits)
}

// isStray reports whether a fault may be only the hits of a larger one, on paths that a route change made wrong.
func (w *Watch) isStray(k *known) bool {
	if k.Traced || k.published != nil || !k.Whole && k.Picks == place.All {
		return false
	}
	return slices.ContainsFunc(w.known, func(o *known) bool {
		around := o.during.Widen(time.Second / 2)
		return o.Kind == k.Kind && o.Whole == k.Whole && len(o.Hits) > 4*len(k.Hits) && around.Join(k.during) == around
	})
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

// withdraw takes back a dropped fault if most of its hits were taken back, or have gone to published faults.
// Rows that have only become doubtful are no reason for that.
func (w *Watch) withdraw(k *known) {
	if k.published == nil || k.firm {
		return
	}
	lost, into, taken := 0, 0, map[int]int{}
	for _, h := range k.Hits {
		gone := h.State == row.TakenBack
		for o := range w.faultsOn(h) {
			if !gone && o != k && o.published != nil && o.on(timeOf(h)) && o.Chance(h) > k.Chance(h)/8 {
				gone = true
				taken[o.id]++
			}
			if taken[o.id] > taken[into] {
				into = o.id
			}
		}
		if gone {
			lost++
		}
	}
	if 2*lost > len(k.Hits) {
		w.remove(k)
		w.report(Fault{Fault: k.Fault, ID: k.id, Gone: true, Into: into})
	}
}

func (w *Watch) publish(k *known) {
	k.published, k.held = k.Links, 0
	if k.Sharp {
		k.stage = settled
		w.absorb(k)
	}
	w.report(Fault{Fault: k.Fault, ID: k.id})
}

// absorb adds to a named fault the earlier ones that are on at its site, since it is they that have got worse.
func (w *Watch) absorb(k *known) {
	for _, o := range w.byLink[k.Site.Links(w.topology)[0]] {
		same := o != k && o.Kind == k.Kind && o.Site == k.Site && o.Picks == k.Picks
		if same && o.stage == settled && !o.slow && o.during.Widen(o.linger()).Meets(k.during) {
			k.Join(&o.Fault)
			o.stage = over
		}
	}
}

func (w *Watch) report(f Fault) {
	w.changed = append(slices.DeleteFunc(w.changed, func(o Fault) bool { return o.ID == f.ID }), f)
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
