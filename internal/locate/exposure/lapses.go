package exposure

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// Loads take a link to be in use until many surveys have missed it, which is right for weighing but vouches for nothing.
// A link that routes can avoid is known to be in use only from one trace across it to the next, and only if nothing between them speaks against that.

const (
	// leastLapse is the shortest time between two traces across a link that a moved five-tuple makes a lapse.
	leastLapse = 3 * time.Second
	// lapsesLast is how long a time without traces is kept, in case a five-tuple is then seen to have moved.
	lapsesLast, mostLulls = time.Minute, 8
	// handedOver is how long before its first step a leader answers for the links: its predecessor had yet to record that time.
	handedOver = 15 * time.Second
	// tracesLag is how long a trace may take to get to the leader.
	tracesLag = 2 * time.Second
	// lapseOdds is the log of the odds against chance from which surveys that do not show a cable make a lapse.
	// A question about 5 minutes then meets one by chance about once in 100.
	lapseOdds = 15
	// missedOdds is the same for seam.Use.Missed.
	missedOdds = 7
)

// A lull is a time in which no trace crossed a link.
type lull struct {
	interval.Interval
	avoided, unshown, hushed bool
}

func (v lull) lapse(l topology.LinkID, open bool) seam.Lapse {
	return seam.Lapse{Link: l, Interval: v.Interval, Unshown: !v.avoided, Hushed: v.hushed, Open: open}
}

// usage is what the traces say of when a link was in use.
type usage struct {
	lulls    []lull      // that have ended
	gaps     []gap       // likewise, of its cable
	absent   api.Instant // when it was last seen to be avoided
	optional bool        // routes can avoid it: it has siblings, or a survey has taken another way
	hushed   bool        // at the last survey that could have taken it, a switch at one end may have stopped answering
	shown    api.Instant // the last trace across it
	inferred api.Instant // as in seam.Use
	unsure   float32     // how many surveys since then may have taken it, by their answers
	against  float32     // the log of the odds against so many having missed its cable, both ways, since the last trace across that
	oneWay   float32     // the same for the link alone, since it was shown
	alone    float32     // the same for a leg, in its own direction
}

// lull returns the time since a link was last shown. The first is from the earliest time that this leader knows of.
func (m *Meter) lull(l topology.LinkID, until api.Instant) lull {
	s := &m.links[l]
	from := cmp.Or(s.shown, m.since, until)
	unshown := s.optional && max(s.unsure, s.oneWay) >= lapseOdds
	return lull{interval.Of(from, until), m.fabric.Weight(l) == 0 || s.absent > from, unshown, s.hushed}
}

// show ends the lull that a trace across a link comes after, or shortens the one that it falls in.
func (m *Meter) show(l topology.LinkID, at api.Instant) {
	s, back := &m.links[l], &m.links[m.fabric.Links[l].Reverse]
	m.endGap(l, at)
	if ended := m.lull(l, at); ended.Length() > leastLapse {
		s.lulls = append(s.lulls[max(0, len(s.lulls)+1-mostLulls):], ended)
	} else if n := len(s.lulls) - 1; n >= 0 && s.lulls[n].Holds(at) && s.lulls[n].Until.Sub(at) < tracesLag {
		s.lulls[n].Until = at
	}
	if at > max(s.shown, back.shown) {
		s.against, back.against = 0, 0
	}
	if at > s.shown {
		s.shown, s.unsure, s.oneWay = at, 0, 0
	}
}

// Passed takes in what a survey of the given time says of each link that it could have taken. It comes after Cross.
func (m *Meter) Passed(r route.Route, at api.Instant) {
	m.passedLegs(r, at)
	silent, hushed := m.passedSwitches(r)
	var chance, odds float32 // most links have the same as the one before
	for _, c := range r.Prior.Links {
		if c.P != chance {
			chance, odds = c.P, missOdds(c.P)
		}
		s, back := &m.links[c.Link], &m.links[m.fabric.Links[c.Link].Reverse]
		p := r.Way.P(c.Link)
		if p == 0 && at > s.shown {
			s.oneWay += odds
		}
		switch {
		case at <= s.shown:
		case p > 0 && r.Traced() && m.singlesOut(c.Link, m.fabric.BundleP(r.Prior, c.Link), m.fabric.BundleP(r.Way, c.Link)),
			p > 0 && hushed && m.joins(c.Link, silent, r):
			m.show(c.Link, at)
		case p > 0:
			s.unsure += p
		case at > back.shown:
			s.against += odds
			if back.against = s.against; s.against >= lapseOdds {
				s.avoidedAt(at)
				back.avoidedAt(at)
			}
		}
		from, to := m.fabric.Joins(c.Link)
		if p > 0 && p < route.Certain && r.Traced() &&
			(!m.fabric.Answered(from) || !m.fabric.Answered(to) || m.fabric.BundleP(r.Way, c.Link) >= route.Certain) {
			s.inferred = max(s.inferred, at)
		}
		s.hushed = m.hushes[from].mayHaveStopped() || m.hushes[to].mayHaveStopped()
	}
}

// missOdds returns the log of the odds against a survey missing a link that it takes with chance p.
func missOdds(p float32) float32 { return float32(-math.Log1p(-float64(min(p, route.Certain)))) }

// singlesOut reports whether a trace shows a link, given its chances without and with that.
// At the only switch of a group that never answers, silence does.
func (m *Meter) singlesOut(l topology.LinkID, prior, traced float32) bool {
	const most, likelier = 0.55, 1.1
	link := &m.fabric.Links[l]
	return traced >= route.Certain || traced > max(most, likelier*prior) && (m.fabric.Mute(link.From) || m.fabric.Mute(link.To))
}

// avoidedAt takes in that a link was seen to be avoided at the given time.
func (s *share) avoidedAt(at api.Instant) {
	s.absent = max(s.absent, at)
	for i := range s.lulls {
		s.lulls[i].avoided = s.lulls[i].avoided || s.lulls[i].Holds(at)
	}
}

// Moved takes in two traces of a five-tuple that took different ways, at the two ends of v.
func (m *Meter) Moved(earlier, later route.Route, v interval.Interval) {
	note := func(with, without *route.Way, at api.Instant) {
		for _, c := range with.Links {
			if c.P >= route.Certain && without.P(c.Link) == 0 {
				m.links[c.Link].avoidedAt(at)
				m.links[m.fabric.Links[c.Link].Reverse].avoidedAt(at) // a cable is drained both ways
			}
		}
	}
	for _, c := range earlier.Way.Links {
		if d := m.fabric.Links[c.Link].To; m.fabric.Through(d, earlier) >= route.Certain && m.fabric.Through(d, later) == 0 {
			m.hushes[d].left, m.hushes[d].moved = true, true
		}
	}
	if len(m.moves) < mostMoves {
		m.moves = append(m.moves, move{v, later.Prior})
	}
	note(earlier.Way, later.Way, v.Until)
	note(later.Way, earlier.Way, v.From)
}

// Lapses returns those of the last minute in which routes were seen to avoid a link. One that goes on ends now.
func (m *Meter) Lapses(now api.Instant) []seam.Lapse {
	return slices.DeleteFunc(m.Unwatched(now), func(l seam.Lapse) bool { return l.Unshown })
}

// Unwatched is Lapses, with those that are Unshown.
func (m *Meter) Unwatched(now api.Instant) (lapses []seam.Lapse) {
	for l := range topology.LinkID(len(m.links)) {
		for _, ended := range m.links[l].lulls {
			if (ended.avoided || ended.unshown) && ended.Length() > leastLapse && now.Sub(ended.Until) < lapsesLast {
				lapses = append(lapses, ended.lapse(l, false))
			}
		}
		lapses = append(lapses, m.doubted(l, now)...)
		if open := m.lull(l, now); (open.avoided || open.unshown) && open.Length() > leastLapse+tracesLag {
			lapses = append(lapses, open.lapse(l, true))
		}
	}
	return lapses
}

// Uses returns that of each link. rates are the ProbeRates.
func (m *Meter) Uses(rates []float64, now api.Instant) []seam.Use {
	const started = 10 // times the traffic of before
	f, uses := m.fabric, make([]seam.Use, len(m.links))
	busy := func(links []topology.LinkID) bool {
		return slices.ContainsFunc(links, func(l topology.LinkID) bool { return rates[l] > 0 })
	}
	var before, present *Load
	if rates != nil {
		before, present = m.PresumedDuring(m.ratesSpan(now)), m.PresumedAt(now)
	}
	for l := range topology.LinkID(len(uses)) {
		s, link := &m.links[l], &f.Links[l]
		uses[l] = seam.Use{Shown: math.MaxInt64, Bypassed: f.Weight(l) == 0 || m.LegUnused(l)}
		uses[l].Missed, uses[l].Inferred = max(s.against, s.oneWay) >= missedOdds, s.inferred
		if s.optional {
			uses[l].Shown = cmp.Or(s.shown, m.since)
		}
		if rates != nil && !uses[l].Bypassed {
			uses[l].Awaited = present.Link(l) > started*before.Link(l)
			uses[l].Bypassed = !uses[l].Awaited && rates[l] == 0 && busy(f.Devices[link.From].Out) && busy(f.Devices[link.To].In)
		}
	}
	return uses
}
