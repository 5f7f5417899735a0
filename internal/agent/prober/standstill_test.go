package prober

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestAStandstillHasNeitherTicksNorArrivals(t *testing.T) {
	const interval, step = 20 * time.Millisecond, 5 * time.Millisecond
	const from = 3 * time.Second
	for name, c := range map[string]struct{ noTicks, noArrivals, deafBefore, want time.Duration }{
		"the host stands still":   {noTicks: time.Second, noArrivals: time.Second, want: time.Second},
		"briefly":                 {noTicks: 60 * time.Millisecond, noArrivals: 60 * time.Millisecond, want: 60 * time.Millisecond},
		"the agent is stopped":    {noTicks: time.Second},
		"the cable is dead":       {noArrivals: time.Second},
		"and the agent then lags": {noTicks: time.Second, noArrivals: time.Second, deafBefore: 2 * time.Second},
	} {
		var s standstills
		var got time.Duration
		sign := func(at api.Instant) {
			if since, stood := s.sign(at, interval); stood {
				got += at.Sub(since)
			}
		}
		for now := step; now < 5*time.Second; now += step {
			if now <= from-c.deafBefore || now >= from+c.noArrivals {
				sign(instant(now))
				s.arrived = instant(now)
			}
			if now%interval == 0 && (now <= from || now >= from+c.noTicks) {
				sign(instant(now))
			}
		}
		if got != c.want {
			t.Errorf("%s: stood still for %v, want %v", name, got, c.want)
		}
	}
}
