package hosthealth

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

// stalls is how a leader is held up: for so long in each cycle, and with or without its intake of heartbeats.
type stalls struct {
	length, cycle time.Duration
	deaf          bool
}

// play runs two minutes, in which the host "a" is heard when it says so, and its rack is dark when that says so.
// It returns when the first finding came, and the first critical one. Zero means never.
func (s stalls) play(heard, dark func(at time.Duration) bool) (found, paged time.Duration) {
	const step = 100 * time.Millisecond
	hs, publisher := &Hosts{Mates: func(host string) []string { return []string{host} }}, &publish.Publisher{}
	for at := time.Duration(0); at < 2*time.Minute; at += step {
		now, stalled := api.Instant(1e9).Add(at), at%s.cycle >= s.cycle-s.length
		if stalled && s.deaf {
			continue
		}
		if at%time.Second == 0 && heard(at) {
			hs.Heartbeat("a", &api.Heartbeat{Run: 1}, now)
		}
		hs.Heartbeat(string(rune('b'+at/step%10)), &api.Heartbeat{Run: 1}, now)
		if at%time.Second == 0 && dark(at) {
			hs.Traced("a", false, now)
		}
		if stalled {
			continue
		}
		publisher.Now = now
		for _, f := range hs.Due(publisher) {
			if found == 0 {
				found = at
			}
			if paged == 0 && f.Severity == api.Critical {
				paged = at
			}
		}
	}
	return found, paged
}

func TestADarkRackPagesUnderALeaderThatKeepsStalling(t *testing.T) {
	const off = 20 * time.Second
	for s, limit := range map[stalls]time.Duration{
		{1200 * time.Millisecond, 8 * time.Second, false}: 23 * time.Second,
		{1900 * time.Millisecond, 2 * time.Second, false}: 23 * time.Second,
		{1200 * time.Millisecond, 8 * time.Second, true}:  23 * time.Second,
		{5 * time.Second, 10 * time.Second, true}:         45 * time.Second,
	} {
		_, paged := s.play(func(at time.Duration) bool { return at <= off }, func(at time.Duration) bool { return at > off })
		if paged < off+darkFor || paged > off+limit {
			t.Errorf("%+v: the rack went dark at %v, and paged at %v", s, off, paged)
		}
	}
}

func TestALeadersOwnStallsMakeNoHostSilent(t *testing.T) {
	for _, s := range []stalls{
		{1200 * time.Millisecond, 8 * time.Second, true},
		{2500 * time.Millisecond, 12 * time.Second, true},
		{40 * time.Second, time.Minute, true},
	} {
		// The agent takes 6 s to find the leader again. Its switch seems dead throughout.
		heard := func(at time.Duration) bool { return at < s.cycle || at%s.cycle >= 6*time.Second }
		if found, _ := s.play(heard, func(time.Duration) bool { return true }); found != 0 {
			t.Errorf("%+v: a finding at %v", s, found)
		}
	}
}
