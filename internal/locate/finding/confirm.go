package finding

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A published place is a prediction: later trains across it will be harmed, and those beside it will not.
// The rotation goes on sending on new five-tuples, which had no part in choosing the place, so it tests that at no cost.

const (
	// A place is confirmed by at least leastFresh five-tuples. The latest mostFresh are looked at, if they took long enough.
	leastFresh, mostFresh = 6, 64
	// Their harm must last for longer than a burst or a route change does.
	freshSpan = 250 * time.Millisecond
	// reportedBy is how long it takes until all hosts have reported on some time.
	reportedBy = 3 * time.Second

	// These are natural logs of odds. The place must be harmed beyond the baseline by overBaseline.
	overBaseline = 8
	// Another link is lossy from lossyFrom, by its traffic away from the place.
	lossyFrom = 1
	// One that mostOf the fresh five-tuples crossed must be shown to be clean, by cleanFrom.
	mostOf, cleanFrom = 0.75, 3
)

// A prediction is a place as it was published.
type prediction struct {
	place
	since     api.Instant
	confirmed bool
}

// confirm reports whether later probes have borne out a finding's place, as it is being published.
// That holds for as long as the place stays the same.
func (t *Tracker) confirm(f *finding, now api.Instant) bool {
	p := &f.prediction
	unchanged := p.same(&f.place) || slices.Equal(p.links, f.links) || f.displaced
	if !unchanged || p.since == 0 {
		*p = prediction{place: f.place, since: now}
	}
	if t.Fabric == nil || t.Untraced || f.pool == nil || f.early || len(f.sites) == 0 || !t.pinned(&f.place) {
		return p.confirmed
	}
	if !p.confirmed {
		doubt := t.doubtOf(f, interval.Of(p.since, now.Add(-reportedBy)))
		slog.Debug("confirm", "finding", f.number, "sites", t.Fabric.Label(f.sites...), "doubt", doubt)
		p.confirmed = doubt == ""
	}
	return p.confirmed
}

// doubtOf says why the rotation's trains of some time do not bear out a finding's place. It is empty if they do.
func (t *Tracker) doubtOf(f *finding, v interval.Interval) string {
	if f.total.hole() && f.lostUntil != 0 {
		return t.doubtOfOutage(f, v)
	}
	fresh := f.freshHits(v, func(h *pool.Hit) bool { return showsWay(h) && t.across(&f.place, h.Taken()) >= route.Certain })
	if !enoughFresh(fresh) {
		return "few fresh five-tuples"
	}
	during := interval.Of(fresh[0].At, fresh[len(fresh)-1].At)
	trains := t.trainsAcross(&f.place, during)
	harmed := float64(count(f.latestHits(), func(h *pool.Hit) bool { return routine(h) && during.Holds(h.At) }))
	usual := max(f.pool.PerTrain()*trains, 0.5)
	if harmed <= usual || harmOdds(harmed, usual, harmed-usual) < overBaseline {
		return "near the baseline"
	}
	causes := t.otherCauses(f, fresh, during, trains, 1-usual/harmed)
	own := filter(fresh, func(h *pool.Hit) bool { return t.crossesAny(&causes, h.Taken()) < 0.5 })
	if !enoughFresh(own) || 2*len(own) <= len(fresh) {
		return "other links may be the cause"
	}
	return ""
}

// doubtOfOutage is doubtOf for a total loss. Traces go dark there, so only an inquiry shows where trains die.
func (t *Tracker) doubtOfOutage(f *finding, v interval.Interval) string {
	fresh := f.freshHits(v, func(h *pool.Hit) bool { return h.Whole() && t.across(&f.place, h.Route) > 0 })
	// Later inquiries keep off a switch's black hole, so only a link can have their second opinion.
	reproduced := func(o *outage) bool { return o.finding == f && o.Reproduced }
	switch {
	case f.lostUntil.Sub(v.From) <= freshSpan:
		return "no later volley met it"
	case f.form != oneSwitch && !slices.ContainsFunc(t.measured.outages, reproduced):
		return "no later inquiry has found the same place"
	case !enoughFresh(fresh):
		return "few fresh five-tuples"
	case !t.fewDieBeside(f, fresh):
		return "trains die elsewhere too"
	}
	return ""
}

// freshHits returns a finding's latest wanted hits of some time, in order. Each has a five-tuple that no earlier hit had.
func (f *finding) freshHits(v interval.Interval, wanted func(*pool.Hit) bool) (fresh []*pool.Hit) {
	seen := map[api.Tuple]int{}
	for _, h := range slices.Backward(f.latestHits()) {
		if h.At <= v.From || len(fresh) >= mostFresh && fresh[0].At.Sub(h.At) > 2*freshSpan {
			break
		}
		if h.At <= v.Until && routine(h) && wanted(h) {
			fresh, seen[h.Tuple] = append(fresh, h), 0
		}
	}
	if len(fresh) < leastFresh {
		return nil
	}
	slices.Reverse(fresh)
	for _, h := range f.latestHits() {
		if _, isFresh := seen[h.Tuple]; isFresh && h.At <= v.From {
			seen[h.Tuple]++
		}
	}
	return slices.DeleteFunc(fresh, func(h *pool.Hit) bool {
		seen[h.Tuple]++
		return seen[h.Tuple] > 1
	})
}

// otherCauses returns the links that may have harmed the fresh hits in place of their finding's: those of other findings,
// those whose other traffic was harmed too, and those that most of them crossed, unless their other traffic was spared.
// During that time the place had so many trains, and that share of its hits is beyond the baseline.
func (t *Tracker) otherCauses(f *finding, fresh []*pool.Hit, during interval.Interval, trains, share float64) place {
	const faint = 4 // a fault that harms so many times fewer trains accounts for none of these
	var causes place
	known := map[int]bool{}
	for _, g := range t.all {
		if g != f && g.kind == f.kind && t.stands(g) && g.total.during.Widen(contestWithin).Meets(during) {
			if known[g.number] = true; faint*g.perTrain > f.perTrain {
				causes.links = append(causes.links, g.links...)
			}
		}
	}
	with, without := t.hitsByLink(fresh), t.hitsByLink(filter(f.pool.During(during), func(h *pool.Hit) bool {
		return !known[h.Owner] && routine(h) && showsWay(h) && t.across(&f.place, h.Taken()) == 0
	}))
	n := float64(len(fresh))
	for l, shared := range with {
		if f.has(l) && f.form != oneSwitch {
			continue
		}
		beside := max(t.Meter.PresumedTrains(route.LinkSite(l), during)-trains*shared/n, 0)
		lossy := harmOdds(without[l], max(f.pool.PerTrain()*beside, 0.5), share*n*beside/max(trains, 1))
		if lossy > lossyFrom || shared >= mostOf*n && lossy > -cleanFrom {
			causes.links = append(causes.links, l)
		}
	}
	causes.add()
	return causes
}

// fewDieBeside reports whether the trains that were lost whole at the time of some fresh ones keep to a finding's place,
// but for those that other inquiries account for.
func (t *Tracker) fewDieBeside(f *finding, fresh []*pool.Hit) bool {
	const few = 0.25
	var across, beside float64
	for _, h := range f.pool.During(interval.Of(fresh[0].At, fresh[len(fresh)-1].At)) {
		g := t.byNumber[h.Owner]
		switch {
		case !h.Whole() || !h.Mapped() || g != f && g != nil && g.lostUntil != 0:
		case t.across(&f.place, h.Route) > 0:
			across++
		default:
			beside++
		}
	}
	return beside <= few*across
}

// across returns the chance that a route crosses a place that is pinned.
func (t *Tracker) across(p *place, r route.Route) float32 {
	if p.form == shortlist {
		return t.acrossBundle(p, func(s route.Site) float32 { return t.Fabric.Crosses(s, r) })
	}
	var most float32
	for _, s := range p.sites { // a black hole has one for each group of its victims
		most = max(most, t.Fabric.Crosses(s, r))
	}
	return most
}

// trainsAcross returns how many trains crossed a place that is pinned.
func (t *Tracker) trainsAcross(p *place, v interval.Interval) float64 {
	if p.form == shortlist {
		return float64(t.acrossBundle(p, func(s route.Site) float32 { return float32(t.Meter.PresumedTrains(s, v)) }))
	}
	return t.Meter.PresumedTrains(p.sites[0], v)
}

// acrossBundle adds up some measure over the first of a list's links, and those of the list that run parallel to it.
func (t *Tracker) acrossBundle(p *place, measure func(route.Site) float32) (sum float32) {
	for _, l := range t.Fabric.Parallel(p.links[0]) {
		if p.has(l) {
			sum += measure(route.LinkSite(l))
		}
	}
	return sum
}

// hitsByLink returns how many of some hits crossed each link.
func (t *Tracker) hitsByLink(hits []*pool.Hit) map[topology.LinkID]float64 {
	crossed := map[topology.LinkID]float64{}
	for _, h := range hits {
		t.Fabric.Each(h.Taken(), func(l topology.LinkID, p float32) { crossed[l] += float64(p) })
	}
	return crossed
}

// harmOdds returns the log of the odds that a count of hits is of so many extra ones beside the usual, and not of those alone.
func harmOdds(hits, usual, extra float64) float64 { return hits*math.Log1p(extra/usual) - extra }

func enoughFresh(hits []*pool.Hit) bool {
	return len(hits) >= leastFresh && hits[len(hits)-1].At.Sub(hits[0].At) > freshSpan
}

// routine reports whether a hit is final harm to trains that the rotation drew.
func routine(h *pool.Hit) bool { return h.Mapped() && !h.Pending() && !h.Retest }

// showsWay reports whether a trace has narrowed a hit's way, or there is only one.
func showsWay(h *pool.Hit) bool {
	return !h.Mixed && (h.Taken().Traced() || h.Route.Way.Switches <= 1)
}
