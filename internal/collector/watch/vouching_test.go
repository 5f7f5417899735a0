package watch

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

// runOwn is runTo with a1's tallies given by a function of the time, in seconds.
func (r *rig) runOwn(seconds float64, vouched func(now float64) [][2]float64) {
	id, _ := r.Topology.Named("a1")
	r.down["a1"] = "probing"
	for r.Wall.Before(at(seconds)) {
		now, host := r.Wall.Sub(zero).Seconds(), &r.Topology.Devices[id]
		var spans []api.Span
		for _, s := range vouched(now) {
			spans = append(spans, api.Span{From: r.instant(s[0]), Until: r.instant(s[1])})
		}
		r.Vouched.Hear(host, []api.Tally{{Addr: host.Addrs[0], Sent: spans, Heard: spans}})
		r.runTo(now + Period.Seconds())
	}
}

func TestTheLastSecondsOfAnAgentsRunAreNotWatched(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runOwn(200, func(now float64) [][2]float64 {
		if now <= 100 {
			return [][2]float64{{-20, now}}
		}
		return [][2]float64{{100.5, now}}
	})
	r.want("a1 a2", 50, 150, "unknown; a1 unvouched 97-100.5")
	r.want("a1 a2", 101, 150, "clean")
	r.want("b1 a2", 50, 150, "clean")
}

func TestABlinkWithinARunIsWatched(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runOwn(200, func(now float64) [][2]float64 {
		switch {
		case now <= 100:
			return [][2]float64{{-20, now}}
		case now <= 106:
			return [][2]float64{{-20, 100}, {100.5, now}}
		}
		return [][2]float64{{100.5, now}} // the older span is forgotten
	})
	r.want("a1 a2", 50, 150, "clean")
}

func TestTheLastSecondsOfADeadAgentAreNeverClean(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 10 * time.Second} {
		r := newRig(t, leafSpine())
		r.Interval = interval
		r.runTo(100)
		r.down["a1"] = "silent"
		for now := 100.0; now < 140; now += 2 {
			r.runTo(now)
			if a, err := r.answer("a1", "a2", at(90), at(97.5)); err != nil || a.Outcome == api.Clean {
				t.Errorf("with heartbeats every %v, at %g: %+v, %v", interval, now, a, err)
			}
		}
	}
}
