package locate

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

const (
	// Hits that have changed are weighed with those of so long before and after.
	before, after = 4 * time.Second, 2 * time.Second
	// A pool rests between two weighings: at least leastRest, and restPerWork for each unit of work.
	// That keeps the locator to about a third of a core.
	leastRest, mostRest = 100 * time.Millisecond, 2 * time.Second
	restPerWork         = 40 * time.Nanosecond
	workPerHit          = 80                     // to sample, index and attribute it
	leastCost           = 5 * time.Millisecond   // of a weighing, in rest
	crowdRest           = 500 * time.Millisecond // is the most that a crowd adds
	restPerVerdict      = 8 * time.Millisecond   // beside settled faults
	// Every longEvery, the faint hits of the whole horizon are added up, unless they are more than longMost.
	longEvery = 3 * time.Second
	longMost  = 100_000
	// Beside settled faults there are dozens of trickles too, and that takes a second of a large fleet's leader.
	settledLongEvery = 15 * time.Second
	// What the background gives by chance is nearly always a trickle. A real one goes on, so it can be asked for more.
	trickleScore   = 4
	enoughCritical = 2
	startUp        = 12 * time.Second
)

// weighing is a pool, with when it is next weighed.
type weighing struct {
	*pool.Pool
	params    infer.Params
	next      api.Instant
	nextLong  api.Instant
	turns     int
	postponed bool        // the last search left faults unexamined
	underWay  api.Instant // WaitingSince, as it was before the weighing that is under way; or 0
}

// weigh explains the hits that have changed, or now and then the faint ones of the last minute.
func (l *Locator) weigh(w *weighing) {
	backlogged := l.backlogged(w)
	if l.now < w.next && !backlogged || l.waitsForCensus(w) {
		return
	}
	w.underWay = w.WaitingSince()
	defer func() { w.underWay = 0 }()
	// A backlog and the present take turns. A new leader's backlog is all that it has read again, so that turn goes on until it
	// has earned the least rest. Otherwise old hits that each lie apart would keep the later ones waiting under every leader.
	present, rest := w.turns%2 == 0 || l.hasNoTimeForThePast(w), time.Duration(0)
	stretches := w.Changed(present)
	if backlogged {
		stretches = w.Backlog()
	}
	for v := range stretches {
		if rest == 0 {
			w.turns++
		}
		v = interval.Of(v.From.Add(-before), v.Until.Add(after))
		known := l.findings.Known(w.Kind, v, false)
		if w.Kind == api.Loss {
			l.noteCrowd(w, v, known)
		}
		rest += max(l.explain(w, l.screen(w, v, known), known), leastCost)
		if w.next = l.now.Add(max(bounded(rest), l.readsAhead(w))); present || !l.takingOver() || rest >= leastRest {
			break
		}
	}
	// In a crowd the sum can take seconds, so trickles wait while the leader is short of time.
	short := w.postponed || w.Crowded && (l.oneLane() || l.present().Sub(l.now) > 3*leastRest)
	if l.now >= w.nextLong && w.Kind != api.Delay && !short {
		if w.nextLong = l.now.Add(longEvery); w.Kind == api.Loss && l.testsComeFirst() {
			w.nextLong = l.now.Add(settledLongEvery)
		}
		l.addUp(w)
	}
}

func (l *Locator) screen(w *weighing, v interval.Interval, known map[route.Site]infer.Known) []*pool.Hit {
	hits := w.Screen(v, known, l.traces.unstable, l.findings.MostBaseline())
	hits = l.reviewWholes(w, hits)
	l.pause()
	return hits
}

func (l *Locator) addUp(w *weighing) {
	const least = 5
	v := interval.Of(l.now.Add(-pool.Horizon), l.now)
	known := l.findings.Known(w.Kind, v, w.Kind == api.Loss)
	hits := l.screen(w, v, known)
	l.findings.LodgePairs(hits, l.now)
	if w.Kind == api.Loss {
		l.addUpBlackouts(w, hits)
		hits = slices.DeleteFunc(hits, func(h *pool.Hit) bool {
			// A brief fault must have had its turn. Spread over a minute, it would pass for a trickle.
			return h.Whole() && !h.Lone || l.now.Sub(h.At) < before || w.Unweighed(h) && l.now.Sub(h.Arrived) < backlogs || h.Pending() || !l.findings.Faint(h)
		})
		hits = l.findings.WithoutStrays(w.Kind, hits)
	}
	if len(hits) >= least && len(hits) <= longMost && hits[len(hits)-1].At.Sub(hits[0].At) > before {
		w.nextLong = w.nextLong.Add(4 * bounded(l.explain(w, hits, known)))
	}
}

func bounded(rest time.Duration) time.Duration { return min(max(leastRest, rest), mostRest) }

// explain weighs hits, and returns the rest that this has earned.
func (l *Locator) explain(w *weighing, hits []*pool.Hit, known map[route.Site]infer.Known) time.Duration {
	for _, h := range hits {
		if h.Mapped() && h.Route.Prior.Version != l.fabric.Version() {
			h.Route = l.fabric.Reweigh(h.Route, h.Tuple, h.Path)
			h.Earlier = l.fabric.Reweigh(h.Earlier, h.Tuple, h.Before)
		}
		h.Outdated = h.Earlier.Traced() && (l.outdated(h) || l.findings.Unsettled(h))
	}
	// Once a link is drained, its background of the time before would look like a fault on next to no traffic.
	counted := slices.DeleteFunc(slices.Clone(hits), func(h *pool.Hit) bool {
		return w.Kind == api.Loss && h.Mapped() && l.meter.Undercounts(h.Taken(), h.At) && w.Noisy(h) && l.findings.Faint(h)
	})
	evidence := infer.Evidence{
		Fabric: l.fabric, Exposure: pacedMeter{l.meter, l}, Loss: w.Kind == api.Loss, Known: known,
		Crowded: w.Crowded, Late: func() bool { return w.Kind == api.Loss && l.late(w) },
		Hits: w.Sample(counted, l.traces.unstable, l.findings.MostBaseline(), l.now),
	}
	if w.Kind == api.Loss { // or the promised fault could not be fitted on the lossier links of a noisy fabric
		w.params.Enough = enoughCritical * l.options.Critical * l.meter.TrainLength(-1)
	}
	l.narrowToFamily(&evidence)
	l.findings.Discount(&evidence)
	l.pause()
	verdicts, work, hits := l.inferLost(w, &evidence, hits)
	if len(hits) > 0 {
		slog.Debug("weighed", "kind", w.Kind, "from", l.now.Sub(hits[0].At), "until", l.now.Sub(hits[len(hits)-1].At),
			"hits", len(hits), "verdicts", len(verdicts), "work", work, "took", l.present().Sub(l.now))
	}
	if w.Kind == api.Loss {
		l.unmask(verdicts)
	}
	noise := w.Omitted()
	w.postponed = false
	for _, h := range hits {
		if h.Owner == 0 && h.Class() == infer.Few {
			noise++
		}
	}
	for i := range verdicts {
		v := &verdicts[i]
		// A noisy fleet that has just started has neither baselines nor sure loads. So such a verdict is weighed again until it has.
		early := l.now.Sub(l.meter.Began()) < startUp && (l.trickles(v, 0.5) || noise > 10*v.Hits && l.trickles(v, 2) || l.mayBeBackground(v))
		if w.Kind == api.Loss && !known[v.Site].Named && (early || v.Score < w.params.Threshold+trickleScore && l.trickles(v, 1)) {
			if v.Proven = false; early && v.Stands {
				w.Touch(v.Hull())
			}
		}
		// Healthy links differ, and a baseline that was learnt beside a storm is too low. So a group of links must lose far more than a whole path does.
		if w.Kind == api.Loss && v.Site.Kind > route.Cable && !known[v.Site].Named && v.Total() < 5*w.PerTrain() && l.trickles(v, 2) {
			v.Proven = false
		}
		if w.postponed = w.postponed || v.Postponed; v.Postponed && v.Hull().Length() < before { // a longer one has more hits coming
			w.Touch(v.Hull())
		}
		v.Proven = v.Proven && (known[v.Site].Named || w.BeyondDoubt(v, evidence.Hits))
	}
	l.findings.Settle(w.Pool, hits, verdicts, l.now)
	for _, h := range hits {
		if h.Removed() {
			l.recent.forget(h)
		}
	}
	if w.Crowded { // Each of its findings is counted and described again.
		work += min(4*workPerHit*len(hits), int(crowdRest/restPerWork))
	}
	if l.settling.ledger.Len() > 0 { // Dozens of faint faults are fitted each time, and tests name a new fault anyway.
		work += int(min(restPerVerdict*time.Duration(len(verdicts)), crowdRest) / restPerWork)
	}
	return time.Duration(work+workPerHit*len(hits)) * restPerWork
}

// mayBeBackground reports whether a verdict on a switch or an ECMP group could be the healthy fabric's loss: it and its rivals carry
// so much of the traffic that little is left to compare with, and spread over that, it loses no more than a baseline may.
// Tests that lost nothing elsewhere show that it is not.
func (l *Locator) mayBeBackground(v *infer.Verdict) bool {
	load := l.meter.PresumedAt(v.Hull().Middle())
	own, others := load.Through(v.Site), 0.0
	for _, rival := range v.Rivals {
		others += load.Through(rival)
	}
	all := min(own+others, load.Trains())
	wide := v.Site.Kind > route.Cable && v.Site.Kind != route.Everywhere || l.findings.Untraced && len(v.Rivals) > 0
	return wide && v.Rate[infer.Few] > v.Total()/2 && 3*all > load.Trains() && v.Total()*own < l.findings.MostBaseline()*all &&
		!l.surveys.Clears(route.Site{Kind: route.Everywhere}, v.Site, v.Total()*own/all, 1, v.On...)
}

// trickles reports whether a fault takes a probe here and there, at under so many times the critical rate over 2 s or more.
func (l *Locator) trickles(v *infer.Verdict, times float64) bool {
	share := min((v.Hull().Length()+interval.Grain).Seconds()/2, 1)
	return v.Rate[infer.Few] > v.Total()/2 && share*v.Total() < times*l.options.Critical*l.meter.TrainLength(-1)
}
