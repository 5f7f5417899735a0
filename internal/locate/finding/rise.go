package finding

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
)

// A new finding pages only for reported losses that no queue explains. One that stands already has such losses,
// so those tests must be put to its rise alone.

// warns reports whether a finding is about silent loss at under the critical rate.
func (t *Tracker) warns(f *finding) bool {
	return f.kind == api.Loss && !f.critical && !f.congested && f.perSecond > 0 && f.perProbe < t.Critical
}

// silentLosses returns those of a verdict's hits that cannot turn out to be late, and that no full queue accounts for.
func (t *Tracker) silentLosses(v *infer.Verdict, e estimate, hits []*pool.Hit) []*pool.Hit {
	hits = filter(hits, func(h *pool.Hit) bool { return !h.Pending() })
	heavy := func(h *pool.Hit) bool { return h.Whole() || h.Queue != nil && shapeOf(h) != single }
	runs := filter(hits, heavy)
	if queue, _ := congested(marksOf(runs, 0)); !queue || steady(runs) || e.outage(hits, t.Meter.PresumedTrains(v.Site, e.during)) {
		return hits
	}
	// A queue takes single probes too, but from fewer trains.
	singles := filter(hits, func(h *pool.Hit) bool { return !heavy(h) })
	quick := filter(singles, func(h *pool.Hit) bool { return h.Queue == nil || waited(h) <= api.Held(h.Queue.Quiet) })
	if len(singles)-len(quick) <= len(runs) {
		return quick
	}
	return singles
}

// harmedIn returns the probes that some hits have harmed.
func harmedIn(hits []*pool.Hit) (probes int) {
	for _, h := range hits {
		probes += h.Harmed
	}
	return probes
}

func (f *finding) savedAsLoss() bool { return f.shown != nil && f.shown.Kind == api.Loss }

// rateByTest takes in the rate that a test has measured. A test takes late probes for lost, so a standing warning waits for confirmRise.
// Full-size probes that lose far more than a few warnings show were not late: that picks no length.
func (t *Tracker) rateByTest(f *finding, proof loop.Proof) {
	byLength := proof.Routine > 0 && len(proof.Hits)-count(proof.Hits, reported) < leastMoments
	if f.savedAsLoss() && !f.critical && !byLength {
		f.rise = &proof
		return
	}
	t.believe(f, proof)
}

// confirmRise believes a standing warning's test once most of the warnings that led to it are final, and forgets it if they do not become so.
func (t *Tracker) confirmRise(f *finding, now api.Instant) {
	switch proof := f.rise; {
	case proof == nil:
	case 3*count(proof.Hits, reported) > 2*len(proof.Hits):
		t.believe(f, *proof)
		f.rise, f.Changed = nil, true
	case now.Sub(proof.Until) > harmFor:
		f.rise = nil
	}
}

func (t *Tracker) believe(f *finding, proof loop.Proof) {
	f.testedRate = float64(proof.Missing) / float64(proof.Probes) * math.Exp(-2/math.Sqrt(float64(proof.Short)))
	t.noteFullSize(f, proof)
}
