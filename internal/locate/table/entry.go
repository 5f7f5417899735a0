package table

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// entry is all that is known of one five-tuple. Its lists are in order of time.
type entry struct {
	api.MappedTuple
	slot     int32
	src, dst *end
	routed   bool // the topology has a path between its hosts

	mapped  bool // its sender has it in the small wheel now
	id      api.MapID
	paces   []api.Pace
	unacked []interval.Interval // the times in which its receiver may not have known of its trains

	traces    []trace
	questions []question
	told      *api.Path // the last trace in its sender's news, which Held repeats
	hidden    bool      // its traces skip a switch

	hits []*row.Hit
	held bool        // its latest hit has waited in a spool, and its sender may be about to tell of that time
	late api.Instant // when the last hit came that was long past

	stale   bool
	legs    []leg
	doubted api.Instant       // its latest trace when another was last asked for
	listed  []topology.LinkID // the links that have its slot, sorted
	load    load
	rows    rowCache
}

func (t *Table) entry(tuple api.Tuple) *entry {
	if e := t.byTuple[tuple]; e != nil {
		return e
	}
	e := &entry{MappedTuple: api.MappedTuple{Tuple: tuple}, src: t.end(tuple.Src), dst: t.end(tuple.Dst)}
	if t.fabric != nil {
		_, e.routed = t.fabric.Trace(tuple, nil)
	}
	if last := len(t.free) - 1; last >= 0 {
		e.slot, t.free = t.free[last], t.free[:last]
	} else {
		e.slot, t.entries = int32(len(t.entries)), append(t.entries, nil)
	}
	t.entries[e.slot], t.byTuple[tuple] = e, e
	t.markStale(e)
	return e
}

// expire forgets what is past the horizon, for a part of the entries.
func (t *Table) expire(now api.Instant) {
	for range min(len(t.entries), 1+len(t.entries)/sweepSteps) {
		t.swept = (t.swept + 1) % len(t.entries)
		e := t.entries[t.swept]
		if e == nil || e.stale || now.Sub(e.late) < lateFor {
			continue
		}
		forgot := e.forget(now.Add(-horizon))
		if !e.mapped && len(e.hits)+len(e.paces) == 0 {
			t.list(e, nil)
			t.setLoad(e, load{})
			delete(t.byTuple, e.Tuple)
			t.entries[e.slot], t.free = nil, append(t.free, e.slot)
		} else if forgot {
			t.markStale(e)
		}
	}
}

// forget reports whether any hits went.
func (e *entry) forget(before api.Instant) bool {
	for len(e.paces) > 1 && e.paces[1].From < before || len(e.paces) == 1 && !e.mapped {
		e.paces = e.paces[1:]
	}
	for len(e.traces) > 1 && e.traces[1].at < before {
		e.traces = e.traces[1:]
	}
	e.questions = slices.DeleteFunc(e.questions, func(q question) bool { return q.at < before })
	e.unacked = slices.DeleteFunc(e.unacked, func(v interval.Interval) bool { return v.Until < before })
	old := func(h *row.Hit) bool { return timeOf(h).Until < before }
	if !slices.ContainsFunc(e.hits, old) {
		return false
	}
	e.hits, e.dst.merged = slices.DeleteFunc(e.hits, old), slices.DeleteFunc(e.dst.merged, old)
	return true
}

// Slots implements row.Map.
func (t *Table) Slots() int { return len(t.entries) }

// Mapped implements row.Map.
func (t *Table) Mapped(slot int32) (row.Mapped, bool) {
	e := t.entries[slot]
	if e == nil || !e.mapped || len(e.legs) == 0 {
		return row.Mapped{}, false
	}
	m := row.Mapped{MappedTuple: e.MappedTuple, ID: e.id, Src: e.src.host, Dst: e.dst.host, Traced: e.traced()}
	m.Path = *e.load.path
	pace := e.pace()
	m.Rate, m.Probes, m.Even = pace.Rate, pace.Probes, pace.Even
	m.Dead = len(e.unacked) > 0 && last(e.unacked).Until == never ||
		len(e.questions) > 0 && last(e.questions).at > m.Traced
	return m, true
}

func (e *entry) pace() api.Pace {
	if len(e.paces) == 0 {
		return api.Pace{}
	}
	return *last(e.paces)
}

func last[T any](list []T) *T { return &list[len(list)-1] }
