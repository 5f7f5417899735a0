package finding

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/rate"
	"dropsight/internal/locate/settle"
	"dropsight/internal/topology"
)

// The hits of a settled finding are counted in a ledger, and are in no pool. No verdict can take them, and the finding
// cannot close. Its life goes on as any other's once the ledger has released it.

const (
	// mostSettled is the loss from which a fault is never settled: many of its trains lose too much for the ledger.
	mostSettled = 0.05
	// A warning stays settled for up to warningTrial, and is tried again after trialEvery.
	warningTrial, trialEvery = 30 * time.Second, 5 * time.Minute
)

// ledgered is a finding's side of the ledger.
type ledgered struct {
	settled    bool
	lasts      bool // a census or the ledger has shown that its fault is no brief one
	disputed   bool // the search has found harm of another sort on its link
	settledAt  api.Instant
	releasedAt api.Instant
	inherited  api.Instant // a former leader has counted the hits up to then, in the reports up to through

	// Until it is confirmed, it keeps the latest hits that it was credited with, and looks at them now and then.
	credited  []*pool.Hit
	confirmAt api.Instant
}

// inLedger reports whether a finding is settled, or the search has yet to weigh the hits that the ledger gave back.
func (f *finding) inLedger(now api.Instant) bool {
	const weighedWithin = 2 * time.Second
	return f.settled || f.releasedAt != 0 && now.Sub(f.releasedAt) < weighedWithin
}

// beingCredited reports whether the ledger has lately seen a finding's fault go on.
func (f *finding) beingCredited(now api.Instant) bool {
	return f.settled && now.Sub(f.upheld) < settle.ReportedAfter+3*time.Second
}

// maySettle reports whether a finding names one link for a light loss that has lasted, and goes on after some time.
// A warning is settled only on trial, to learn whether it is understated.
func (t *Tracker) maySettle(f *finding, after api.Instant) bool {
	named := f.kind == api.Loss && f.form == oneLink && !f.displaced && f.Published == api.Open && t.stands(f)
	if !named || f.settled || f.Urgent || f.empty() || t.settledOn[f.links[0]] != nil {
		return false
	}
	lasts := (f.lasts || t.lasting(f)) && f.total.during.Until > after && f.releasedAt <= after
	light := f.perTrain > 0 && f.perProbe < mostSettled && !f.congested && !f.total.hole()
	if !lasts || !light || f.shown.Link == nil || len(f.shown.Suspects) > 0 {
		return false
	}
	return f.shown.Severity == api.Critical || f.releasedAt <= after.Add(-trialEvery) && t.understated(f) > 0
}

// understated returns the chance of a hit that the loss within a finding's trains shows, if that is critical and far
// above its rate, and otherwise 0. The ledger gives the untraced hits of a new fault to the settled ones.
func (t *Tracker) understated(f *finding) float64 {
	const farAbove = 2
	if len(t.settledOn) == 0 || f.total.harmed <= f.total.trains {
		return 0
	}
	var own rate.Sample
	for _, h := range f.hits {
		if routine(h) && settle.Light(h) && !lostToAQueue(h) {
			own.Trains += float64(h.Count())
			own.Sent += float64(h.Sent)
			own.Harmed += float64(h.Harmed)
		}
	}
	within := own.LossWithin()
	if within.Low < max(t.Critical, farAbove*f.perProbe) {
		return 0
	}
	return 1 - math.Pow(1-within.Rate, t.Meter.TrainLength(-1))
}

// Settleable counts the findings that MoveToLedger would move.
func (t *Tracker) Settleable(after api.Instant) (n int) {
	for _, f := range t.all {
		if t.maySettle(f, after) {
			n++
		}
	}
	return n
}

// MoveToLedger settles the lasting faults that have had hits after some time.
// It returns their hits, which must leave their pool.
func (t *Tracker) MoveToLedger(ledger *settle.Ledger, after api.Instant) (hits []*pool.Hit) {
	if t.settledOn == nil {
		t.settledOn = map[topology.LinkID]*finding{}
	}
	for _, f := range t.all {
		if !t.maySettle(f, after) {
			continue
		}
		own := f.recountHits()
		withBaseline := min(f.perTrain*(1+f.usual/max(f.perSecond, f.usual, 1e-9)), 1)
		chance := max(withBaseline, t.understated(f))
		for _, h := range own {
			if !h.Pending() {
				f.past.add(h, 1)
			}
		}
		hits, t.settledOn[f.links[0]] = append(hits, own...), f
		f.settled, f.lasts, f.pool, f.counts = true, true, t.Losses, f.counts.saved().restored()
		f.hits, f.warnings, f.aroundTest, f.departed, f.unlisted, f.stale = nil, nil, nil, nil, true, true
		f.settledAt = f.past.during.Until
		ledger.Open(f.links[0], chance, f.total.during.From, f.past.during.Until)
	}
	return hits
}

// Account takes in what a review of the ledger has said of a settled finding.
func (t *Tracker) Account(e settle.Entry, now api.Instant) {
	f := t.settledOn[e.Link]
	if e.Released {
		delete(t.settledOn, e.Link)
		f.ledgered = ledgered{releasedAt: now, inherited: f.inherited}
		f.counts.from = wholeSecond(f.past.during.Until).Add(time.Second) // the ledger has counted the earlier seconds
		return
	}
	for _, h := range e.Hits {
		if h.Seq > f.through || h.At > f.inherited {
			h.Owner, f.Changed, f.stale = f.number, true, true
			f.past.add(h, 1)
		}
	}
	f.upheld = max(f.upheld, f.past.during.Until)
	if e.Counted.Hits > 0 {
		t.rateByLedger(f, e, now)
	}
	t.confirmSettled(f, e.Hits, now)
}

// rateByLedger brings a settled finding's rates up to date.
func (t *Tracker) rateByLedger(f *finding, e settle.Entry, now api.Instant) {
	c := &f.counts
	c.mean = rate.Sum(c.mean, t.rateCount(e.Counted, t.Losses.PerTrain()))
	if c.earlier = c.mean; e.Recent.Hits < settle.EnoughHits {
		return
	}
	during := interval.Of(f.upheld.Add(-time.Duration(e.Recent.Seconds*float64(time.Second))), f.upheld)
	f.estimate = t.estimateByCount(e.Recent, t.Losses.PerTrain(), during, now)
	if f.n, c.present = min(f.n, float64(f.past.trains)), t.rateCount(e.Recent, t.Losses.PerTrain()); c.present.Measured() {
		c.peak = max(c.peak, f.perProbe)
	}
	present := f.ofWorstHit(f.verdictRate()).Rate
	f.Urgent = f.Urgent || max(present, f.shown.LossRate) > newsFactor*min(present, f.shown.LossRate)
}

// rateCount restates a count across a link. usual is the chance that the healthy fabric harms a train there.
func (t *Tracker) rateCount(c settle.Count, usual float64) rate.Count {
	return rate.Count{
		Seconds: c.Seconds, Probes: c.Trains * t.Meter.TrainLength(-1), Harmed: c.Harmed, Trains: c.Hits,
		Background: min(usual*c.Trains, c.Hits/2), Disputed: c.Harmed - c.Sole.Harmed, Sure: c.Sole,
	}
}

// estimateByCount returns the rate that a count across a link gives. usual is as in rateCount.
func (t *Tracker) estimateByCount(c settle.Count, usual float64, during interval.Interval, now api.Instant) estimate {
	count := t.rateCount(c, usual)
	r := count.Range()
	own := (c.Hits - count.Background) * c.Believed()
	return estimate{
		perProbe: r.Rate, sustained: r.Rate, low: r.Low, high: r.High,
		perTrain: min(own/c.Trains, 1), perSecond: own / c.Seconds, usual: count.Background / c.Seconds,
		n: c.Hits, probes: count.Probes, during: during, at: now, pool: t.Losses,
	}
}

// confirmSettled tries whether the hits that a finding is credited with confirm its place, less and less often.
func (t *Tracker) confirmSettled(f *finding, hits []*pool.Hit, now api.Instant) {
	const kept, longestPause = 2000, time.Minute
	if f.prediction.confirmed {
		f.credited = nil
		return
	}
	f.credited = append(f.credited, hits...)
	slices.SortStableFunc(f.credited, pool.ByTime)
	if f.credited = f.credited[max(len(f.credited)-kept, 0):]; now >= f.confirmAt {
		f.confirmAt = now.Add(min(now.Sub(f.prediction.since)/4, longestPause))
		f.Urgent = f.Urgent || t.doubtOf(f, interval.Of(f.prediction.since, f.upheld)) == ""
	}
}

// latestHits returns the hits that a finding has at hand, in order of time.
func (f *finding) latestHits() []*pool.Hit {
	if f.settled {
		return f.credited
	}
	return f.hits
}

// Uncount takes back some probes of a hit that the ledger has taken, since they have arrived after all.
func (t *Tracker) Uncount(h *pool.Hit, probes int) {
	f := t.byNumber[h.Owner]
	if f == nil {
		h.Harmed -= probes
		return
	}
	f.past.add(h, -1)
	if h.Harmed -= probes; h.Harmed > 0 {
		f.past.add(h, 1)
	} else {
		f.recalled += h.Count()
	}
	f.stale, f.Changed = true, true
}

// Disputed returns the settled links whose findings the search has taken up again, for harm of another sort,
// and those that have turned out to be only warnings.
func (t *Tracker) Disputed(now api.Instant) map[topology.LinkID]bool {
	links := map[topology.LinkID]bool{}
	for link, f := range t.settledOn {
		onlyWarns := !f.critical && now.Sub(f.settledAt) > warningTrial
		if f.disputed || onlyWarns || f.Published != api.Open || f.form != oneLink || f.links[0] != link {
			links[link] = true
		}
	}
	return links
}
