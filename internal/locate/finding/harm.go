package finding

import (
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A test names a link before its probes can be called lost. The finding is then harm, until a verdict
// on reported hits says which sort. Failing that, reports of its hits do so from verdictWithin on. After harmFor, it is withdrawn.
// Hosts that cannot report put that off, up to longestHarm.
const verdictWithin, harmFor, longestHarm = 3500 * time.Millisecond, 8 * time.Second, 15 * time.Minute

// Prove takes in a place that a test has named.
func (t *Tracker) Prove(losses *pool.Pool, proof loop.Proof, now api.Instant) {
	p := place{form: oneLink, sites: []route.Site{route.LinkSite(proof.Link)}, links: proof.Links}
	if len(p.links) > 1 {
		p.form, p.why = shortlist, "No five-tuple tells the suspects apart."
		for _, twin := range p.links {
			if twin != proof.Link {
				p.sites = append(p.sites, route.LinkSite(twin))
			}
		}
	}
	lately := func(f *finding) bool { return now < f.span(f.reopenWithin()).Until }
	// The search may have proposed the place for another fault's hits, for which this test does not speak.
	f := t.latest(api.Loss, func(f *finding) bool { return f.equal(&p) && lately(f) && (t.stands(f) || f.resembles(proof.Hits)) })
	owner, _ := t.formerOwner(proof.Hits)
	listsIt := owner != nil && owner.form == shortlist && !t.pinned(&owner.place) && owner.has(proof.Link)
	if f == nil && listsIt && owner.resembles(proof.Hits) && !t.harmedElsewhere(owner, p.sites[0]) {
		f = owner
	}
	if f == nil {
		f = t.unplacedAt(api.Loss, &p, proof.Hits)
	}
	if f == nil && t.latest(api.Delay, func(g *finding) bool {
		return (g.Published == api.Open || g.form == atHost) && g.overlaps(&p) && now.Sub(g.total.during.Until) < publish.CloseAfter/2
	}) != nil {
		return // a test cannot tell late probes from lost ones
	}
	if f == nil {
		f = t.open(api.Loss, p, now)
		rate, spread := float64(proof.Missing)/float64(proof.Probes), math.Exp(2/math.Sqrt(float64(proof.Short)))
		f.early, f.warnings, f.tested, f.stale = true, proof.Hits, interval.At(proof.Hits[0].At).Join(interval.At(proof.Until)), true
		f.estimate = estimate{perProbe: rate, low: rate / spread, high: min(rate*spread, 1), perTrain: float64(proof.Short) / float64(proof.Trains), n: 1, at: now, pool: losses}
		if proof.Routine > 0 {
			t.rateByFullSize(f, proof)
		}
		for _, h := range proof.Hits {
			if g := t.byNumber[h.Owner]; g == nil || !t.stands(g) {
				t.give(h, f)
			}
		}
	}
	t.rateByTest(f, proof)
	f.move(p)
	if f.Published != "" && !p.equal(&f.vetting.public) {
		f.Changed, f.Urgent = true, true
	}
	f.vetting = vetting{proposed: p, public: p, proven: true, tested: fmt.Sprintf(
		"A test lost %d of %d probes on %d five-tuples across it, and %d probes beside it rule out the other links of their paths.",
		proof.Missing, proof.Probes, proof.Tuples, proof.Controls)}
}

// Faulty returns the links of the findings that are placed as well as can be, and that have lately lost or delayed probes.
func (t *Tracker) Faulty(now api.Instant) map[topology.LinkID]bool {
	faulty := map[topology.LinkID]bool{}
	for _, f := range t.all {
		if f.kind != api.Corruption && f.Published != api.Closed && t.stands(f) && !t.trickles(f) && !f.discardsSome() &&
			f.goesOn(now) {
			for _, l := range f.links {
				faulty[l] = true
			}
			if f.form == oneSwitch {
				for _, l := range t.Fabric.Devices[f.sites[0].Device].In {
					faulty[l] = true
				}
			}
		}
	}
	return faulty
}

// goesOn reports whether a finding has lately had hits, or the ledger is counting them.
func (f *finding) goesOn(now api.Instant) bool {
	return f.settled || now.Sub(f.total.during.Until) < publish.CloseAfter/2
}

// discardsSome reports whether a finding is of a switch that discards all traffic of some hosts, and spares the rest.
// That gives no warning, and no count in a test, so it accounts for none and need not be avoided.
func (f *finding) discardsSome() bool {
	return f.form == oneSwitch && f.total.hole() && (scoped(f.sites[0]) || f.lostUntil != 0 && f.perTrain < 0.5)
}

// Losing returns the likeliest site of each finding that has just lost or delayed probes. A queue or a delay counts as total, so that tests keep off it.
func (t *Tracker) Losing(now api.Instant) (beliefs []loop.Belief) {
	for _, f := range t.all {
		if f.kind == api.Corruption || f.Published != api.Open || len(f.sites) == 0 || f.sites[0].Kind == route.Everywhere || f.total.hole() || !f.goesOn(now) {
			continue
		}
		if b := (loop.Belief{Site: f.sites[0], Rate: f.perTrain}); f.congested || f.kind == api.Delay && t.pinned(&f.place) {
			beliefs = append(beliefs, loop.Belief{Site: b.Site, Rate: 1})
		} else if t.stands(f) && !t.trickles(f) {
			beliefs = append(beliefs, b)
		}
	}
	return beliefs
}

// await restarts the clock of a harm while most of its receivers have yet to report on its time.
func (t *Tracker) await(f *finding, now api.Instant) {
	if !f.early || f.shown == nil || t.Fabric == nil || now.Sub(f.since) < verdictWithin || now.Sub(f.tested.Until) > longestHarm {
		return
	}
	awaited := 0
	for _, tuple := range f.shown.Tuples {
		if receiver, ok := t.Fabric.End(tuple.Dst); ok && t.Meter.Awaited(receiver, f.tested.From) {
			awaited++
		}
	}
	if 2*awaited > len(f.shown.Tuples) {
		f.since = now.Add(-verdictWithin)
	}
}

// conclude turns harm into loss without a verdict. The test has placed it and given its rate, so it takes only
// that most of its warnings have become final, or all of them if they are few.
func (t *Tracker) conclude(f *finding, now api.Instant) {
	if f.Published == api.Withdrawn && len(t.settledOn) > 0 {
		return
	}
	if t.noteWarnings(f, now); !f.early || now.Sub(f.since) < verdictWithin || !f.lostForGood() {
		return
	}
	var hits []*pool.Hit
	shared := 0 // with another fault that stands
	// The pool is read only as far as the spell goes on, since a harm that never concludes is tried at every step.
	for from, last := f.tested.From, f.tested.Until; from <= now && from.Sub(last) < loop.SpellGap; {
		spell := interval.Of(from, min(last.Add(loop.SpellGap)-1, now))
		for _, h := range f.pool.During(spell) {
			if !reported(h) || !h.Mapped() || h.Whole() || t.crosses(&f.place, h.Taken()) < 0.5 {
				continue
			}
			if g := t.byNumber[h.Owner]; g != nil && g != f && t.stands(g) {
				if shared++; shared%2 == 1 || g.perProbe > 2*f.high {
					continue
				}
			}
			hits, last = append(hits, h), max(last, h.At)
		}
		from = spell.Until + 1
	}
	least := 2
	if now.Sub(f.since) > harmFor-time.Second { // its test has shown the loss, and nothing has come late
		least = 1
	}
	if len(hits) < leastMoments && (len(hits) < least || count(f.warnings, reported) < len(f.warnings)) {
		return
	}
	t.take(f, hits, nil)
	e := f.estimate
	e.during, e.n, e.at = f.recount().during, float64(len(hits)), now
	seconds := (e.during.Length() + interval.Grain).Seconds()
	e.perSecond, e.probes, e.sustained = e.n/seconds, e.n/e.perProbe, e.perProbe*min(seconds/floorTime.Seconds(), 1)
	f.early, f.Urgent = false, true
	t.update(f, &infer.Verdict{Site: f.sites[0], On: []interval.Interval{e.during}}, e, hits)
}

// noteWarnings keeps those across a harm's place from around the time of its test.
func (t *Tracker) noteWarnings(f *finding, now api.Instant) {
	if f.pool == nil || now.Sub(f.tested.Until) > 2*loop.SpellGap {
		return
	}
	for _, h := range f.pool.During(interval.At(f.tested.Until).Widen(loop.SpellGap)) {
		crosses := func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) >= 0.5 } // an untraced route has thousands
		if h.Pending() && h.Mapped() && !h.Whole() && slices.ContainsFunc(f.links, crosses) && !slices.Contains(f.aroundTest, h) {
			f.aroundTest = append(f.aroundTest, h)
		}
	}
}

// lostForGood reports whether most of the warnings that led to a finding's test have become final, and those beside them too.
func (f *finding) lostForGood() bool {
	return 2*count(f.warnings, reported) > len(f.warnings) && !f.mayBeLate()
}

// mayBeLate reports whether over a third of those have not become final. A test takes late probes for lost, and the baseline gives some losses anywhere.
func (f *finding) mayBeLate() bool {
	open := len(f.aroundTest) - count(f.aroundTest, reported)
	return open > 1 && 3*open > len(f.aroundTest)
}

// inheritHarm gives a finding of delay the id of the harm that it turns out to be.
func (t *Tracker) inheritHarm(f *finding) {
	for _, g := range t.all {
		if f.kind == api.Delay && f.Published == "" && g.early && g.Published == api.Open && g.overlaps(&f.place) && !slices.ContainsFunc(g.hits, reported) {
			f.Record, g.Record, g.since = g.Record, publish.Record{}, 0
			g.warnings, g.shown = nil, nil
			f.Urgent = true
		}
	}
}

func reported(h *pool.Hit) bool { return !h.Pending() && !h.Removed() }
