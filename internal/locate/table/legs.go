package table

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// leg is a time in which the same is known of a five-tuple's path. An entry's legs cover all time.
// Each includes its start, and not its end.
type leg struct {
	interval.Interval
	path   *row.Path
	raw    *api.Path   // a trace that showed the path, if any did
	traced api.Instant // the five-tuple's last trace before the leg's end, or else its first
	moved  bool        // a route change has left the path in doubt
}

// unseenFor is how long a route change may go unreported. Until then every trace is kept that could bear on it.
const unseenFor = 15 * time.Second

// setLegs works out an entry's legs, and all that follows from them.
func (t *Table) setLegs(e *entry) {
	changes := t.changesOn(e.telling())
	e.thinTraces(changes, t.now.Add(-unseenFor))
	traces := e.telling()
	var latest *row.Path
	if len(traces) == 0 || t.stability.unstable {
		latest = t.untraced(e)
		latest.Sprayed = t.stability.sprays
		e.legs = []leg{{Interval: interval.Of(0, never), path: latest}}
	} else {
		latest = last(traces).path
		e.legs = legsOf(traces, changes, func() *row.Path { return t.untraced(e) })
	}
	t.cabling.voidBeforeLoad(e)
	t.setLoad(e, loadOf(latest, e.pace()))

	var links []topology.LinkID
	cross := func(p *row.Path) {
		for l := range p.Links {
			links = append(links, l)
		}
	}
	for _, leg := range e.legs {
		if len(e.paces) > 0 && leg.Until > e.paces[0].From {
			cross(leg.path)
		}
	}
	for _, h := range e.hits {
		if t.setPath(e, h) || len(e.paces) == 0 || h.At < e.paces[0].From {
			cross(&h.Path)
		}
	}
	slices.Sort(links)
	t.list(e, slices.Compact(links))
	e.rows.drop()
}

// legsOf lets each trace stand for the time between the route changes on either side of it. During a change the
// five-tuple took either neighbour's path. In a time that no trace stands for, it may have gone any way.
func legsOf(traces []trace, changes []interval.Interval, untraced func() *row.Path) (legs []leg) {
	extend := func(until api.Instant, next leg) {
		if len(legs) > 0 {
			next.From = last(legs).Until
		}
		switch next.Until = until; {
		case len(legs) > 0 && last(legs).path == next.path && last(legs).moved == next.moved:
			last(legs).Until, last(legs).traced = max(next.From, until), next.traced
		case until > next.From:
			legs = append(legs, next)
		}
	}
	known := func(tr trace) leg { return leg{path: tr.path, raw: tr.raw, traced: tr.at} }
	for i := range len(traces) + 1 {
		before, after, gap := traces[max(i-1, 0)], traces[min(i, len(traces)-1)], interval.Of(0, never)
		if i > 0 {
			gap.From = before.at
		}
		if i < len(traces) {
			gap.Until = after.at
		}
		doubt, n := hull(changes, gap)
		doubt = doubt.Widen(changeSlack).Clip(gap)
		path, between := either(before.path, after.path), i > 0 && i < len(traces)
		switch {
		case n == 0:
			doubt = gap
		case i == 0:
			doubt.From = 0
		case i == len(traces):
			doubt.Until = never
		}
		if n > 1 || n == 1 && !between {
			path = either(path, untraced())
		}
		if path != before.path || path != after.path {
			extend(doubt.From, known(before))
			extend(doubt.Until, leg{path: path, traced: before.at, moved: n > 0})
		}
		extend(gap.Until, known(after))
	}
	return legs
}

// hull returns how many changes meet a gap, and its part from the first of them to the last.
func hull(changes []interval.Interval, gap interval.Interval) (all interval.Interval, n int) {
	for _, change := range changes {
		if change.Clip(gap).Length() <= 0 {
			continue
		}
		if n == 0 {
			all = change
		}
		all, n = all.Join(change), n+1
	}
	return all.Clip(gap), n
}

// thinTraces drops the old traces whose neighbours say the same, with no change between those.
func (e *entry) thinTraces(changes []interval.Interval, before api.Instant) {
	for i := 1; i+1 < len(e.traces) && e.traces[i+1].at < before; {
		a, b, c := e.traces[i-1], e.traces[i], e.traces[i+1]
		_, n := hull(changes, interval.Of(a.at, c.at))
		if n == 0 && a.path == b.path && b.path == c.path && exact(b.path) {
			e.traces = slices.Delete(e.traces, i, i+1)
		} else {
			i++
		}
	}
}

func (e *entry) needsTrace() bool {
	return e.mapped && last(e.legs).moved && e.doubted != e.traced()
}

// setPath gives a hit the path of its time, and reports whether that is one of its own, which no leg has.
func (t *Table) setPath(e *entry, h *row.Hit) (own bool) {
	during := timeOf(h)
	var path *row.Path
	for _, leg := range e.legs {
		switch {
		case leg.From > during.Until || leg.Until <= during.From:
		case path != nil:
			path, own = either(path, leg.path), true
		default:
			path = leg.path
			if h.Hit.Path == nil && h.Mapped {
				h.Hit.Path = leg.raw
			}
		}
	}
	if !h.Mapped && h.Trains > 1 && !empty(path) { // its trains were on several five-tuples
		path, own = t.untraced(e), true
		if h.Mixed {
			path = t.lastLinks(path, e.dst.host)
		}
	}
	if !same(&h.Path, path) {
		h.Path = *path
		t.changed = append(t.changed, h)
	}
	return own
}

// lastLinks returns what all paths to a host have in common with one of them.
func (t *Table) lastLinks(p *row.Path, host topology.DeviceID) *row.Path {
	elsewhere := func(l topology.LinkID) bool { return t.fabric.Links[l].To != host }
	return &row.Path{
		Certain:  slices.DeleteFunc(p.Certain, elsewhere),
		Possible: slices.DeleteFunc(p.Possible, func(p row.Possible) bool { return elsewhere(p.Link) }),
	}
}
