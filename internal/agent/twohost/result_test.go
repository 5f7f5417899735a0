package twohost

import (
	"net/netip"
	"testing"
	"time"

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

func TestWhatAHostMissedWhileItStoodStillIsNotItsDrop(t *testing.T) {
	const still = 50 * time.Millisecond
	missed := api.Counters{Received: 990, HostSide: 10}
	for name, c := range map[string]struct {
		update
		hostSide uint64
		paused   bool
	}{
		"it stood still": {update{Counters: missed, Still: still}, 0, true},
		"it did not":     {update{Counters: missed}, 10, false},
		"nothing missed": {update{Counters: api.Counters{Received: 1000}, Still: still}, 0, false},
		"it also had drops": {
			update{Counters: missed, Still: still, Host: []api.HostEvent{{Cause: api.Overload}}}, 10, false,
		},
	} {
		r := Result{Out: Direction{To: netip.MustParseAddr(listenerAddr), Counters: api.Counters{Sent: 1000}}}
		r.add(c.update, &r.Out, &r.In)
		r.allowForStandstills()
		got := r.Out.Counters
		if got.HostSide != c.hostSide || got.HostSide+got.Unknown != c.Counters.HostSide ||
			r.had(r.Out.To, api.Paused) != c.paused {
			t.Errorf("%s: got %+v and %+v", name, got, r.Host)
		}
	}
}
