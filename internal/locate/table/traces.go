package table

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// trace is where a five-tuple was seen to go at one moment. Traces that show the same share their path.
type trace struct {
	at   api.Instant
	path *row.Path // empty if it contradicts the topology
	raw  *api.Path
}

// question is a trace that was made while its five-tuple lost everything. It counts links from the sender:
// to the last switch that answered, and to the first beyond it that did not. Zero stands for none.
type question struct {
	at              api.Instant
	reached, silent int
}

// sameTrace is by how much one trace's time can differ when it is told twice.
const sameTrace = 15 * time.Millisecond

func (t *Table) takeMapTrace(e *entry, m *api.MapTrace) {
	e.told = &m.Path
	if m.Dead {
		e.addQuestion(&m.Path)
	} else if e.routed && e.Origin == api.OriginPlanned {
		t.fabric.Sampled(&m.Path)
	}
	t.takeTrace(e, &m.Path, m.Path.At, m.Dead)
	if m.Held != 0 {
		t.takeHeld(e, m.Held)
	}
}

func (t *Table) takeHeld(e *entry, at api.Instant) {
	if len(e.traces) == 0 || e.told == nil {
		return
	}
	// A path that is not exact is laid again, since more may have been learnt of how switches answer.
	if latest := *last(e.traces); latest.raw == e.told && exact(latest.path) {
		latest.at = min(at, t.now)
		t.addTrace(e, latest)
	} else {
		t.takeTrace(e, e.told, at, false)
	}
}

// takeTrace lays a trace over the topology. One made during a total loss counts only if it got through.
func (t *Table) takeTrace(e *entry, raw *api.Path, at api.Instant, dead bool) {
	if !e.routed || raw == nil {
		return
	}
	calm := !dead && !raw.Pieced
	laid, _ := t.fabric.Trace(e.Tuple, raw)
	if calm && t.fabric.LearnDetour(laid) {
		laid, _ = t.fabric.Trace(e.Tuple, raw)
	}
	path := &row.Path{}
	switch {
	case laid.Conflict == nil && !laid.Stranger.IsValid():
		t.fabric.Learn(laid, raw)
		path, e.hidden = t.pathOf(laid.Route), e.hidden || laid.Hidden > 0
	case !calm:
		return
	case t.hooks.Conflict != nil && at >= t.cabling.loaded:
		t.hooks.Conflict(laid, e.Tuple, &api.Path{At: at, Asked: raw.Asked, Hops: raw.Hops, Ports: raw.Ports})
	}
	if calm {
		t.stability.noteAnswers(&laid, raw)
	}
	if !dead || exact(path) || len(e.traces) == 0 {
		t.addTrace(e, trace{min(at, t.now), path, raw})
	}
}

func (t *Table) addTrace(e *entry, tr trace) {
	i := len(e.traces)
	for i > 0 && e.traces[i-1].at > tr.at {
		i--
	}
	for _, other := range e.traces[max(i-1, 0):min(i+1, len(e.traces))] {
		if !same(other.path, tr.path) {
			continue
		}
		if other.at.Sub(tr.at).Abs() < sameTrace {
			return
		}
		tr.path = other.path
	}
	if i > 0 && exact(tr.path) && exact(e.traces[i-1].path) {
		t.stability.noteRepeat(tr.path != e.traces[i-1].path)
	}
	e.traces = slices.Insert(e.traces, i, tr)
	t.markStale(e)
}

func (e *entry) addQuestion(raw *api.Path) {
	q := question{at: raw.At}
	for i, hop := range raw.Hops {
		if hop.IsValid() {
			q.reached = i + 1
		}
	}
	if beyond := raw.Asked >> q.reached; beyond != 0 {
		q.silent = q.reached + 1 + bits.TrailingZeros16(beyond)
	}
	if len(e.questions) == 0 || q.at.Sub(last(e.questions).at) >= sameTrace {
		e.questions = append(e.questions, q)
	}
}

// telling returns the traces that paths go by. A hop may be silent only for lack of replies, and a trace that straddles
// a route change can fit no path. So beside exact traces, others count only if several come in a row.
func (e *entry) telling() []trace {
	const several = 3
	inexact := func(tr trace) bool { return !exact(tr.path) }
	if !slices.ContainsFunc(e.traces, inexact) {
		return e.traces
	}
	var kept []trace
	for first, end := 0, 1; first < len(e.traces); first, end = end, end+1 {
		for end < len(e.traces) && inexact(e.traces[end]) == inexact(e.traces[first]) {
			end++
		}
		if !inexact(e.traces[first]) || end-first >= min(several, len(e.traces)) {
			kept = append(kept, e.traces[first:end]...)
		}
	}
	return kept
}

// traced returns when the five-tuple's path was last seen.
func (e *entry) traced() api.Instant {
	if len(e.legs) == 0 {
		return 0
	}
	return last(e.legs).traced
}

func (t *Table) pathOf(r route.Route) *row.Path {
	const certain, lastPlace = 0.999, 255
	crossings := slices.Clone(r.Way.Links)
	t.fabric.HostLinks(r, func(l topology.LinkID, p float32) {
		c := route.Crossing{Link: l, P: p, Into: lastPlace}
		if t.fabric.Links[l].From == t.fabric.Ends[r.Src].Host {
			c.Into = 0
		}
		crossings = append(crossings, c)
	})
	slices.SortStableFunc(crossings, func(a, b route.Crossing) int { return cmp.Compare(a.Into, b.Into) })
	path := &row.Path{}
	for _, c := range crossings {
		if c.P >= certain {
			path.Certain = append(path.Certain, c.Link)
		} else {
			path.Possible = append(path.Possible, row.Possible{Link: c.Link, Chance: c.P})
		}
	}
	return path
}

// untraced returns a five-tuple's path as the topology alone gives it.
func (t *Table) untraced(e *entry) *row.Path {
	laid, _ := t.fabric.Trace(e.Tuple, nil)
	return t.pathOf(laid.Route)
}
