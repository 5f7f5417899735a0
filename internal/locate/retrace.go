package locate

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// A train that was lost whole can be traced only once the loss is over, and that may be because routes have moved.
// So a retrace's choice of a switch is believed only if lost five-tuples keep to that switch, and controls show every other choice open.
// It takes both: a router may give all of a withdrawn next hop's traffic to one neighbour, and one that comes back may move everything.
// That is tried for one choice after the other, from the sender on, since routes may have moved at a later one only.

const (
	// retraceOdds is the log of the odds against chance from which five-tuples keep to a switch.
	retraceOdds = 5
	// Losses that are over spellGap apart may have different causes.
	spellGap = 300 * time.Millisecond
	// mostRetraces are kept, and mostCompared looked at in one weighing.
	mostRetraces, mostCompared = 50_000, 512
	mostControls               = 8 // of one retrace
)

// A retrace is the path of a five-tuple, some time after it lost a train.
type retrace struct {
	infer.Retrace
	path       api.Path
	choices    []route.Choice   // nil until they are needed
	believed   int              // of those
	ofControls [][]route.Choice // likewise, for each control
}

// retraced takes in the lost five-tuple that a survey is the control for, if any.
func (l *Locator) retraced(s *api.Survey, control route.Route) {
	if s.Lost == nil || s.Lost.Tuple.Src != s.Tuple.Src || s.Lost.Tuple.Dst != s.Tuple.Dst || len(l.retraces) >= mostRetraces {
		return
	}
	r := &retrace{path: api.Path{At: min(s.Path.At, l.now), Asked: s.Lost.Asked, Hops: s.Lost.Hops, Ports: s.Lost.Ports}}
	t, ok := l.fabric.Trace(s.Lost.Tuple, &r.path)
	if !ok || t.Conflict != nil || !t.Traced() {
		return
	}
	if old := l.retraces[s.Lost.Tuple]; old != nil && r.path.At.Sub(old.path.At) < time.Second && slices.Equal(old.path.Hops, r.path.Hops) {
		old.Controls = append(old.Controls[:min(len(old.Controls), mostControls-1)], control)
		return
	}
	l.meter.Cross(t, r.path.At, false)
	if r.Route, r.Controls = t.Route, []route.Route{control}; l.retraces == nil {
		l.retraces = map[api.Tuple]*retrace{}
	}
	l.retraces[s.Lost.Tuple] = r
	for _, h := range l.recent.byTuple[keyOf(s.Lost.Tuple)] {
		l.pools[0].Touch(h.During())
	}
}

// A retracedHit is a train that was lost whole, with its retrace.
type retracedHit struct {
	*pool.Hit
	again *retrace
}

// believeRetraces gives hits their retraces, and as much of those paths as can be believed. The hits are whole trains, in order of time.
func (l *Locator) believeRetraces(wholes []*pool.Hit) {
	var hits []retracedHit
	seen := map[api.Tuple]bool{}
	for _, h := range wholes {
		if r := l.retraces[h.Tuple]; r != nil && !h.Unanswered && h.Count() == 1 && r.path.At >= h.At && !seen[h.Tuple] {
			h.Retrace, seen[h.Tuple], hits = &r.Retrace, true, append(hits, retracedHit{h, r})
		}
	}
	hits = pool.Spread(hits, mostCompared)
	for _, h := range hits {
		if h.again.choices == nil {
			h.again.choices = l.fabric.Choices(h.again.Route)
		}
		for _, c := range h.again.Controls[len(h.again.ofControls):] {
			h.again.ofControls = append(h.again.ofControls, l.fabric.Choices(c))
		}
	}
	for n := 0; len(hits) > 0; n++ {
		hits = slices.DeleteFunc(hits, func(h retracedHit) bool { return h.again.believed < n || len(h.again.choices) <= n })
		var switches []topology.DeviceID
		for _, h := range hits {
			switches = append(switches, h.again.choices[n].Switches...)
		}
		slices.Sort(switches)
		for _, d := range slices.Compact(switches) {
			if kept, _ := l.keepingTo(d, n, hits); len(kept) > 0 {
				kept, rest := l.keepingTo(d, n, l.whileOthersOpen(d, n, kept, hits))
				for _, h := range slices.Concat(kept, rest) {
					l.believe(h, n)
				}
			}
		}
	}
}

// whileOthersOpen returns the hits that were retraced once every switch that most of the kept ones could have chosen in place of d
// had been seen in use since their loss. One that is seen only later may have come back, and says nothing of the retraces before.
func (l *Locator) whileOthersOpen(d topology.DeviceID, n int, kept, all []retracedHit) []retracedHit {
	f, could := l.fabric, map[topology.DeviceID]int{}
	some := pool.Spread(kept, 16)
	for _, h := range some {
		c, others := &h.again.choices[n], map[topology.DeviceID]bool{}
		for _, x := range c.Before.Way.Links {
			others[f.Links[x.Link].To] = true
		}
		for other := range others {
			if f.Devices[other].Tier == f.Devices[d].Tier && f.Through(other, c.After) == 0 {
				could[other]++
			}
		}
	}
	hits := slices.Clone(all)
	for other, count := range could {
		if 2*count <= len(some) {
			continue
		}
		var open []api.Instant
		for _, h := range kept {
			if l.openTo(h, other) {
				open = append(open, h.again.path.At)
			}
		}
		// One that had come back would have taken some lost five-tuples again. So if it took none, two moments speak for all.
		if len(open) > 1 && slices.Max(open).Sub(slices.Min(open)) > spellGap &&
			!slices.ContainsFunc(all, func(h retracedHit) bool { return f.Through(other, h.again.Route) >= route.Certain }) {
			continue
		}
		hits = slices.DeleteFunc(hits, func(h retracedHit) bool {
			return !slices.ContainsFunc(open, interval.Of(h.At, h.again.path.At.Add(interval.Grain)).Holds)
		})
	}
	return hits
}

// openTo reports whether a switch was in use between a hit's racks when it was retraced: a control took it,
// or a survey had just got all the way through it.
func (l *Locator) openTo(h retracedHit, d topology.DeviceID) bool {
	f, at := l.fabric, h.again.path.At
	if slices.ContainsFunc(h.again.Controls, func(r route.Route) bool { return f.Through(d, r) >= route.Certain }) {
		return true
	}
	lately := interval.Of(min(max(h.At.Add(interval.Grain), at.Add(-spellGap)), at), at)
	return slices.ContainsFunc(f.Devices[d].In, func(in topology.LinkID) bool {
		return h.Route.Prior.P(in) > 0 && slices.ContainsFunc(l.surveys.During(in, lately), func(p *survey.Path) bool {
			hops, w := p.Trace.Hops, p.Route.Way
			return w.From == h.Route.Way.From && w.To == h.Route.Way.To && !p.Trace.Pieced && len(hops) > 0 && hops[len(hops)-1].IsValid()
		})
	})
}

// believe takes a hit's train to have made the first choices of its retrace, up to the nth, unless its own trace says otherwise or more.
func (l *Locator) believe(h retracedHit, n int) {
	r := h.again.choices[n].After
	if _, forks := l.fabric.Fork(h.Route, r); forks {
		return
	}
	h.again.believed = max(h.again.believed, n+1)
	if taken := h.Taken(); !taken.Traced() || len(r.Way.Links) < len(taken.Way.Links) {
		h.Later = &pool.Later{Path: h.again.path, Route: r}
		h.Later.Path.At = h.At
		l.pools[0].Touch(h.During())
	}
}

// keepingTo returns the hits whose nth choice took them to a switch, in the spells in which more of them did than chance allows.
// If that holds for only a part of the losses, it also returns the rest of those spells. Without them, all would seem to agree.
func (l *Locator) keepingTo(d topology.DeviceID, n int, hits []retracedHit) ([]retracedHit, []retracedHit) {
	const nearlyAll, half = 0.95, 0.5
	for _, part := range [...]float64{nearlyAll, half} { // of the losses that are the switch's
		var kept, rest, spell, others []retracedHit
		var odds, ofSpell, best, usual float64
		if part == half {
			usual = l.controlsTaking(d, n, hits) // an uneven hash looks like a part of the losses
		}
		end := func() {
			if ofSpell > 0 {
				kept, rest = append(kept, spell...), append(rest, others...)
			}
			odds = max(odds+max(ofSpell, -1), 0)
			best, spell, others, ofSpell = max(best, odds), nil, nil, 0
		}
		var last api.Instant
		for _, h := range hits {
			c := &h.again.choices[n]
			share, keeps := float64(l.fabric.Through(d, c.Before)), slices.Contains(c.Switches, d)
			if share == 0 || share >= route.Certain || !keeps && l.fabric.Through(d, c.After) > 0 {
				continue // this choice does not decide it
			}
			if h.At.Sub(last) > spellGap {
				end()
			}
			if last = h.At; keeps {
				ofSpell, spell = ofSpell+math.Log(1-part+part/max(share, usual)), append(spell, h)
			} else if ofSpell += math.Log(1 - part); part == half {
				others = append(others, h)
			}
		}
		if end(); best >= retraceOdds {
			return kept, rest
		}
	}
	return nil, nil
}

// controlsTaking returns the share of the hits' controls whose nth choice took them to a switch, of those that it might have.
func (l *Locator) controlsTaking(d topology.DeviceID, n int, hits []retracedHit) float64 {
	var took, could float64
	for _, h := range hits {
		for _, choices := range h.again.ofControls {
			if len(choices) <= n {
				continue
			}
			if share := l.fabric.Through(d, choices[n].Before); share > 0 && share < route.Certain {
				if could++; slices.Contains(choices[n].Switches, d) {
					took++
				}
			}
		}
	}
	return took / (could + 1) // a few say little
}
