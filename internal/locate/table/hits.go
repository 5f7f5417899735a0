package table

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
)

const (
	// A loss is in a report reportedAfter it, and that is saved by savedAfter unless its receiver is out of touch.
	// Such a receiver's warnings are kept for silentFor.
	reportedAfter, savedAfter, silentFor = 3 * time.Second, 4500 * time.Millisecond, 15 * time.Second
	// A train's time can differ by sameTrain between a warning and a report.
	sameTrain = 15 * time.Millisecond
)

// waiting is a hit that awaits its report, or its hosts' tallies.
type waiting struct {
	*row.Hit
	entry   *entry
	arrived api.Instant
	inRow   bool
}

func timeOf(h *row.Hit) interval.Interval { return interval.Of(h.At, max(h.At, h.Until)) }

// admit reports whether a hit is evidence, and bounds its numbers. Nothing is harmed after it is reported.
func (t *Table) admit(h *row.Hit, arrived api.Instant) bool {
	const year = 365 * 24 * time.Hour
	latest := arrived.Add(time.Second)
	h.At, h.Until = min(max(h.At, arrived.Add(-year), 1), latest), min(h.Until, latest)
	h.Sent, h.Trains = max(h.Sent, h.Harmed), max(h.Trains, 1)
	switch h.Kind {
	case api.Corruption: // the second half of a hit may have only flips
		return h.Harmed >= 0 && len(h.Flips) > 0
	case api.Loss, api.Delay:
		return h.Harmed > 0 && t.visits.uncounted(h)
	}
	return false
}

func (t *Table) warn(h *row.Hit, now api.Instant) {
	if h.Kind != api.Loss || now.Sub(h.At) > savedAfter || !t.admit(h, now) {
		return
	}
	e := t.entry(h.Tuple)
	reported := func(other *row.Hit) bool {
		return other.Kind == api.Loss && other.State == row.Final && timeOf(other).Widen(sameTrain).Holds(h.At)
	}
	if !slices.ContainsFunc(e.hits, reported) {
		t.add(e, h, now)
	}
}

// confirm takes in a reported hit. Its trains' warnings turn final, and what those lack becomes a hit of its own.
func (t *Table) confirm(h *row.Hit, saved api.Instant) {
	if !t.admit(h, saved) {
		return
	}
	e := t.entry(h.Tuple)
	if h.Unconfirmed { // its sender's NIC may have dropped it, so the sender vouches for nothing from then on
		e.src.sent.replace(interval.Of(h.At.Add(-interval.Grain), timeOf(h).Until.Add(reportedAfter)), nil)
		e.src.version++
		return
	}
	var confirmed *row.Hit
	for _, w := range e.warningsOf(h) {
		if h.Trains == 0 || h.Harmed == 0 {
			break
		}
		confirmed = w
		w.State, w.Seq, w.Harmed = row.Final, h.Seq, min(w.Harmed, h.Harmed)
		w.Queue, w.Wall = h.Queue, h.Wall.Add(w.At.Sub(h.At))
		if h.Hit.Path != nil {
			w.Hit.Path = h.Hit.Path
		}
		h.Trains, h.Sent, h.Harmed = h.Trains-1, h.Sent-w.Sent, h.Harmed-w.Harmed
		t.changed = append(t.changed, w)
	}
	if confirmed == nil || h.Trains > 0 && h.Harmed > 0 {
		h.Sent = max(h.Sent, h.Harmed)
		t.add(e, h, saved)
		return
	}
	confirmed.Harmed += h.Harmed
	confirmed.Sent = max(confirmed.Sent, confirmed.Harmed)
	t.takeTracesOf(e, h)
	e.rows.drop()
}

// warningsOf returns the provisional hits that a reported one may stand for, the likeliest first.
func (e *entry) warningsOf(h *row.Hit) (warnings []*row.Hit) {
	during := timeOf(h).Widen(sameTrain)
	if !h.Mapped { // the large wheel does not come round so soon
		during = timeOf(h).Widen(time.Second)
	}
	for _, w := range e.hits {
		if h.Kind == api.Loss && w.State == row.Provisional && w.Mapped == h.Mapped && during.Holds(w.At) {
			warnings = append(warnings, w)
		}
	}
	slices.SortStableFunc(warnings, func(a, b *row.Hit) int { return nearer(a.At, b.At, h.At) })
	return warnings
}

func nearer(a, b, to api.Instant) int { return cmp.Compare(a.Sub(to).Abs(), b.Sub(to).Abs()) }

func (t *Table) add(e *entry, h *row.Hit, arrived api.Instant) {
	h.Src, h.Dst, h.Chosen = e.src.host, e.dst.host, !h.Mapped
	i := len(e.hits)
	for i > 0 && e.hits[i-1].At > h.At {
		i--
	}
	e.hits = slices.Insert(e.hits, i, h)
	if t.now.Sub(h.At) > horizon-lateFor {
		e.late = t.now
	}
	if h.Kind == api.Loss && h.Trains > 1 && !h.Unanswered {
		e.dst.merged = append(e.dst.merged, h)
	}
	e.src.seenSending(timeOf(h).Until)
	t.takeTracesOf(e, h)
	t.markStale(e)
	w := waiting{Hit: h, entry: e, arrived: arrived}
	e.held = w.awaitsSender(t.now)
	w.inRow = h.Chosen && e.countsAlone(h)
	t.waiting = append(t.waiting, w)
	t.changed = append(t.changed, h)
}

// takeTracesOf takes the traces that a hit carries, unless its sender's news will bring them.
func (t *Table) takeTracesOf(e *entry, h *row.Hit) {
	if e.mapped && e.src.presumed().Length() <= 0 {
		return
	}
	if h.Before != nil {
		t.takeTrace(e, h.Before, h.Before.At, false)
	}
	if after := h.Hit.Path; after != nil {
		t.takeTrace(e, after, cmp.Or(after.At, h.At), h.Whole())
	}
}

// reviewWaiting takes back the warnings that came to nothing, and announces the hits that have entered a row.
// A reported hit whose row does not come, because a host has died or its time is past the horizon, is a row by itself.
func (t *Table) reviewWaiting(now api.Instant) {
	kept := t.waiting[:0]
	for _, w := range t.waiting {
		if w.State == row.Provisional && w.lapsed(now) {
			t.takeBack(w.entry, w.Hit)
		}
		if w.State == row.TakenBack {
			continue
		}
		if !w.inRow {
			w.entry.held = w.awaitsSender(now)
			w.inRow = w.entry.hasRowFor(w.Hit)
			overdue := w.State == row.Final && now.Sub(timeOf(w.Hit).Until) > savedAfter+w.entry.src.period
			alone := !w.Mapped || !w.inRow && overdue && !w.entry.held
			if w.inRow || alone != w.Chosen {
				w.Chosen = alone
				w.entry.rows.drop()
				t.changed = append(t.changed, w.Hit)
			}
		}
		if w.State == row.Provisional || !w.inRow && (w.entry.held || now.Sub(w.At) < horizon) {
			kept = append(kept, w)
		}
	}
	clear(t.waiting[len(kept):])
	t.waiting = kept
}

func (e *entry) hasRowFor(h *row.Hit) bool {
	if !h.Mapped {
		return e.countsAlone(h)
	}
	return timeOf(h).Middle() < e.dst.heard.told() &&
		slices.ContainsFunc(e.counted(), func(during interval.Interval) bool { return partOf(h, during) != nil })
}

// awaitsSender reports whether a late hit has just come, ahead of its sender's word.
// Hosts that were cut off together return within a few heartbeats of each other.
func (w *waiting) awaitsSender(now api.Instant) bool {
	src := w.entry.src
	return w.arrived.Sub(w.At) > savedAfter && src.sent.told() != 0 && src.sent.told() < timeOf(w.Hit).Middle() &&
		now.Sub(w.arrived) < reportedAfter
}

func (w *waiting) lapsed(now api.Instant) bool {
	receiver := w.entry.dst
	return receiver.delivered.Sub(w.arrived) > reportedAfter || min(receiver.beaten, now).Sub(w.arrived) > savedAfter ||
		now.Sub(w.arrived) > silentFor
}

func (t *Table) takeBack(e *entry, h *row.Hit) {
	if h.State == row.Provisional && e.dst.beaten.Sub(h.At) < reportedAfter { // nobody says that the probes came
		e.dst.heard.replace(interval.Of(h.At.Add(-interval.Grain), e.dst.beaten), nil)
		e.dst.version++
	}
	h.State = row.TakenBack
	is := func(other *row.Hit) bool { return other == h }
	e.hits, e.dst.merged = slices.DeleteFunc(e.hits, is), slices.DeleteFunc(e.dst.merged, is)
	e.rows.drop()
	t.changed = append(t.changed, h)
}

// recall takes back probes that came after all: from their own train's hit, or else from those that may have it merged.
func (t *Table) recall(r api.Recall) {
	var own, merged []*row.Hit
	if e := t.byTuple[r.Tuple]; e != nil {
		for _, h := range e.hits {
			within := time.Second
			if h.Mapped {
				within = sameTrain
			}
			single := h.Trains == 1 || h.Unanswered
			if h.Kind == api.Loss && h.State == row.Final && single && timeOf(h).Widen(within).Holds(r.At) {
				own = append(own, h)
			}
		}
	}
	for _, h := range t.end(r.Tuple.Dst).merged {
		if h.Merges(&r, time.Second) {
			merged = append(merged, h)
		}
	}
	slices.SortStableFunc(own, func(a, b *row.Hit) int { return nearer(a.At, b.At, r.At) })
	slices.SortStableFunc(merged, func(a, b *row.Hit) int { return api.RecallOrder(&a.Hit, &b.Hit) })
	for _, h := range append(own, merged...) {
		e := t.byTuple[h.Tuple]
		switch {
		case r.Count <= 0 || e == nil:
		case r.Count < h.Harmed:
			h.Harmed, r.Count = h.Harmed-r.Count, 0
			t.changed = append(t.changed, h)
		default:
			r.Count -= h.Harmed
			t.takeBack(e, h)
		}
	}
}
