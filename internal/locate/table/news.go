package table

import (
	"maps"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// sender is one agent's small wheel, as it has told of it.
type sender struct {
	run, serial uint64
	whole       bool // no news has been missed since some that was whole
	through     api.Instant
	entries     map[api.MapID]*entry
	unacked     []*entry
}

// takeNews reports whether earlier news is missing. The sender's rows then stop where they are.
func (t *Table) takeNews(agent string, run uint64, news *api.MapNews) (missing bool) {
	s := t.senders[agent]
	if s == nil {
		s = &sender{entries: map[api.MapID]*entry{}}
		t.senders[agent] = s
	}
	if news != nil && run == s.run && news.Serial <= s.serial {
		return false
	}
	s.whole = news != nil && (news.Whole || s.whole && run == s.run && news.Serial == s.serial+1)
	if !s.whole || news.Whole {
		for _, id := range slices.Sorted(maps.Keys(s.entries)) {
			t.unmap(s, id, s.through)
		}
	}
	if !s.whole {
		return news != nil
	}
	s.run, s.serial, s.through = run, news.Serial, news.Through
	for i := range news.Tuples {
		t.takeTuple(s, &news.Tuples[i])
	}
	s.takeUnacked(news.Unacked)
	return false
}

func (t *Table) takeTuple(s *sender, news *api.TupleNews) {
	if news.New != nil {
		e := t.entry(news.New.Tuple)
		if e.mapped && s.entries[e.id] == e {
			delete(s.entries, e.id)
		}
		e.MappedTuple, e.id, e.mapped = *news.New, news.ID, true
		s.entries[news.ID] = e
	}
	e := s.entries[news.ID]
	if e == nil {
		return
	}
	t.markStale(e)
	if news.Held != 0 {
		t.takeHeld(e, news.Held)
	}
	for i := range news.Traces {
		t.takeMapTrace(e, &news.Traces[i])
	}
	for _, pace := range news.Paces {
		e.setPace(pace)
	}
	if news.Ended != 0 {
		t.unmap(s, news.ID, news.Ended)
	}
}

func (t *Table) unmap(s *sender, id api.MapID, at api.Instant) {
	e := s.entries[id]
	delete(s.entries, id)
	e.mapped = false
	if e.pace().Rate > 0 {
		e.setPace(api.Pace{From: at})
	}
	t.markStale(e)
}

// setPace replaces what was told of the time from the pace on.
func (e *entry) setPace(p api.Pace) {
	const mostTrains, mostProbes = 1e5, 1e3
	if !(p.Rate >= 0 && p.Even >= 0 && p.Probes >= 0 && max(p.Rate, p.Even) < mostTrains && p.Probes < mostProbes) {
		p = api.Pace{From: p.From}
	}
	for len(e.paces) > 0 && last(e.paces).From >= p.From {
		e.paces = e.paces[:len(e.paces)-1]
	}
	e.paces = append(e.paces, p)
}

func (s *sender) takeUnacked(list []api.Unacked) {
	for _, e := range s.unacked {
		if len(e.unacked) > 0 {
			last(e.unacked).Until = s.through
		}
		e.rows.drop()
	}
	s.unacked = s.unacked[:0]
	for _, u := range list {
		e := s.entries[u.ID]
		if e == nil {
			continue
		}
		e.unacked = interval.Union(append(e.unacked, interval.Of(u.Since, never)))
		e.rows.drop()
		s.unacked = append(s.unacked, e)
	}
}
