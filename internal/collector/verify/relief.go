package verify

import (
	"context"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
)

// A burst is repeated up to mostReliefs times, each for at most longestRelief.
const mostReliefs, longestRelief = 2, 8 * time.Second

// relieveHosts sends again while a direction is untested because its hosts could not keep up: they sent too few probes,
// or dropped some themselves. It asks for the rate that they managed, or for half of it if they dropped any, and for longer.
func (t *test) relieveHosts(ctx context.Context, results *[2]api.LinkTest) {
	for range mostReliefs {
		var again [2]bool
		slower, longer := 1.0, 1.0
		for i, d := range t.directions {
			sent, dropped := t.managed(d)
			if again[i] = results[i].Outcome == api.Untested && !t.congested(d, results[i]) && sent > 0 && (dropped || sent < fewestEachWay); again[i] {
				if longer = max(longer, 2*fewestEachWay/sent); dropped {
					slower = 2
				}
			}
		}
		if t.limited || t.unstable() || again == [2]bool{} || api.Worst(results[0].Outcome, results[1].Outcome) == api.Harmed {
			return
		}
		length := min(time.Duration(slower*longer*float64(t.length)), longestRelief)
		scale := length.Seconds() / t.length.Seconds() / slower
		t.number++
		t.burst(ctx, func(flows []*flow) (map[*flow]float64, time.Duration) {
			probes := map[*flow]float64{}
			for _, f := range flows {
				probes[f] = scale * float64(f.sent.Probes)
			}
			return probes, length
		})
		for i, d := range t.directions {
			if r := t.judge(d); again[i] || r.Outcome == api.Harmed {
				results[i] = r
			}
		}
	}
}

// managed returns the probes that the latest burst sent across a direction, and whether their hosts may have dropped some.
func (t *test) managed(d *direction) (sent float64, dropped bool) {
	for _, f := range slices.DeleteFunc(t.chosen(), func(f *flow) bool { return f.aim != d || !f.counted || !t.across(f) }) {
		sent, dropped = sent+float64(f.sent.Probes), dropped || !f.vouched && f.lost() > 0
	}
	return sent, dropped
}

// fellShort reports whether the hosts sent under half of what the latest burst asked of them across the cable.
func (t *test) fellShort() bool {
	sent, asked := 0, 0
	for _, f := range t.chosen() {
		if t.across(f) {
			sent, asked = sent+f.sent.Probes, asked+f.asked
		}
	}
	return 2*sent < asked
}

// missedAgents reports whether any host was late for a task, or sent nothing of its burst.
func (t *test) missedAgents() bool {
	return slices.Contains(slices.Collect(maps.Values(t.absent)), true) ||
		t.length > 0 && slices.ContainsFunc(t.chosen(), func(f *flow) bool { return t.across(f) && !f.counted })
}
