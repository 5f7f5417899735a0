package score

import (
	"cmp"
	"maps"
	"slices"

	"dropsight/internal/api"
)

// flipCounts are the arrivals with one bit at one value.
type flipCounts struct {
	certain  int // reached a running agent's buffers
	possible int // reached a host whose agent was in trouble, or were in a trace
	reported int
}

// checkFlips compares the flips in the findings that stand with those in the log, bit by bit.
func (j *judge) checkFlips() {
	s := j.score
	counts := map[api.Flip]*flipCounts{}
	of := func(f api.Flip) *flipCounts {
		if f.Count = 0; counts[f] == nil {
			counts[f] = &flipCounts{}
		}
		return counts[f]
	}
	for _, p := range j.Truth.Flipped {
		if !p.Trace {
			s.FlipsInjected += len(p.Flips)
		}
		certain := !p.Trace && j.listening(p)
		for _, f := range p.Flips {
			switch {
			case p.To == "":
			case certain:
				of(f).certain++
			default:
				of(f).possible++
			}
		}
	}
	for _, h := range j.findings {
		if h.stands() {
			for _, f := range h.final.AllFlips() {
				of(f).reported += f.Count
			}
		}
	}
	for _, f := range slices.SortedFunc(maps.Keys(counts), compareFlips) {
		c := counts[f]
		genuine := min(c.reported, c.certain+c.possible)
		s.FlipsDelivered += max(c.certain, genuine)
		s.FlipsReported += genuine
		s.FlipsInvented += c.reported - genuine
		fail := j.fail
		if c.reported > genuine {
			fail = j.failGravely
		}
		if c.reported < c.certain || c.reported > genuine {
			fail("flips of %s byte %d bit %d to %d: %d reported, %d delivered", f.Layer, f.Offset, f.Bit, f.Value, c.reported, max(c.certain, genuine))
		}
	}
}

// listening reports whether the packet reached an agent that was running, and went on to run long enough to save it.
func (j *judge) listening(p flipped) bool {
	c := j.Scenario.Clos
	if d, ok := c.Named(p.To); !ok || c.Devices[d].Service || p.At.Before(j.Zero) {
		return false
	}
	return !slices.ContainsFunc(j.onHost[p.To], func(e *Event) bool {
		deafens := e.Blinds() && e.Do != "shaper" && e.Do != "firewall"
		return deafens && e.blindness(flipHeld).holds(p.At)
	})
}

func compareFlips(a, b api.Flip) int {
	return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Bit, b.Bit), cmp.Compare(a.Value, b.Value))
}
