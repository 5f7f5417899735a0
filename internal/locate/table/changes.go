package table

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Two traces of a five-tuple that differ are a move. It shows that routes changed between them, at the switch where
// the paths part or at the one where they meet again: a cable that goes near a receiver moves traffic near its senders.
// One change moves many five-tuples, which are traced at different moments. So it lies in the overlap of their moves.

const (
	// changeSlack widens a change, for agents' errors in time and for switches that do not all move at once.
	changeSlack = 50 * time.Millisecond
	// A change that has moved traffic with so many other switches is that switch's own, and casts no doubt on more.
	ownChange = 6
	keptMoves = 2048 // for each switch
)

type move struct {
	interval.Interval
	other topology.DeviceID
}

// changes are the times in which each switch's routes changed.
type changes struct {
	moves   map[topology.DeviceID][]move
	times   map[topology.DeviceID][]interval.Interval
	touched map[topology.DeviceID]bool
}

func newChanges() changes {
	return changes{
		moves:   map[topology.DeviceID][]move{},
		times:   map[topology.DeviceID][]interval.Interval{},
		touched: map[topology.DeviceID]bool{},
	}
}

func (t *Table) noteMoves(e *entry) {
	if t.stability.unstable {
		return
	}
	traces := e.telling()
	for i := 1; i < len(traces); i++ {
		before, after := traces[i-1], traces[i]
		if before.path == after.path || after.at <= e.traced() {
			continue
		}
		near, far, moved := t.parting(before.path, after.path)
		if !moved {
			continue
		}
		// A total loss that ends on another path was ended by the change.
		during := interval.Of(before.at, after.at)
		for _, q := range e.questions {
			if q.silent > 0 && q.at < after.at {
				during.From = max(during.From, q.at)
			}
		}
		t.changes.note(during, near, far)
	}
}

// parting returns the first and the last switch between which two paths certainly differ.
func (t *Table) parting(a, b *row.Path) (near, far topology.DeviceID, differ bool) {
	starts, ends := map[topology.DeviceID]float64{}, map[topology.DeviceID]float64{}
	for l, chance := range a.Links {
		if !empty(b) && b.Chance(l) == 0 && !t.fabric.HostLink(l) {
			starts[t.fabric.Links[l].From] += chance
			ends[t.fabric.Links[l].To] += chance
		}
	}
	near, far = noHost, noHost
	for l := range a.Links {
		from, to := t.fabric.Links[l].From, t.fabric.Links[l].To
		differ = differ || max(starts[from], ends[to]) > 0.999
		if near == noHost && starts[from] > 0 && ends[from] == 0 {
			near = from
		}
		if ends[to] > 0 && starts[to] == 0 {
			far = to
		}
	}
	return near, far, differ && near != noHost && far != noHost
}

func (c *changes) note(during interval.Interval, near, far topology.DeviceID) {
	nearOwn, farOwn := c.isOwn(near, during), c.isOwn(far, during)
	atNear, atFar := c.narrowed(during, near, far), c.narrowed(during, far, near)
	if nearOwn || !farOwn {
		c.moves[near], c.touched[near] = append(c.moves[near], move{atNear, far}), true
	}
	if farOwn || !nearOwn {
		c.moves[far], c.touched[far] = append(c.moves[far], move{atFar, near}), true
	}
}

// narrowed times the first move at a switch by the changes that are known at its other end.
func (c *changes) narrowed(during interval.Interval, d, other topology.DeviceID) interval.Interval {
	_, own := hull(c.times[d], during)
	known, others := hull(c.times[other], during)
	if own == 0 && others > 0 {
		return known
	}
	return during
}

func (c *changes) isOwn(d topology.DeviceID, during interval.Interval) bool {
	var others []topology.DeviceID
	for _, m := range slices.Backward(c.moves[d]) {
		if m.Meets(during) && !slices.Contains(others, m.other) {
			others = append(others, m.other)
		}
		if len(others) == ownChange {
			return true
		}
	}
	return false
}

// review works out the times from the moves, and returns the switches for which they have come out differently.
func (c *changes) review(now api.Instant) (differ []topology.DeviceID) {
	for _, d := range slices.Sorted(maps.Keys(c.touched)) {
		moves := slices.DeleteFunc(c.moves[d], func(m move) bool { return now.Sub(m.Until) > horizon })
		slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(a.Until, b.Until) })
		times := fewestChanges(moves)
		if len(moves) > keptMoves { // the overlaps say the same
			moves = moves[:0]
			for _, during := range times {
				moves = append(moves, move{Interval: during, other: noHost})
			}
		}
		if !slices.Equal(times, c.times[d]) {
			differ = append(differ, d)
		}
		c.moves[d], c.times[d] = moves, times
	}
	clear(c.touched)
	return differ
}

// fewestChanges returns the fewest intervals such that each move holds one. The moves are in order of their ends.
func fewestChanges(moves []move) (times []interval.Interval) {
	for _, m := range moves {
		if len(times) > 0 && m.From < last(times).Until {
			last(times).From = max(last(times).From, m.From)
		} else {
			times = append(times, m.Interval)
		}
	}
	return times
}

// changesOn returns the changes at the switches that some traces passed, in order and with no two meeting.
func (t *Table) changesOn(traces []trace) (times []interval.Interval) {
	var seen *row.Path
	for _, tr := range traces {
		if tr.path == seen {
			continue
		}
		seen = tr.path
		for l, chance := range tr.path.Links {
			if chance < 0.2 {
				continue
			}
			for _, during := range t.changes.times[t.fabric.Links[l].To] {
				if t.now.Sub(during.Until) < horizon {
					times = append(times, during)
				}
			}
		}
	}
	return interval.Union(times)
}
