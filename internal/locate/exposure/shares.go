package exposure

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// shareDelay is how long a survey waits before it counts against the links that it did not take.
	// A dead link looks unused too, and its losses have to be reported first.
	shareDelay = 6 * time.Second
	// shareMemory is the time in which surveys fade by 1/e.
	shareMemory = 2 * time.Minute
	// A link is unused once unusedAfter surveys that should have crossed it have not.
	unusedAfter = 14
)

// shares is each link's part of its ECMP group, from the traces of trains that were drawn at random.
type shares struct {
	lastFall   api.Instant // of any link
	lastReturn api.Instant // likewise
	since      api.Instant // see handedOver; 0 before the first step
	links      []share
	waiting    []survey
	moves      []move // that are yet to be weighed
	weighed    api.Instant
	version    int
	changes    [][]interval.Interval // by device
	hushes     []hush                // likewise
	replies    []replies             // likewise
	choices    choices
}

type share struct {
	estimator
	usage
	missed    float64 // expected since the last crossing
	held      api.Instant
	crossings []crossing  // the latest, in order of time
	down      api.Instant // see Meter.Down
	last      api.Instant
	singled   api.Instant // like last, of the traces that cannot have taken a parallel cable
	returned  api.Instant // the last sign that it came back: see reopen
	woken     api.Instant // when its reverse was last crossed after both had been idle
	fell      api.Instant // when its share of its group last fell
}

type survey struct {
	way, prior *route.Way
	at         api.Instant // its arrival
}

func newShares(f *route.Fabric) shares {
	return shares{
		links: make([]share, len(f.Links)), changes: make([][]interval.Interval, len(f.Devices)),
		hushes: make([]hush, len(f.Devices)), choices: choices{byDevice: make([]choice, len(f.Devices))},
		replies: make([]replies, len(f.Devices)),
	}
}

// Survey takes in the trace of a train that was drawn at random.
func (m *Meter) Survey(t route.Trace, now api.Instant) {
	m.ends[t.Src].surveys.count++
	m.countTraces(t.Way, -1) // Cross has counted it
	m.noteIgnored(t, now)
	m.waiting = append(m.waiting, survey{t.Way, t.Prior, now})
}

// Hold keeps the weight of a link that loses trains. Traces that die on it do not mean that it is unused.
func (m *Meter) Hold(l topology.LinkID, until api.Instant) {
	m.links[l].held = max(m.links[l].held, until)
}

// Weigh brings the fabric's weights up to date. Call it about once a second.
func (m *Meter) Weigh(now api.Instant) {
	fade := math.Exp(-now.Sub(m.weighed).Seconds() / shareMemory.Seconds())
	m.weighed = now
	m.weighSurveyors()
	m.weighReplies(now)
	m.weighMoves(now)
	var odds drawOdds
	for len(m.waiting) > 0 && now.Sub(m.waiting[0].at) >= shareDelay {
		s := m.waiting[0]
		m.waiting = m.waiting[1:]
		m.eachDraw(s, func(l topology.LinkID, d draw) {
			if !d.skewed {
				m.links[l].add(odds.of(d))
			}
			if d.perhaps > d.surely {
				m.excuse(s.way, l, d.perhaps)
			}
		})
		for _, c := range s.prior.Links {
			switch link := &m.links[c.Link]; {
			case link.last >= s.at.Add(-time.Second) && link.optional:
			case s.way.P(c.Link) == 0:
				if link.optional = true; link.last < s.at.Add(-time.Second) && link.held <= s.at {
					link.missed += float64(c.P)
				}
			}
		}
	}
	threshold := math.Log(float64(len(m.links))) + changeMargin
	// In a small group one link's step down is the others' step up. The first is taken for the cause.
	for _, up := range [...]bool{false, true} {
		for id := range topology.LinkID(len(m.links)) {
			s, was := &m.links[id], m.fabric.Weight(id)
			is := was
			switch {
			case was == 0:
			case s.missed >= unusedAfter:
				is = 0
			case up && was == 1 && s.tests[len(factors)-2].odds+s.tests[len(factors)-1].odds > threshold && m.siblingsMissed(id): // they may be unused, and would no longer be missed
			case s.stepped(up, threshold), up && was != 1:
				is = float32(s.weight(float64(was)))
			}
			if up {
				s.fade(fade)
			}
			if is != was && m.undone(id, is/was) {
				s.estimator, s.missed = estimator{}, 0
				m.reweighed(id, now)
			} else if is != was {
				m.setWeight(id, is)
			}
		}
	}
}

// Avoided reports whether routes have left a link: since it was last crossed, too many surveys have taken other ways for that to be chance.
func (m *Meter) Avoided(l topology.LinkID) bool {
	const expected = 10
	missed := m.links[l].missed
	for _, s := range m.waiting {
		if m.links[l].last < s.at && s.way.P(l) == 0 {
			missed += float64(s.prior.P(l))
		}
	}
	return missed >= expected || m.fabric.Weight(l) == 0
}

// undone reports whether the surveys that still wait speak against changing a link's weight by a factor.
// Routes have then moved back already, as they do after a cable was down for a moment.
func (m *Meter) undone(l topology.LinkID, factor float32) bool {
	odds := 0.0 // against it, from the best time on
	for _, s := range m.waiting {
		if s.prior.P(l) == 0 {
			continue
		}
		m.eachDraw(s, func(k topology.LinkID, d draw) {
			if k == l {
				d.surely, d.perhaps = d.perhaps, d.surely // the doubt now goes to the change
				odds = max(odds-d.odds(max(float64(factor), route.LeastWeight)), 0)
			}
		})
	}
	return odds > undoneOdds
}

// eachDraw visits a survey's choice at each switch that it certainly passed.
func (m *Meter) eachDraw(s survey, visit func(topology.LinkID, draw)) {
	f := m.fabric
	for links := s.way.Links; len(links) > 0; {
		from, n, passed, likeliest := f.Links[links[0].Link].From, 0, float32(0), float32(0)
		for ; n < len(links) && f.Links[links[n].Link].From == from; n++ { // ids run by device
			passed, likeliest = passed+links[n].P, max(likeliest, links[n].P)
		}
		to := f.Links[links[0].Link].To
		answered := likeliest >= route.Certain || !slices.ContainsFunc(links[:n], func(c route.Crossing) bool { return f.Links[c.Link].To != to })
		if links = links[n:]; passed < route.Certain {
			continue
		}
		next, total := f.Next(from, s.way.To), 0.0
		if len(next) < 2 || slices.ContainsFunc(next, func(l topology.LinkID) bool { return m.links[l].held > s.at }) {
			continue
		}
		weight := func(l topology.LinkID) float64 { return float64(max(f.Weight(l), route.LeastWeight)) }
		for _, l := range next {
			total += weight(l)
		}
		skewed := m.skewed(s, from, next)
		for _, l := range next {
			p := float64(s.way.P(l))
			d := draw{surely: p, perhaps: p, own: weight(l), others: total - weight(l), skewed: skewed}
			if !answered {
				if d.surely, d.perhaps = 0, p/float64(likeliest); p > 0 && m.reachedOtherwise(l) {
					d.perhaps = 0
				}
			}
			visit(l, d)
		}
	}
}

// reachedOtherwise reports whether many traces have got to a link's far switch, over each of several other links, since one last crossed it.
// That switch is then not the silent one: had the link been in use, some would have shown it too.
func (m *Meter) reachedOtherwise(l topology.LinkID) bool {
	const many, several = 5, 2
	since, busy := interval.Of(m.links[l].last, m.weighed), 0
	for _, in := range m.fabric.Devices[m.fabric.Links[l].To].In {
		if in != l && m.Crossed(route.LinkSite(in), since) >= many {
			if busy++; busy == several {
				return true
			}
		}
	}
	return false
}

// siblingsMissed reports whether surveys have lately avoided every other link of a link's group.
func (m *Meter) siblingsMissed(l topology.LinkID) bool {
	const some = 3
	siblings := m.fabric.Siblings(route.LinkSite(l))
	return len(siblings) > 0 && !slices.ContainsFunc(siblings, func(s route.Site) bool { return m.links[s.Link].missed < some })
}

// excuse takes back misses of a link whose switch may be the one that did not answer, and of the links onward from there.
func (m *Meter) excuse(w *route.Way, l topology.LinkID, chance float64) {
	const margin = 1.5 // so that a switch that never answers stays in use
	for _, onward := range append([]topology.LinkID{l}, m.fabric.Next(m.fabric.Links[l].To, w.To)...) {
		if p := w.P(onward); p > 0 {
			m.links[onward].missed = max(0, m.links[onward].missed-margin*chance*float64(min(p/w.P(l), 1)))
		}
	}
}

func (m *Meter) setWeight(l topology.LinkID, weight float32) {
	f := m.fabric
	for _, sibling := range f.Trunks(f.Links[l].From) {
		m.links[sibling].forget(weight < f.Weight(l))
	}
	if weight < f.Weight(l) {
		m.hushes[f.Links[l].To].left = true
	}
	m.noteFalls(l, weight)
	m.reweighed(l, m.weighed)
	f.SetWeight(l, weight)
	m.Rerouted()
}

// noteFalls marks the links whose share of their group is about to fall: l's if its weight does, or else its siblings'.
func (m *Meter) noteFalls(l topology.LinkID, weight float32) {
	const kept = 0.8
	f := m.fabric
	group := slices.DeleteFunc(slices.Clone(f.Trunks(f.Links[l].From)), func(sibling topology.LinkID) bool {
		return f.Devices[f.Links[sibling].To].Tier != f.Devices[f.Links[l].To].Tier
	})
	var sum float32
	for _, member := range group {
		sum += f.Weight(member)
	}
	for _, member := range group {
		if member == l && weight < kept*f.Weight(l) || member != l && sum < kept*(sum+weight-f.Weight(l)) {
			m.links[member].fell, m.lastFall = m.weighed, m.weighed
		}
	}
}

// Undercounts reports whether the trains that took a route at t are no longer in the loads.
// Those go by the present weights, and the share of one of its links has fallen since.
func (m *Meter) Undercounts(r route.Route, t api.Instant) bool {
	return t < m.lastFall && slices.ContainsFunc(r.Way.Links, func(c route.Crossing) bool { return c.P > 0.5 && t < m.links[c.Link].fell })
}

// Rerouted says that the fabric's routes have changed.
func (m *Meter) Rerouted() {
	m.version++
	m.outdate(0)
}
