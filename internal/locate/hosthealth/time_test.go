package hosthealth

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// A witness counts back from its own hit to the fault's first, which a step of its clock in between would spoil.
func TestAClockIsSteppedOnlyAroundItsOwnJump(t *testing.T) {
	const jump api.Instant = 1e9
	var hs Hosts
	hs.Report(&api.SavedReport{Seq: 1, Saved: jump, Report: api.Report{Agent: "a", At: jump, Host: []api.HostEvent{{Cause: api.ClockJump, At: jump, Until: jump}}}})
	around, later := interval.Of(jump-1e6, jump+1e6), interval.Of(jump+1e6, jump+2e6)
	if !hs.Stepped("a", around) || hs.Stepped("a", later) || hs.Stepped("b", around) {
		t.Errorf("around it %t, later %t, another host's %t", hs.Stepped("a", around), hs.Stepped("a", later), hs.Stepped("b", around))
	}
}

// Hosts count as silent after three periods, so early heartbeats must not shorten it.
func TestWarningsDoNotShortenThePeriod(t *testing.T) {
	var hs Hosts
	now := api.Instant(1e9)
	beat := func(after time.Duration, warnings []api.Hit) {
		for range 100 {
			now = now.Add(after)
			hs.Heartbeat("a", &api.Heartbeat{Run: 1, Warnings: warnings}, now)
		}
	}
	beat(8*time.Second, nil)
	if beat(500*time.Millisecond, make([]api.Hit, 1)); hs.Period() < 7*time.Second {
		t.Errorf("the period is %v", hs.Period())
	}
}
