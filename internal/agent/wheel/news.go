package wheel

import (
	"slices"

	"dropsight/internal/api"
)

// keptPaces bounds a five-tuple's history.
const keptPaces = 32

// news is the state of the telling.
type news struct {
	whole  bool // the next must be
	urgent bool
}

// told is how much of a five-tuple's history has been in the news.
type told struct {
	named, ended bool
	paces        int // of those that are kept
	traces       int // of all
	held         api.Instant
}

// Retell makes the next news whole.
func (w *Wheel) Retell() { w.news.whole = true }

// Urgent reports whether there is news that should not wait for the next heartbeat.
func (w *Wheel) Urgent() bool { return w.news.urgent || w.Traces.Urgent }

// News returns what has changed since the last call, without a Serial.
func (w *Wheel) News(now api.Instant) *api.MapNews {
	out := &api.MapNews{Whole: w.news.whole, Through: w.sender.Scheduled(now)}
	w.news, w.Traces.Urgent = news{}, false
	for _, t := range slices.Concat(w.ended, w.tuples) {
		if out.Whole {
			t.told = told{}
		}
		if t.told.ended {
			continue
		}
		if n := t.news(now); n.New != nil || n.Held != 0 || n.Ended != 0 || len(n.Traces)+len(n.Paces) > 0 {
			out.Tuples = append(out.Tuples, n)
		}
		if since := w.sender.Unacked(t.Flow, now); since != 0 {
			out.Unacked = append(out.Unacked, api.Unacked{ID: t.id, Since: since})
		}
	}
	return out
}

func (t *tuple) news(now api.Instant) api.TupleNews {
	for len(t.Paces) > keptPaces || len(t.Paces) > 1 && now.Sub(t.Paces[1].From) > api.TallyMemory {
		t.Paces, t.told.paces = t.Paces[1:], max(t.told.paces-1, 0)
	}
	n := api.TupleNews{ID: t.id, Paces: slices.Clone(t.Paces[t.told.paces:])}
	if !t.told.named {
		n.New = new(t.MappedTuple)
	}
	if t.stage == ended {
		n.Ended = t.since
	}
	traces := t.target.Traces
	known := max(t.told.traces-t.target.Dropped, 0)
	if known > 0 && traces[known-1].Held != t.told.held {
		n.Held = traces[known-1].Held
	}
	n.Traces = slices.Clone(traces[known:])
	t.told = told{named: true, ended: t.stage == ended, paces: len(t.Paces), traces: t.target.Dropped + len(traces)}
	if len(traces) > 0 {
		t.told.held = traces[len(traces)-1].Held
	}
	return n
}
