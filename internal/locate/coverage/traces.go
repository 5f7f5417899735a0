package coverage

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// follow takes in what has changed about the five-tuple in a slot since it was last read.
func (m *Meter) follow(was, is *row.Mapped, now api.Instant) {
	same := was.Tuple == is.Tuple
	if !same {
		m.noteChoices(is.Tuple, &is.Path)
	}
	if is.Dead { // It shows nothing, and where its traces end is no change of route.
		if !same {
			*was = *is
		}
		return
	}
	if !same || is.Traced > was.Traced {
		if same && !slices.Equal(was.Path.Certain, is.Path.Certain) {
			m.noteChoices(is.Tuple, &is.Path)
			m.noteAvoided(&was.Path, &is.Path, is.Traced)
			m.noteAvoided(&is.Path, &was.Path, was.Traced)
		}
		m.show(&is.Path, is.Traced)
		*was = *is
	}
	for _, l := range is.Path.Certain {
		if u := &m.links[l]; u.forced() { // What arrives has crossed it, traced or not.
			u.crossed = max(u.crossed, min(now, m.table.Told(is.Src)))
		}
	}
}

func (m *Meter) survey(s *api.Survey) {
	path, ok := m.lay(s.Tuple, &s.Path)
	if !ok {
		return
	}
	m.noteChoices(s.Tuple, &path)
	m.show(&path, s.Path.At)
	if s.Before == nil {
		return
	}
	if before, ok := m.lay(s.Tuple, s.Before); ok {
		m.noteAvoided(&before, &path, s.Path.At)
		m.noteAvoided(&path, &before, s.Before.At)
	}
}

// lay returns the path that a survey shows, unless it contradicts the topology or a hop did not answer.
func (m *Meter) lay(tuple api.Tuple, traced *api.Path) (path row.Path, ok bool) {
	trace, ok := m.fabric.Trace(tuple, traced)
	if !ok || trace.Conflict != nil || traced.Asked>>trace.Reached != 0 && trace.Reached < trace.Way.Switches {
		return path, false
	}
	m.fabric.Each(trace.Route, func(l topology.LinkID, chance float32) {
		if chance >= route.Certain {
			path.Certain = append(path.Certain, l)
		} else {
			path.Possible = append(path.Possible, row.Possible{Link: l, Chance: chance})
		}
	})
	return path, true
}

// noteChoices learns which of a path's links between switches the topology lets its five-tuple avoid.
func (m *Meter) noteChoices(tuple api.Tuple, path *row.Path) {
	src, _ := m.fabric.End(tuple.Src)
	dst, _ := m.fabric.End(tuple.Dst)
	for l := range path.Links {
		if u := &m.links[l]; !u.avoidable && !m.fabric.HostLink(l) {
			prior := m.fabric.Between(src, dst).Prior
			u.needed, u.avoidable = true, prior == nil || m.fabric.BundleP(prior, l) < route.Certain
		}
	}
}

// noteAvoided notes the links of one path that the same five-tuple's other path, of the given time, keeps off.
func (m *Meter) noteAvoided(with, without *row.Path, at api.Instant) {
	if at == 0 || len(without.Certain)+len(without.Possible) == 0 {
		return
	}
	for _, l := range with.Certain {
		if without.Chance(l) == 0 {
			m.links[l].avoidedAt(at)
		}
	}
}

// show notes the links that a trace crossed. Parallel cables that it cannot tell apart count as in use together.
func (m *Meter) show(path *row.Path, at api.Instant) {
	if at == 0 {
		return
	}
	for _, l := range path.Certain {
		u := &m.links[l]
		u.shownAt(at)
		u.crossed = max(u.crossed, at)
	}
	for _, possible := range path.Possible {
		u, chance := &m.links[possible.Link], 0.0
		for _, l := range u.bundle {
			chance += path.Chance(l)
		}
		if chance >= route.Certain {
			u.shownAt(at)
		}
	}
}
