package table

import (
	"math"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// toldWithin is how long after acknowledgements are back a receiver has reported the trains that it had missed.
const toldWithin = 4 * time.Second

// rowCache holds an entry's rows, which are made when they are first asked for.
type rowCache struct {
	mu       sync.Mutex
	valid    bool
	versions [2]int // of its ends
	rows     []*row.Row
}

func (c *rowCache) drop() { c.valid, c.rows = false, nil }

// Across implements row.Source.
func (t *Table) Across(rows []*row.Row, l topology.LinkID, during interval.Interval) []*row.Row {
	for _, slot := range t.links[l].slots {
		for _, r := range t.entries[slot].currentRows() {
			if r.During.Meets(during) && r.Path.Chance(l) > 0 {
				rows = append(rows, r)
			}
		}
	}
	return rows
}

func (e *entry) currentRows() []*row.Row {
	c := &e.rows
	c.mu.Lock()
	defer c.mu.Unlock()
	versions := [2]int{e.src.version, e.dst.version}
	if !c.valid || c.versions != versions && len(e.paces) > 0 {
		c.valid, c.versions, c.rows = true, versions, e.makeRows()
	}
	return c.rows
}

func (e *entry) makeRows() (rows []*row.Row) {
	counted := e.counted()
	for _, leg := range e.legs {
		for _, during := range intersect(counted, []interval.Interval{leg.Interval}) {
			during = e.clearOfOtherRows(during)
			if during.Length() > 0 {
				rows = append(rows, e.countedRow(&leg, during))
			}
		}
		for _, q := range e.questions {
			if leg.From <= q.at && q.at < leg.Until && exact(leg.path) && !e.hidden {
				rows = append(rows, e.questionRows(&leg, q)...)
			}
		}
	}
	for _, h := range e.hits {
		if h.Chosen && e.countsAlone(h) {
			r := e.newRow(&leg{path: &h.Path, traced: e.traced()}, timeOf(h))
			r.Size, r.DSCP, r.OneClass, r.Hits, r.Chosen, r.Adopted = h.Size, h.DSCP, true, []*row.Hit{h}, true, false
			rows = append(rows, r)
		}
	}
	return rows
}

// countsAlone reports whether a hit that is a row by itself counts yet. A warning comes ahead of its receiver's tally,
// and until then the clean trains of its time are missing.
func (e *entry) countsAlone(h *row.Hit) bool {
	told := e.dst.heard.told()
	return !e.held && (h.State == row.Final || told == 0 || h.At < told)
}

// counted returns the times for which it is known what the five-tuple sent, and what of that was harmed.
func (e *entry) counted() []interval.Interval {
	if len(e.paces) == 0 {
		return nil
	}
	paced := []interval.Interval{interval.Of(e.paces[0].From, never)}
	if end := last(e.paces); end.Rate == 0 {
		paced[0].Until = end.From.Add(interval.Grain)
	}
	for _, unacked := range e.unacked {
		if unknown := e.unknownToReceiver(unacked); unknown.Length() > 0 {
			paced = without(paced, unknown)
		}
	}
	return intersect(intersect(paced, e.vouchedBySender()), e.dst.heard.times)
}

// vouchedBySender returns the times in which the sender has kept to its paces, or is presumed to have.
func (e *entry) vouchedBySender() []interval.Interval {
	sent := e.src.sent.times
	if presumed := e.src.presumed(); presumed.Length() > 0 && e.pace().Even > 0 {
		sent = append(sent[:len(sent):len(sent)], presumed)
	}
	return sent
}

// clearOfOtherRows shortens a row's time by that of the merged hits which reach into it from another row.
// Its trains of that time would pass for clean.
func (e *entry) clearOfOtherRows(during interval.Interval) interval.Interval {
	kept := during
	for _, h := range e.hits {
		merged := timeOf(h)
		switch {
		case h.Chosen, h.Until <= h.At, !merged.Meets(during):
		case merged.Middle() < during.From:
			kept.From = max(kept.From, merged.Until)
		case merged.Middle() >= during.Until:
			kept.Until = min(kept.Until, merged.From)
		}
	}
	if kept == during {
		return during
	}
	for _, h := range e.hits { // its own hits stay in it
		if !h.Chosen && partOf(h, during) != nil {
			kept = kept.Join(interval.Of(timeOf(h).Middle(), timeOf(h).Middle()+1))
		}
	}
	return kept
}

// unknownToReceiver returns the part of an unacked time
// whose trains may have vanished without their receiver missing them.
func (e *entry) unknownToReceiver(unacked interval.Interval) interval.Interval {
	unknown := unacked
	if unknown.Until != never && e.dst.heard.told().Sub(unknown.Until) > toldWithin {
		return interval.Interval{}
	}
	// An unbroken run of lost trains accounts for its time.
	const nextTrain = 600 * time.Millisecond
	for _, h := range e.hits {
		if h.Whole() && timeOf(h).Meets(unacked) && h.At.Sub(unknown.From) < nextTrain {
			unknown.From = max(unknown.From, timeOf(h).Until+1)
		}
	}
	return unknown
}

func (e *entry) newRow(leg *leg, during interval.Interval) *row.Row {
	r := &row.Row{
		Tuple: e.Tuple, Src: e.src.host, Dst: e.dst.host, Size: e.Size, DSCP: e.DSCP, OneClass: e.OneClass,
		Path: *leg.path, During: during, Traced: leg.traced, Moved: leg.moved, Adopted: e.Origin == api.OriginAdopted,
	}
	if leg.traced == 0 { // it rests on the topology alone
		r.Traced = during.Until
	}
	return r
}

func (e *entry) countedRow(leg *leg, during interval.Interval) *row.Row {
	r := e.newRow(leg, during)
	presumed := e.src.presumed()
	for i, pace := range e.paces {
		part := interval.Of(pace.From, never).Clip(during)
		if i+1 < len(e.paces) {
			part.Until = min(part.Until, e.paces[i+1].From)
		}
		if presumed.Length() > 0 && during.From >= presumed.From { // orders lapse
			pace.Rate = min(pace.Rate, pace.Even)
		}
		if part.Length() > 0 && pace.Rate > 0 {
			r.Sent = append(r.Sent, spanOf(pace, part))
		}
	}
	for _, h := range e.hits {
		if part := partOf(h, during); part != nil && !h.Chosen {
			r.Hits = append(r.Hits, part)
		}
	}
	return r
}

func spanOf(p api.Pace, during interval.Interval) api.Span {
	before := func(at api.Instant) float64 { return math.Ceil(at.Sub(p.From).Seconds() * float64(p.Rate)) }
	trains := before(during.Until) - before(during.From)
	return api.Span{From: during.From, Until: during.Until, Trains: int64(trains), Probes: int64(trains * float64(p.Probes))}
}

// partOf returns a hit if it belongs to the row of an interval. A merged one belongs to the row of its middle.
func partOf(h *row.Hit, during interval.Interval) *row.Hit {
	if at := timeOf(h).Middle(); during.From <= at && at < during.Until {
		return h
	}
	return nil
}

func (e *entry) questionRows(leg *leg, q question) (rows []*row.Row) {
	for _, links := range [...]int{q.reached, q.silent} {
		if links == 0 || links >= len(leg.path.Certain) || links == q.silent && !e.lostWholeAround(q.at) {
			continue
		}
		r := e.newRow(leg, interval.At(q.at))
		r.Question, r.Path = true, row.Path{Certain: leg.path.Certain[:links]}
		if links == q.silent {
			lost := api.Hit{Kind: api.Loss, Tuple: e.Tuple, Trains: 1, Sent: 1, Harmed: 1, At: q.at}
			r.Hits = []*row.Hit{{Hit: lost, Path: r.Path, Src: r.Src, Dst: r.Dst, State: row.Final}}
		}
		rows = append(rows, r)
	}
	return rows
}

// lostWholeAround reports whether the five-tuple is known to have lost whole trains at about some time.
// Its sender also takes it for dead if only the way back is, and then no answer reaches it either.
func (e *entry) lostWholeAround(at api.Instant) bool {
	const about = 500 * time.Millisecond
	return slices.ContainsFunc(e.hits, func(h *row.Hit) bool { return h.Whole() && timeOf(h).Widen(about).Holds(at) })
}
