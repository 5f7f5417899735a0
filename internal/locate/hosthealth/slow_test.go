package hosthealth

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

func TestADelayOnAHostsLinkStaysOpenWhileItLasts(t *testing.T) {
	hs := Hosts{Mates: func(string) []string { return []string{"slow", "b", "c"} }}
	var states []api.State
	now := api.Instant(1e9)
	run := func(length time.Duration, micros uint32) {
		for end := now.Add(length); now < end; now = now.Add(time.Second) {
			for name, trip := range map[string]uint32{"slow": micros, "b": 200, "c": 200} {
				hs.Heartbeat(name, &api.Heartbeat{Run: 1, RoundTrips: []api.RoundTrips{{Micros: []uint32{trip, trip + 50_000}}}}, now)
			}
			for _, f := range hs.Due(&publish.Publisher{Now: now}) {
				if len(states) == 0 || states[len(states)-1] != f.State {
					states = append(states, f.State)
				}
			}
		}
	}
	run(5*time.Second, 200)
	if run(5*time.Minute, 300_000); len(states) != 1 || states[0] != api.Open {
		t.Fatalf("while it lasts: %v", states)
	}
	if run(15*time.Second, 200); len(states) != 2 || states[1] != api.Closed {
		t.Errorf("afterwards: %v", states)
	}
}

func TestABriefDelayLabelsNoHostHoweverManyHeartbeatsShowIt(t *testing.T) {
	hs := Hosts{Mates: func(string) []string { return []string{"slow", "b"} }}
	now := api.Instant(1e9)
	for range 10 {
		now = now.Add(api.WarningGap)
		hs.Heartbeat("b", &api.Heartbeat{Run: 1, RoundTrips: []api.RoundTrips{{Micros: []uint32{200}}}}, now)
		hs.Heartbeat("slow", &api.Heartbeat{Run: 1, RoundTrips: []api.RoundTrips{{Micros: []uint32{30_000}}}}, now)
	}
	if found := hs.Due(&publish.Publisher{Now: now}); len(found) > 0 {
		t.Errorf("got %+v", found)
	}
}
