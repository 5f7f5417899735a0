package watch

import (
	"iter"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// stage is how much a known fault is still in question.
type stage uint8

const (
	open    stage = iota // it is decided again as evidence comes
	settled              // it is named and goes on, and only its own rows are read
	over                 // it only explains the hits of its time
)

// known is a cause of harm that some decision found. It need not be real enough to publish.
type known struct {
	place.Fault
	id    int
	stage stage
	slow  bool // it is a trickle

	// during is all of its time, of which the part from since on is open to new decisions.
	during interval.Interval
	since  api.Instant
	// firm says that it was published for a time that decisions no longer weigh, so they cannot move or withdraw it.
	firm bool
	// published are the links that Step last gave it.
	published []topology.LinkID
	// Most of its hits crossed these.
	links    []topology.LinkID
	switches []topology.DeviceID

	// wide says that it may be a good part of a fault of one of those switches.
	wide bool
	// met are the ids of the faults that it has been decided together with.
	met []int

	urgent  bool // it has to be decided again at once
	misfits int  // times in a row that its rows did not lose as it predicts
	held    int  // times in a row that it was not published, for the sake of another that is akin
	news    int  // hits that have touched it since it was decided
	work    int  // of its latest decision

	opened, decided, touched api.Instant // touched is by the latest hit that may be its own
}

// linger returns for how long after its latest hit a fault may still be on.
func (k *known) linger() time.Duration {
	if k.slow {
		return longestSlow / 3
	}
	if k.Whole { // its receivers may take that long to miss their trains
		return 2 * lag
	}
	gap := k.During.Length() / time.Duration(max(len(k.Hits), 1))
	return min(max(lag, 8*gap), longest)
}

// wasOn reports whether the fault had not been seen to end when it was last looked at.
func (k *known) wasOn() bool {
	return k.stage != over && (k.misfits > 0 || k.decided.Sub(k.during.Until) < k.linger())
}

// on reports whether the fault was on at some time, or is presumed to be because nothing has weighed that yet.
func (k *known) on(t interval.Interval) bool {
	const edge = 150 * time.Millisecond
	return k.during.Widen(edge).Meets(t) || t.Until > max(k.decided.Add(-lag), k.during.Until) && k.wasOn()
}

// stands reports whether the fault is named, has lasted, and goes on.
func (k *known) stands(now api.Instant) bool {
	return k.stage == settled && k.during.Length() > lag && now.Sub(k.during.Until) < k.linger()
}

// latest returns the time in which a settled fault is followed.
func (k *known) latest(now api.Instant) interval.Interval {
	if !k.wasOn() {
		return interval.At(k.during.Until).Widen(k.linger())
	}
	const enough = 500 // hits
	before := min(k.linger(), time.Second/2+k.During.Length()*enough/time.Duration(len(k.Hits)))
	return interval.Of(max(k.during.Until, now.Add(-longest)).Add(-before), now)
}

// due reports whether the fault is to be decided or followed again.
func (k *known) due(now api.Instant) bool {
	calm := now.Sub(k.touched)
	pause := min(max(now.Sub(k.opened)/6, 100*time.Millisecond), 2*time.Second)
	switch {
	case k.stage == over || calm > patience:
		return false
	case k.urgent:
		return true
	case k.finished(now):
		return false
	case k.slow:
		pause = lag
	case k.stage == settled:
		pause = min(5*pause, time.Second)
	case !k.Real && k.brief():
		pause = 3 * pause
	default: // one fault gets a small part of the budget
		pause = max(pause, min(10*time.Duration(k.work)*time.Second/workPerSecond, lag))
	}
	if k.touched <= k.decided {
		pause = max(pause, calm/2)
	}
	return now.Sub(k.decided) >= pause
}

// finished reports whether the fault has ended, and too little has come since it was decided to change that.
func (k *known) finished(now api.Instant) bool {
	if k.Final && k.published != nil && now.Sub(k.during.Until) > 3*lag {
		return 4*k.news < len(k.Hits)
	}
	complete := k.stage == settled || k.decided.Sub(k.touched) > lag
	return k.news == 0 && complete && !k.wasOn() && !k.justBegun(k.decided)
}

// last reports whether waiting for more evidence about the fault has no point.
func (k *known) last(now api.Instant) bool {
	age := now.Sub(k.opened)
	return age >= 5*time.Second || age >= 2*time.Second && now.Sub(k.during.Until) >= lag
}

// brief reports whether its hits may be one burst, as at a full queue.
func (k *known) brief() bool { return len(k.Hits) > 4 && k.During.Length() < 100*time.Millisecond }

func (k *known) wantsProbes(now api.Instant) bool {
	going := now.Sub(k.during.Until) < time.Second || k.Whole && now.Sub(k.during.Until) < lag
	return k.stage == open && going && !k.slow && !k.Sharp && (k.Real || !k.brief()) && now.Sub(k.opened) < patience
}

// faultsOn yields each known fault of the hit's kind whose site it may have crossed.
func (w *Watch) faultsOn(h *row.Hit) iter.Seq[*known] {
	return func(yield func(*known) bool) {
		met := make([]*known, 0, 8)
		for l := range h.Path.Links {
			for _, k := range w.byLink[l] {
				if k.Kind != h.Kind || slices.Contains(met, k) {
					continue
				}
				met = append(met, k)
				if !yield(k) {
					return
				}
			}
		}
	}
}

func (w *Watch) fromFaults(h *row.Hit) float64 { return w.fromOthers(h, nil) }

// fromOthers returns the chance of harm like the hit's from the known faults, apart from some.
func (w *Watch) fromOthers(h *row.Hit, except []*known) (chance float64) {
	// leeway allows for the error in a known rate. A fault that gets worse than that is found as a new one.
	const leeway = 1.25
	for k := range w.faultsOn(h) {
		if k.on(timeOf(h)) && !slices.Contains(except, k) {
			chance += (1 - chance) * min(leeway*k.Chance(h), 1)
		}
	}
	return chance
}

// set gives a known fault a new decision.
func (w *Watch) set(k *known, f place.Fault, weighed interval.Interval) {
	w.unlist(k)
	if k.firm || k.stage == settled || len(k.Hits) > 0 && k.during.From < weighed.From {
		k.during = k.during.Join(f.During)
	} else {
		k.during, k.since = f.During, f.During.From
	}
	k.Fault, k.decided, k.urgent, k.misfits, k.news = f, w.now, false, 0, 0
	k.links, k.switches = w.crossedByMost(f.Hits)
	k.wide = f.Picks != place.All || slices.ContainsFunc(k.switches, func(d topology.DeviceID) bool {
		return w.load(f.Site) > w.load(place.Site{Shape: place.Switch, Device: d})/12
	})
	for _, l := range f.Site.Links(w.topology) {
		w.byLink[l] = append(w.byLink[l], k)
	}
}

func (w *Watch) load(s place.Site) (sum float64) {
	for _, l := range s.Links(w.topology) {
		sum += w.rows.Load(l)
	}
	return sum
}

func (w *Watch) unlist(k *known) {
	for _, l := range k.Site.Links(w.topology) {
		w.byLink[l] = slices.DeleteFunc(w.byLink[l], func(o *known) bool { return o == k })
	}
}

func (w *Watch) remove(k *known) {
	w.unlist(k)
	k.stage = over
	w.known = slices.DeleteFunc(w.known, func(o *known) bool { return o == k })
}

// forget makes old faults firm, and drops those that no hit has touched for a long time.
func (w *Watch) forget() {
	w.known = slices.DeleteFunc(w.known, func(k *known) bool {
		k.firm = k.firm || k.published != nil && w.now.Sub(k.opened) > firmAfter
		old := w.now.Sub(k.touched) > memory
		if old {
			w.unlist(k)
		}
		return old
	})
}
