package verify

import (
	"context"
	"fmt"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// No trace crosses a dead link, so it is blamed for the five-tuples that vanish at its switch. But none crosses a link
// that routes avoid either, and a sibling may then be dropping some of its own. How five-tuples are shared tells the
// two apart. Of n links, a dead one takes an nth, as each sibling does. Without it each sibling takes more,
// and the five-tuples that vanish are a part of one sibling's share.

const (
	// Each round traces about tracesPerLink five-tuples for each of the switch's links.
	tracesPerLink, shareRounds = 16, 16
	// decisive is the log of the odds that settle it.
	decisive = 10
)

// shares counts traces that got to a switch, by how they left it.
type shares struct {
	vanished  float64
	bySibling []float64
}

// weigh returns the log of the odds of a dead link against a sibling that drops five-tuples.
// It is not usable if more vanished than either would lose, or over half, as when switches limit their answers.
// A lone sibling that drops half of its five-tuples gives the same counts as a dead link.
func (s shares) weigh() (odds float64, usable bool) {
	const sigmas = 3
	total, siblings := s.vanished, float64(len(s.bySibling))
	for _, n := range s.bySibling {
		total += n
	}
	fewest := slices.Min(s.bySibling)
	odds = total * math.Log(siblings/(siblings+1))
	for _, part := range [...]float64{s.vanished, fewest} {
		if part > 0 {
			odds -= part * math.Log(part/(s.vanished+fewest))
		}
	}
	most := total / max(siblings, 2)
	return odds, s.vanished <= most+sigmas*math.Sqrt(most)
}

// ruleOutDrain looks again at a direction that was blamed only because no trace crosses it,
// unless the cable is harmed the other way too.
func (t *test) ruleOutDrain(ctx context.Context, results *[2]api.LinkTest) {
	for i, d := range t.directions {
		r := &results[i]
		if len(d.unplaced) == 0 || r.Outcome != api.Harmed || results[1-i].Outcome == api.Harmed {
			continue
		}
		switch odds := t.weighShares(ctx, d); {
		case odds <= -decisive, odds < decisive && t.routesHaveLeft(ctx, d):
			r.Outcome = api.Untested
			r.Summary = fmt.Sprintf("it seems drained, while another link from %s drops some five-tuples", r.Link.FromDevice)
		case odds < decisive:
			r.Summary += fmt.Sprintf("; or, if it is drained this way, another link from %s does", r.Link.FromDevice)
		}
	}
}

// weighShares traces new five-tuples between the hosts of the lost ones until the odds are decisive.
// They are 0 if traces cannot tell.
func (t *test) weighShares(ctx context.Context, d *direction) float64 {
	exits := t.exits(d.unplaced[0].trace, d.link)
	pairs := slices.DeleteFunc(slices.Clone(d.unplaced), func(f *flow) bool {
		return !slices.Equal(t.exits(f.trace, d.link), exits)
	})
	siblings := slices.DeleteFunc(exits, func(l topology.LinkID) bool { return l == d.link })
	counted := shares{bySibling: make([]float64, len(siblings))}
	for range shareRounds {
		flows := t.moreBetween(d, pairs)
		t.traceAll(ctx, flows, t.hops, api.Task{TraceWait: searchWait})
		for _, f := range flows {
			took := slices.IndexFunc(siblings, func(l topology.LinkID) bool { return t.crossed(f.trace, l) })
			upToSwitch := t.fabric.Asking(f.trace.Prior, 1<<t.place(f.trace.Route, d.link)-1)
			switch {
			case f.before.Asked == 0, t.silentHops(f)&upToSwitch != 0: // Had it vanished, that would not show.
			case took >= 0:
				counted.bySibling[took]++
			case t.dark(f):
				counted.vanished++
			}
		}
		odds, usable := counted.weigh()
		if !usable || t.seen[d.link] || ctx.Err() != nil {
			break
		}
		if math.Abs(odds) >= decisive {
			return odds
		}
	}
	return 0
}

// moreBetween adds one round's random five-tuples between the hosts of some flows.
func (t *test) moreBetween(d *direction, pairs []*flow) (flows []*flow) {
	for _, pair := range pairs {
		wanted := tracesPerLink / t.chance(pair.trace.Untraced(), d.link) / float64(len(pairs))
		for range int(math.Ceil(min(wanted, mostTried))) {
			if f := t.add(d, t.anyTuple(pair.trace.Src, pair.trace.Dst)); f != nil {
				flows = append(flows, f)
			}
		}
	}
	return flows
}
