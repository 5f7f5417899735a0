package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// A total loss that has been measured overrules the search. It takes the whole trains that it accounts for,
// and a verdict that rested on those comes to nothing.

const (
	// awaitInquiry is the longest that a verdict on whole trains waits for an inquiry.
	awaitInquiry = 3 * time.Second
	// An outage may have begun up to lookBack before it was first measured, or before its earliest hit.
	lookBack = api.UnansweredAtLast + reportLag
	// Its hits from the time that it was measured are awaited for awaitHits.
	awaitHits = 10 * time.Second
	// Its last hit may seem to outlast it by so much.
	outlast = 500 * time.Millisecond
)

// measured is what a Tracker knows of inquiries.
type measured struct {
	outages []*outage
	asking  bool // an inquiry is under way
}

type outage struct {
	*hole.Outage
	confirmed bool
	from      api.Instant // its first hit, or 0 until one has come from the time that it was measured
	first     api.Instant // when it was first measured
	sure      api.Instant // the first that no other outage could well have caused, or 0
	narrowed  api.Instant
	finding   *finding
	wayBack   bool // see asWayBack
}

// Measured takes the outages that inquiries have found, and whether one is under way.
func (t *Tracker) Measured(losses *pool.Pool, outages []*hole.Outage, asking bool, now api.Instant) {
	m := &t.measured
	m.asking, m.outages = asking, slices.DeleteFunc(m.outages, func(o *outage) bool { return !slices.Contains(outages, o.Outage) })
	for _, found := range outages {
		i := slices.IndexFunc(m.outages, func(o *outage) bool { return o.Outage == found })
		if i < 0 {
			i, m.outages = len(m.outages), append(m.outages, &outage{Outage: found, first: found.On.From})
		}
		o := m.outages[i]
		if o.Confirmed && !o.confirmed {
			o.confirmed = true
			losses.Touch(o.span())
		}
		if now.Sub(o.narrowed) >= vetEvery && now.Sub(o.Last) < narrowFor {
			if o.narrowed = now; o.Narrow(t.Surveys, cmp.Or(o.from, o.first)) {
				losses.Touch(interval.Of(max(o.span().From, o.Last.Add(-lookBack)), o.Last))
			}
		}
	}
}

// span returns the time that its hits may be from.
func (o *outage) span() interval.Interval {
	if o.from == 0 {
		return interval.Of(o.first.Add(-lookBack), o.On.Until)
	}
	return interval.Of(o.from, o.On.Until)
}

// goBack finds the outage's first hit. It takes all that comes its way, so it goes back only as far as its hits follow each other closely,
// and not past alive.
func (o *outage) goBack(losses *pool.Pool, others func(*pool.Hit) bool, alive, now api.Instant) {
	const leastLull, mostLull, paces = 300 * time.Millisecond, time.Second, 8
	if now.Sub(o.first) > pool.Horizon/2 {
		return
	}
	hits := filter(losses.During(interval.Of(cmp.Or(o.from, o.first).Add(-lookBack), min(o.On.Until, o.first.Add(awaitHits)))), func(h *pool.Hit) bool {
		return o.accounts(h) > 0 && (h.At >= o.first || h.At >= alive && !others(h))
	})
	// Unanswered visits are reported late and seldom. One that led to the outage needs no others after it.
	anchors := filter(hits, func(h *pool.Hit) bool { return h.During().Until >= o.first || h.Unanswered && o.Led(h.Route) })
	if len(anchors) == 0 {
		if now.Sub(o.first) > awaitHits {
			o.from = o.first
		}
		return
	}
	slices.SortStableFunc(hits, func(a, b *pool.Hit) int { return cmp.Compare(b.During().Until, a.During().Until) })
	lull := min(max(leastLull, paces*hits[0].During().Until.Sub(hits[len(hits)-1].At)/time.Duration(len(hits))), mostLull)
	o.from = min(o.first, anchors[0].At)
	for _, h := range hits {
		if o.from.Sub(h.During().Until) <= lull {
			o.from = min(o.from, h.At)
		}
	}
}

// lastAlive returns the last time before an outage was measured at which traces got across its place, or 0.
// It takes two, since the time of one is rough.
func (t *Tracker) lastAlive(o *outage) api.Instant {
	const several = 2
	if o.Grain != deduce.All || len(o.Rivals) > 0 {
		return 0
	}
	for from := o.first; o.first.Sub(from) < pool.Horizon/2; from = from.Add(-interval.Grain) {
		if t.Meter.Crossed(o.Site, interval.Of(from, o.first)) >= several {
			return from.Add(-settling)
		}
	}
	return 0
}

// takes is as Takes, for a route that may have moved since it was traced.
func (o *outage) takes(r route.Route) float64 {
	const stale = 0.2
	return (1-stale)*o.Takes(r) + stale*o.Takes(r.Untraced())
}

// accounts returns how likely an outage was to take a hit's train, if it was on.
func (o *outage) accounts(h *pool.Hit) float64 {
	switch {
	case !h.Whole() || !h.Mapped():
		return 0
	case h.Unanswered:
		return o.Takes(h.Route.Untraced())
	}
	return o.takes(h.Taken())
}

func (o *outage) chance(h *pool.Hit) float64 {
	// Merged trains that went on being lost after the outage had ended are another fault's, whenever they began.
	if !o.span().Meets(h.During()) || o.Over() && h.During().Until.Sub(o.On.Until) > outlast {
		return 0
	}
	return o.accounts(h)
}

// Discount tells the search of the black holes that pick pairs of hosts, as a part of the baseline.
// It has no site for those, and would take them for many other faults.
func (t *Tracker) Discount(e *infer.Evidence) {
	for _, o := range t.measured.outages {
		if !e.Loss || o.Grain != deduce.Pair {
			continue
		}
		for i := range e.Hits {
			if h := &e.Hits[i]; h.Class == infer.Whole && o.span().Holds(h.At) {
				h.Baseline = min(h.Baseline+float32(o.takes(h.Route)), 1)
			}
		}
	}
}

// overrule gives the outages their hits, and takes those from the verdicts. owns has each verdict's hits.
// A verdict keeps those that it explains far better, if they are most of its own.
func (t *Tracker) overrule(p *pool.Pool, hits []*pool.Hit, verdicts []infer.Verdict, owns [][]*pool.Hit, now api.Instant) {
	if p.Kind != api.Loss {
		return
	}
	for _, o := range t.measured.outages {
		o.goBack(p, func(h *pool.Hit) bool {
			g := t.byNumber[h.Owner]
			return g != nil && g != o.finding && t.stands(g) && !slices.ContainsFunc(g.sites, o.at) && !t.ofOutage(g)
		}, t.lastAlive(o), now)
	}
	kept, contested := map[*pool.Hit]*infer.Verdict{}, map[*pool.Hit]bool{}
	for i := range verdicts {
		v := &verdicts[i]
		// A former leader's measurements are gone, but for the place that they gave.
		if g, shared := t.formerOwner(owns[i]); g != nil && g.through != 0 && g.form == oneSwitch && t.stands(g) && g.total.hole() && v.Hole() && 2*shared > len(owns[i]) && !t.ofOutage(g) {
			t.take(g, filter(owns[i], func(h *pool.Hit) bool { return h.Owner == 0 && h.Whole() && t.crosses(&g.place, h.Taken()) > 0 }), nil)
			owns[i] = nil
		}
		rest := filter(owns[i], func(h *pool.Hit) bool {
			return !slices.ContainsFunc(t.measured.outages, func(o *outage) bool { return o.chance(h) > 0 && (o.at(v.Site) || alike*o.chance(h) >= t.chance(v, h)) })
		})
		if trial := t.trialOf(v); v.Hole() && !v.Long && t.measured.asking && len(rest) > 0 && (trial == nil || now.Sub(trial.first) < awaitInquiry) {
			p.Touch(v.Hull())
			rest = nil
		}
		if 2*len(rest) < len(owns[i]) || t.sumsOutages(v, rest) {
			owns[i], rest = nil, nil
		}
		if len(rest) < len(owns[i]) {
			for _, h := range owns[i] {
				contested[h] = true
			}
		}
		if owns[i] = rest; len(t.measured.outages) > 0 {
			for _, h := range rest {
				kept[h] = v
			}
		}
	}
	if len(t.measured.outages) == 0 {
		return
	}
	for k, own := range t.share(filter(hits, func(h *pool.Hit) bool { return h.Whole() && kept[h] == nil })) {
		for _, h := range own {
			h.Contested = h.Contested || contested[h]
		}
		if o := t.measured.outages[k]; len(own) > 0 && o.confirmed && o.from != 0 {
			t.uphold(p, o, own, now)
		} else if len(own) > 0 {
			p.Touch(interval.Of(own[0].At, own[len(own)-1].At))
		}
	}
	for _, h := range hits { // or the outage's finding, which stands, would keep them from the verdict's
		if v := kept[h]; v != nil && slices.ContainsFunc(t.measured.outages, func(o *outage) bool {
			return o.finding != nil && o.finding.number == h.Owner && !o.finding.beganWith(v)
		}) {
			t.Changed(h)
			h.Owner = 0
		}
	}
}

// sumsOutages reports whether a verdict that has no sure place is only several placed outages taken together:
// nearly all of its hits are theirs already, and two have a good part each. A wide site fits their untraced hits
// better than any one of them does.
func (t *Tracker) sumsOutages(v *infer.Verdict, hits []*pool.Hit) bool {
	const goodPart, nearlyAll = 0.25, 0.9
	if len(v.Rivals) == 0 && !v.Misfit || len(hits) == 0 {
		return false
	}
	var parts []*finding
	held := 0.0
	for _, o := range t.measured.outages {
		f := o.finding
		if f == nil || !t.pinned(&f.place) || slices.Contains(parts, f) {
			continue
		}
		share := float64(count(hits, func(h *pool.Hit) bool { return h.Owner == f.number })) / float64(len(hits))
		if share >= goodPart {
			parts, held = append(parts, f), held+share
		}
	}
	return len(parts) > 1 && held >= nearlyAll
}

// at reports whether a site is the outage's, with any scope.
func (o *outage) at(s route.Site) bool {
	s.Scope = route.Scope{}
	return s == o.Site || slices.Contains(o.Rivals, s)
}

// share returns the hits of each outage. One that several may have caused goes to one that is known to have begun.
func (t *Tracker) share(hits []*pool.Hit) [][]*pool.Hit {
	outages := t.measured.outages
	claims := make([][]claim, len(hits))
	for i, h := range slices.Backward(hits) {
		for k, o := range outages {
			if chance := o.chance(h); chance > 0 {
				claims[i] = append(claims[i], claim{verdict: k, chance: chance})
			}
		}
		if best := closest(claims[i], surely); len(best) == 1 {
			o := outages[best[0].verdict]
			o.sure = max(min(cmp.Or(o.sure, h.At), h.At), o.from)
		}
	}
	own := make([][]*pool.Hit, len(outages))
	for i, h := range hits {
		if begun := slices.DeleteFunc(slices.Clone(claims[i]), func(c claim) bool { return outages[c.verdict].sure > h.At }); len(begun) > 0 {
			claims[i] = begun
		}
		if len(claims[i]) > 0 {
			k := draw(closest(claims[i], alike), h)
			own[k], h.Contested = append(own[k], h), len(closest(claims[i], surely)) > 1
		}
	}
	return own
}
