package watch

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
)

// offer publishes a fault that has just been decided, unless something speaks for waiting.
func (w *Watch) offer(k *known) {
	stranger := func(o *known) bool { return k.akin(o) && !slices.Contains(k.met, o.id) }
	switch {
	case !k.Real:
	case k.held < mostHeld && slices.ContainsFunc(w.known, stranger):
		k.held++
		k.urgent = true // they have to be decided together first
	case !k.justBegun(w.now) && !w.isRemnant(k) && !w.isStray(k):
		w.publish(k)
	}
}

// justBegun reports whether a fault's rows may still differ more by when they were told than by their paths.
// That looks most like a fault that picks.
func (k *known) justBegun(now api.Instant) bool {
	age := now.Sub(k.during.From)
	switch {
	case k.Picks != place.All && k.Whole:
		return age < 5*time.Second
	case k.Whole && len(k.met) > 1 && k.published == nil:
		return age < lag+time.Second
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
	if k.Traced || k.published != nil || !k.Whole && k.Picks == place.All && k.Rate < dense {
		return false
	}
	return slices.ContainsFunc(w.known, func(o *known) bool {
		around := o.during.Widen(time.Second / 2)
		return o.Kind == k.Kind && o.Whole == k.Whole && len(o.Hits) > 4*len(k.Hits) && around.Join(k.during) == around
	})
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
