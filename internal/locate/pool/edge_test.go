package pool_test

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

func TestASampleEndsWhereItWouldLackOtherHits(t *testing.T) {
	f := newFleet(t)
	for i := range 2 { // two receivers' merged trains, which overlap by half
		w := f.Flow(f.Hosts[0], f.Hosts[100+i], f.rng)
		trace, _ := f.fabric.Trace(w.Tuple, nil)
		at := start.Add(time.Duration(i+1) * time.Second)
		hit := api.Hit{Kind: api.Loss, Tuple: w.Tuple, Trains: 20, Sent: 2000, Harmed: 100, At: at, Until: at.Add(2 * time.Second)}
		f.Add(&pool.Hit{Hit: hit, Seq: 1, Arrived: hit.Until, Route: trace.Route, Earlier: trace.Route})
	}
	for until, want := range map[time.Duration]time.Duration{1500 * time.Millisecond: 2 * time.Second, time.Minute: 4 * time.Second} {
		sample := f.Sample(f.During(interval.Of(start, start.Add(until))), false, most, start.Add(time.Minute))
		if end := sample[len(sample)-1].At.Sub(start); end > want || end < want-200*time.Millisecond {
			t.Errorf("the sample of the hits that begin within %v ends at %v, want %v", until, end, want)
		}
	}
}
