// Package watch says where to look for faults, has those places decided, and follows the faults that were named.
//
//	counter.go   a counter for each link says where to look
//	baseline.go  what each link loses while it is healthy
//	known.go     the faults that were found, which are expected loss to all other decisions
//	decide.go    the decisions of a step, in parallel and within a budget
//	kin.go       which faults are decided together
//	accept.go    what a decision changes
//	publish.go   when a fault is given out, or taken back
package watch

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Fault is the latest decision about one spell of harm.
type Fault struct {
	place.Fault
	// ID stays the same while later decisions explain mostly the same hits, even if the place changes.
	// Harm that returns to a place after it has ended gets a new one.
	ID int
	// Gone says that the rows no longer bear the fault out. Into is the fault that has its hits now, or 0.
	Gone bool
	Into int
}

// Suspect is a link that needs more probes.
type Suspect struct {
	Link topology.LinkID
	// Fault is the ID of the fault that lists the link, or 0 if it only stands out.
	Fault int
	// Dense says that it harms so many trains that it needs other five-tuples and fresh traces, and no higher rate.
	Dense bool
}

// Watch is not safe for concurrent use.
type Watch struct {
	topology *topology.Topology
	rows     row.Source
	now      api.Instant // of the latest step

	news     []*row.Hit // since then
	counters counters
	baseline baseline

	known  []*known   // in order of ID
	byLink [][]*known // by the links of their sites
	lastID int

	// credit is the work that decisions may still do. It is negative after a large one.
	credit  int
	changed []Fault // in this step
}

// New returns a Watch that knows of no fault and no baseline. The topology must not be nil.
func New(t *topology.Topology) *Watch {
	return &Watch{
		topology: t, counters: newCounters(len(t.Links)), baseline: newBaseline(t),
		byLink: make([][]*known, len(t.Links)),
	}
}

// Hit takes note of a hit that is new or has changed.
func (w *Watch) Hit(h *row.Hit) { w.news = append(w.news, h) }

// Step returns the faults that were decided anew or are gone, in order of ID.
// A fault that goes on unchanged is returned about once a second, with only its latest Hits.
func (w *Watch) Step(rows row.Source, now api.Instant) []Fault {
	if w.rows == nil {
		w.now = now
	}
	elapsed := now.Sub(w.now)
	w.rows, w.now, w.changed = rows, now, nil
	for _, h := range w.news {
		w.take(h)
	}
	clear(w.news)
	w.news = w.news[:0]
	w.baseline.learn(rows, now, elapsed, w.unhealthy)
	w.forget()
	w.decide(elapsed)
	slices.SortStableFunc(w.changed, func(a, b Fault) int { return cmp.Compare(a.ID, b.ID) })
	return w.changed
}

func (w *Watch) take(h *row.Hit) {
	for k := range w.faultsOn(h) {
		if k.on(timeOf(h)) || k.during.Widen(k.linger()).Meets(timeOf(h)) {
			k.touched = w.now
			k.news++
		}
	}
	path := h.Path.Digest()
	if h.State == row.TakenBack {
		return
	}
	if h.Counted == 0 {
		w.baseline.note(h, w.now)
	}
	w.counters.count(w, h, h.Counted != path)
	h.Counted = path
}

// unhealthy returns the chance of harm like the hit's from faults, be they found or only suspected.
func (w *Watch) unhealthy(h *row.Hit) float64 {
	return max(w.fromFaults(h), w.counters.suspected(w.rows, h))
}

// Suspects returns the links that need more probes, the most urgent first.
func (w *Watch) Suspects() (suspects []Suspect) {
	add := func(s Suspect) {
		if !slices.ContainsFunc(suspects, func(o Suspect) bool { return o.Link == s.Link }) {
			suspects = append(suspects, s)
		}
	}
	most := 12 + len(w.topology.Links)/500
	for _, k := range slices.Backward(w.known) {
		if len(suspects) < most && k.wantsProbes(w.now) {
			for _, l := range k.Links[:min(len(k.Links), 6)] {
				add(Suspect{Link: l, Fault: k.id, Dense: k.Rate > dense})
			}
		}
	}
	for _, c := range w.counters.outstanding(w) {
		if len(suspects) < most {
			add(Suspect{Link: c.link})
		}
	}
	return suspects
}

// Settled returns the links of the named faults that go on, and are heavy enough to hide a floor fault.
func (w *Watch) Settled() (links []topology.LinkID) {
	for _, k := range w.known {
		if k.stands(w.now) && k.Kind == api.Loss && k.Rate > place.Floor && k.Picks == place.All {
			links = append(links, k.Links...)
		}
	}
	return links
}

// Explains reports whether a settled fault accounts for a hit, so that its five-tuple need not be adopted.
func (w *Watch) Explains(h *row.Hit) bool {
	for k := range w.faultsOn(h) {
		if k.stands(w.now) && k.Chance(h) > w.baseline.chance(h, false) {
			return true
		}
	}
	return false
}

// Baseline returns the share of probes that a link loses while it is healthy.
func (w *Watch) Baseline(l topology.LinkID) float64 { return w.baseline.of(l) / place.MeanTrain }

// Background returns the share of probes that a healthy path loses, and whether that is known yet.
func (w *Watch) Background() (float64, bool) {
	return w.baseline.mean * w.baseline.longestPath / place.MeanTrain, w.baseline.age >= learntAfter
}
