package finding

import (
	"cmp"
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

const (
	// floorTime is how long the promised fault lasts. A shorter one is graded by its mean over that time.
	floorTime = 2 * time.Second
	// converged is the longest that routing takes to move off a dead cable.
	converged = 5500 * time.Millisecond
	// surgeOdds, as a natural log, show that a port with a standing trickle has begun to lose more.
	surgeOdds = 12
)

// An estimate is a fault's rate.
type estimate struct {
	perProbe, low, high float64 // the last two are a 95% range
	sustained           float64 // perProbe, had the same harm taken at least floorTime
	perTrain            float64
	perSecond, usual    float64 // trains that it harms, and that the baseline does on its site
	n                   float64 // the trains that it rests on
	probes              float64 // that crossed the site meanwhile
	during              interval.Interval
	at                  api.Instant
	pool                *pool.Pool // that has its hits; nil if a former leader made it
}

// estimateOf works out a verdict's rate. Short lulls count as part of the fault, so a bursty one gets its mean.
// unlearnt is the chance of a faint hit on any path, beyond the baseline.
func (t *Tracker) estimateOf(p *pool.Pool, v *infer.Verdict, hits []*pool.Hit, unlearnt float64, now api.Instant) estimate {
	const (
		exposureError = 0.12 // one standard deviation, as a share
		baselineError = 0.6  // likewise, of the mean path's loss. A finding's hits teach the baseline nothing about its neighbours
		shareError    = 0.06 // likewise, of the share of probes that are harmed: other faults add to it
		dense         = 0.03 // of a train's probes
		everyTrain    = 0.6
		visit         = 6 // trains
	)
	n, exposure, seconds := v.Total()*v.Exposure, v.Exposure*v.Spared, 0.0
	for i, on := range v.On {
		seconds += on.Length().Seconds() + interval.Grain.Seconds()
		if i > 0 && on.From.Sub(v.On[i-1].Until) < floorTime {
			lull := interval.Of(v.On[i-1].Until, on.From)
			exposure, seconds = exposure+t.Meter.PresumedTrains(v.Site, lull), seconds+lull.Length().Seconds()
			if v.Hole() {
				n += t.lostAcross(p.During(lull), v.Site)
			}
		}
	}
	if plain := filter(hits, func(h *pool.Hit) bool { return !h.Retest }); len(plain) > 0 {
		hits = plain
	}
	hits = withoutBursts(mostlySure(hits))
	var trains, sent, harmed, baseline, length float64
	for _, h := range hits {
		trains, sent, harmed = trains+float64(h.Count()), sent+float64(h.Sent), harmed+float64(h.Harmed)
		baseline, length = baseline+p.Baseline(h)/float64(len(hits)), length+t.Meter.TrainLength(h.Route.Src)/float64(len(hits))
	}
	// No fault is fitted below a least rate, so a weaker one has been given some of the baseline's hits.
	n = max(min(n, n+n*baseline/max(v.Least, baseline)-baseline*v.Exposure*v.Spared), n/4)
	// Its times run from hit to hit, which leaves out about two gaps, less the grain that they were given.
	exposure *= 1 + max(2/max(n, 1)-interval.Grain.Seconds()/seconds, 0)
	e := estimate{pool: p, perTrain: v.Total(), n: n, at: now, during: v.Hull(), probes: exposure * length, perSecond: n / seconds, usual: (baseline + unlearnt) * exposure / seconds}
	e.perProbe = min(n*harmed/trains/e.probes, 1)
	noise := e.usual / max(e.perSecond, 1e-9)
	doubt := baselineError * min(max(noise, p.PerTrain()*exposure/max(n, 1e-9)), 2)
	spread := math.Sqrt((1+noise)/max(n, 1) + exposureError*exposureError + doubt*doubt)
	// The first verdicts count only the few receivers that have vouched for that time. Those get their trains in visits, so perhaps far fewer than their share.
	most := n
	if 2*n < trains {
		most += 2 * math.Sqrt(n*visit)
	}
	counted := e.perProbe * math.Exp(-2*spread)
	if share := harmed / sent; share >= dense && most/exposure >= everyTrain && !v.Long {
		// Where nearly every train is harmed, the trains themselves tell the rate.
		e.perProbe, spread = shareHarmed(hits), math.Sqrt((1-share)/harmed+shareError*shareError)
	}
	e.low, e.high = e.perProbe*math.Exp(-2*spread), min(e.perProbe*math.Exp(2*spread), 1)
	if n/exposure < everyTrain {
		e.low = min(e.low, counted)
	}
	// Beside a heavier fault, its count includes a share of that one's untraced hits, which may be none of its own.
	e.low *= min(1, trains/max(n, 1))
	e.sustained = e.perProbe * min(seconds/floorTime.Seconds(), 1)
	if staysInUse(v) {
		sure := t.sureLoad(v.Site, hits)
		e.low, e.sustained = e.low*sure, e.sustained*sure
	}
	return e
}

// sureLoad returns the least part of a site's traffic that the loads may have counted, by the paths of its hits.
func (t *Tracker) sureLoad(site route.Site, hits []*pool.Hit) float64 {
	traced := filter(spread(hits, 64), func(h *pool.Hit) bool {
		return h.Mapped() && h.Taken().Traced() && t.Fabric.Crosses(site, h.Taken()) >= route.Certain
	})
	part := 1.0
	for _, h := range traced {
		part -= (1 - t.Meter.Shrunk(h.Taken(), h.At)) / float64(len(traced))
	}
	return part
}

// mostlySure leaves out the hits that another fault may have had a part in, unless few would be left.
func mostlySure(hits []*pool.Hit) []*pool.Hit {
	const enough = 30
	if sure := uncontested(hits); 2*len(sure) > len(hits) || len(sure) >= enough {
		return sure
	}
	return hits
}

// shareHarmed returns the share of probes that are harmed, counting the trains that were spared by chance.
func shareHarmed(hits []*pool.Hit) float64 {
	share := 1.0
	for range 4 {
		var harmed, sent float64
		for _, h := range hits {
			harmed, sent = harmed+float64(h.Harmed), sent+float64(h.Sent)/(1-math.Pow(1-share, float64(h.Sent)/float64(h.Count())))
		}
		share = harmed / sent
	}
	return share
}

// lostAcross returns how many of the trains that were lost whole can be expected to have crossed a site.
// Dead siblings share the untraced ones by chance, so each seems to have lulls.
func (t *Tracker) lostAcross(hits []*pool.Hit, s route.Site) (trains float64) {
	for _, h := range hits {
		if h.Whole() && h.Mapped() && !h.Retest {
			trains += float64(h.Count()) * float64(t.Fabric.Crosses(s, h.Taken()))
		}
	}
	return trains
}

// withoutBursts leaves out the runs of loss of a moment or two, among mostly faint hits. Their probes would swamp the rate.
func withoutBursts(hits []*pool.Hit) []*pool.Hit {
	faint := filter(hits, func(h *pool.Hit) bool { return h.Class() == infer.Few })
	moments, last := 0, api.Instant(0)
	for _, h := range hits {
		if h.Class() != infer.Few && h.At.Sub(last) > 2*interval.Grain {
			moments, last = moments+1, h.At
		}
	}
	if hits[0].Kind == api.Loss && moments < leastMoments && 2*len(faint) > len(hits) && hits[len(hits)-1].At.Sub(hits[0].At) > floorTime {
		return faint
	}
	return hits
}

// A grade is what a finding asks of the on-call engineer. A finding that has been critical stays so.
type grade struct {
	critical  bool
	congested bool
	// surge is when a port with a standing trickle began to lose more, or 0.
	surge api.Instant
	// surgeSeen is when a surge that may be another link's was first seen.
	surgeSeen api.Instant
	// neighbours are those links.
	neighbours []topology.LinkID
	// rise is a test of a standing warning, whose missing probes may yet come.
	rise *loop.Proof
	// counted is when the hits after its end last were.
	counted api.Instant
	// unsaved is since when it could have been saved as loss.
	unsaved api.Instant
	echoes  []*pool.Hit // for Tracker.Echoes
	// doubted is since when some hits of a congested port have looked like a silent fault's, or 0.
	doubted api.Instant
	// queuedElsewhere says that its hits show a queue, but nearly all may have met another finding's fault. It is not saved then.
	queuedElsewhere bool
	// worst is the traffic by which it is rated, as of worstSought.
	worst       worstHit
	worstSought api.Instant
}

// update takes a verdict's rate and hits into its finding.
func (t *Tracker) update(f *finding, v *infer.Verdict, e estimate, hits []*pool.Hit) {
	was := f.grade
	if t.warns(f) {
		silent := t.silentLosses(v, e, hits)
		switch surge, ok := t.surgeIn(f, silent); {
		case ok && t.awaitsNeighbour(f, surge, silent, e.at):
			return
		case ok:
			e, f.surge, f.critical = surge, surge.during.From, true
			f.estimate = e
		case f.savedAsLoss() && e.perProbe > f.high && 2*harmedIn(silent) < harmedIn(hits):
			return
		}
	}
	// A verdict on a part of the fault's time does not replace one on more of it, and one on the trickle does not hide the surge.
	// The hits that the earlier one rests on may have gone to another finding since.
	fresh := e.at.Sub(f.at) > publish.ReopenWithin
	better := e.n >= 0.8*min(f.n, float64(f.recount().trains)) && (f.surge == 0 || e.sustained > t.Critical) || e.low > f.high && f.critical
	eased := !v.Continues && f.easedSince(e.during.From) && !f.easedSince(f.during.From)
	if fresh || eased || better && !f.easedAfter(e.during.Until) {
		f.estimate = e
	}
	if f.kind == api.Loss && !f.critical {
		t.weighQueue(f, e.at)
		f.congested = f.congested && !e.outage(hits, t.Meter.PresumedTrains(v.Site, e.during)) && !steady(f.hits) && !f.total.swallows()
	}
	if f.recount().hole() {
		t.holdWeights(f, v.Hull().Until)
	}
	if f.form == atHost && !v.Continues && (f.kind != api.Delay || t.withUncleared(f.place, hits).form == atHost) {
		t.blameHost(f, v)
	}
	f.Urgent = f.Urgent || f.critical != was.critical || f.congested != was.congested || f.surge != was.surge
}

// easedSince reports whether a total loss has given way to a partial one: it has hits from a time on, and most of them are not whole.
func (f *finding) easedSince(from api.Instant) bool {
	first, _ := slices.BinarySearchFunc(f.recountHits(), from, func(h *pool.Hit, from api.Instant) int { return cmp.Compare(h.At, from) })
	return f.total.hole() && len(f.hits)-first >= leastMoments && !mostlyWhole(f.hits[first:])
}

// easedAfter reports whether a finding's rate is that of such a partial loss, which began after a time.
func (f *finding) easedAfter(at api.Instant) bool {
	return at < f.during.From && f.easedSince(f.during.From)
}

func (f *finding) recountHits() []*pool.Hit {
	f.recount()
	return f.hits
}

func (t *Tracker) blameHost(f *finding, v *infer.Verdict) {
	host, cause := v.Site.Device, api.HostRoute
	if v.Site.Kind == route.Link {
		link := &t.Fabric.Links[v.Site.Link]
		if host, cause = link.From, api.Unlocated; !t.Fabric.Devices[host].Host {
			host = link.To
		}
	}
	if f.sites[0] == v.Site {
		t.Hosts.Trouble(t.Fabric.Devices[host].Name, cause, v.Hull(), "")
	}
}

// surgeIn looks for floorTime in which the hits came faster than the critical rate and the finding's trickle allow.
func (t *Tracker) surgeIn(f *finding, hits []*pool.Hit) (e estimate, ok bool) {
	hits = filter(hits, func(h *pool.Hit) bool { return !h.Retest })
	var densest []*pool.Hit
	for first, last := 0, 0; last < len(hits); last++ {
		for hits[last].At.Sub(hits[first].At) > floorTime {
			first++
		}
		if last+1-first > len(densest) {
			densest = hits[first : last+1]
		}
	}
	n, usual := float64(len(densest)), (f.perSecond+f.usual)*floorTime.Seconds()
	if n <= usual || n*math.Log(n/usual)-n+usual < surgeOdds {
		return e, false
	}
	e = f.estimate
	e.n, e.during, e.usual = n, interval.Of(densest[0].At, densest[len(densest)-1].At), f.perSecond+f.usual
	e.perSecond, e.at = n/floorTime.Seconds()-f.usual, densest[len(densest)-1].Arrived
	e.perProbe = f.perProbe * e.perSecond / f.perSecond
	e.low, e.high, e.sustained = e.perProbe*math.Exp(-2.4/math.Sqrt(n)), e.perProbe*math.Exp(2.4/math.Sqrt(n)), e.perProbe
	return e, e.low >= t.Critical
}

// regrade makes a finding critical once it is known to be.
func (t *Tracker) regrade(f *finding, now api.Instant) {
	const sure, brief = 2, 0.8 // in multiples of the critical rate
	was := f.critical
	if f.doubted != 0 && f.congested && now.Sub(f.doubted) >= doubtFor {
		t.weighQueue(f, now)
	}
	t.confirmRise(f, now)
	t.findWorstHit(f, now)
	t.followRate(f, now)
	switch {
	case f.critical || f.congested || f.kind == api.Delay:
	case f.kind == api.Corruption || f.n == 0:
		f.critical = true
	case f.recount().hole():
		f.critical = !t.routedAround(f, now)
	case f.sustained >= sure*t.Critical && f.perSecond > f.usual || f.low >= t.Critical, t.worstIsCritical(f),
		f.testedRate*min(f.total.during.Length().Seconds()/floorTime.Seconds(), 1) >= t.Critical && !t.testedLate(f):
		f.critical = true
	default:
		// The rate is near the line. A trickle would have gone on, so harm that soon ended was a stronger fault's.
		f.critical = f.sustained >= brief*t.Critical && f.perSecond > f.usual &&
			f.during.Length() < 3*floorTime && t.ended(f, now)
	}
	f.Urgent = f.Urgent || f.critical != was
}

// ended reports whether the hits through a finding's place have fallen back to the baseline since its last. It counts them,
// since on a noisy fabric the rest of a trickle is not given to its finding.
func (t *Tracker) ended(f *finding, now api.Instant) bool {
	const most = 8 * time.Second
	least, trickle := 3*time.Second, 0.25 // of the critical rate
	if len(t.settledOn) > 0 {             // such a fleet has dozens of trickles, and some have a lucky few seconds
		least, trickle = most, 0.1
	}
	since := interval.Of(f.total.during.Until.Add(interval.Grain), now.Add(-reportLag))
	if since.Length() < least || now.Sub(f.counted) < time.Second {
		return false
	}
	if f.counted, since.Until = now, min(since.Until, since.From.Add(most)); f.pool == nil {
		return true
	}
	hits := 0.0
	for _, h := range f.pool.During(since) {
		if h.Owner == 0 && h.Mapped() && !h.Retest && h.Class() == infer.Few {
			hits += float64(t.crosses(&f.place, h.Taken()))
		}
	}
	return hits <= (f.usual+trickle*t.Critical*f.probeRate())*since.Length().Seconds()
}

// probeRate returns the probes a second that cross the fault's site.
func (e *estimate) probeRate() float64 {
	return e.probes / (e.during.Length() + interval.Grain).Seconds()
}

// routedAround reports whether a black hole may be a cable between switches, or a switch, that went down, and that routing noticed.
func (t *Tracker) routedAround(f *finding, now api.Instant) bool {
	const lull = time.Second
	down := slices.DeleteFunc(slices.Clone(f.sites), func(s route.Site) bool { return s.Kind != route.Cable || !t.hasDetour(s) })
	if len(f.sites) > 0 && f.sites[0].Kind == route.Switch {
		if !t.bypassable(f.sites[0]) {
			return false
		}
		if t.wholeSwitch(f.sites[0]) {
			down = append(down, f.sites[0])
		}
	}
	var outage interval.Interval
	for _, h := range f.hits {
		if h.At.Sub(outage.Until) > lull {
			outage = h.During()
		}
		if outage = outage.Join(h.During()); outage.Length() > converged {
			return false
		}
	}
	left := func(s route.Site) bool {
		const several = 2
		back := 400 * time.Millisecond // at the soonest
		if s.Kind == route.Switch {
			back = 3 * time.Second
		}
		after := interval.Of(outage.Until.Add(interval.Grain), outage.Until.Add(back))
		return t.Meter.Crossed(s, after) < several && !t.answersAgain(s, outage, after)
	}
	// Loss that went on for so long, and ended with every suspect still in use, was not noticed by routing.
	if len(down) > 0 && (outage.Length() < lull || slices.ContainsFunc(down, left)) {
		return true
	}
	if cable, ok := t.diedOneWayFirst(f, now); ok && left(cable) {
		return true
	}
	// A switch's neighbours notice its end one by one, so the last one's link alone may seem dead.
	return slices.ContainsFunc(f.vetting.public.sites, func(s route.Site) bool {
		const often = 10 // so that it is no chance if none does for 3 s
		before := interval.Of(outage.From.Add(-5*time.Second), outage.From)
		return t.wholeSwitch(s) && t.bypassable(s) && t.Meter.Crossed(s, before) >= often && left(s) && !slices.ContainsFunc(f.links, func(l topology.LinkID) bool {
			return t.Fabric.Links[l].From != s.Device && t.Fabric.Links[l].To != s.Device
		})
	})
}

func (t *Tracker) wholeSwitch(s route.Site) bool {
	return s.Kind == route.Switch && s.Scope.By == route.All && !t.Fabric.Devices[s.Device].Host
}

// bypassable reports whether a switch is no rack's only one.
func (t *Tracker) bypassable(s route.Site) bool {
	return !slices.ContainsFunc(t.Fabric.Members(s), func(l topology.LinkID) bool { return t.Fabric.HostLink(l) && !t.hasDetour(route.LinkSite(l)) })
}

// hasDetour reports whether a cable is not a host's only one.
func (t *Tracker) hasDetour(cable route.Site) bool {
	link := &t.Fabric.Links[cable.Link]
	return len(t.Fabric.Devices[link.From].Out) > 1 && len(t.Fabric.Devices[link.To].Out) > 1
}

// unlearnt returns the faint loss that the verdicts find all over the fabric, beside v.
func unlearnt(all []infer.Verdict, v *infer.Verdict) (chance float64) {
	for i := range all {
		if w := &all[i]; w.Site.Kind == route.Everywhere && w.Site != v.Site && w.Hull().Meets(v.Hull()) {
			chance = max(chance, w.Rate[infer.Few])
		}
	}
	return chance
}
