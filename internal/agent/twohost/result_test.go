package twohost

import (
	"testing"

	"dropsight/internal/api"
)

func TestProbesThatAHostRefusedHideNoLoss(t *testing.T) {
	for counters, want := range map[api.Counters]bool{
		{Sent: 1000, Received: 1000, HostSide: 60}:             true,
		{Sent: 1000, Received: 995, Lost: 5, Late: 5}:          true,
		{Sent: 1000, Received: 995, Lost: 5, HostSide: 60}:     false,
		{Sent: 1000, Received: 750, HostSide: 250}:             false,
		{Sent: 1000, Received: 950, Unknown: 50, HostSide: 60}: false,
	} {
		r := Result{Out: Direction{Counters: counters}, In: Direction{Counters: api.Counters{Sent: 1, Received: 1}}}
		if r.Clean() != want {
			t.Errorf("%+v: clean is %v", counters, !want)
		}
	}
}
