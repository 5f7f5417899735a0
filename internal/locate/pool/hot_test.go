package pool_test

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestACrowdTurnsAwayOnlyTheFollowUpsOnBusyLinks(t *testing.T) {
	f := newFleet(t)
	busy := f.uplink()
	f.harm[busy] = 0.039
	played := f.play(4)
	for _, h := range f.During(played) { // as when standing faults have used up half of the traces
		untraced := &pool.Hit{Hit: h.Hit, Seq: 1, Arrived: h.Arrived, Route: h.Route.Untraced(), Earlier: h.Earlier}
		f.Add(untraced)
	}
	f.Crowded = true
	f.NoteSpots(played, most)
	for range 2000 {
		src := f.Hosts[f.rng.IntN(len(f.Hosts))]
		w := f.Flow(src, f.Other(src, f.rng), f.rng)
		trace, _ := f.fabric.Trace(w.Tuple, f.Trace(w, f.now))
		hit := api.Hit{Kind: api.Loss, Tuple: w.Tuple, Sent: 100, Harmed: 1, At: f.now, Retest: true}
		wanted := f.Wants(&pool.Hit{Hit: hit, Route: trace.Route, Earlier: trace.Untraced()})
		if onBusy := slices.Contains(w.Links, busy); wanted == onBusy {
			t.Fatalf("a follow-up's loss is on the busy link: %v, and is wanted: %v", onBusy, wanted)
		}
	}
}
