package alert

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/api"
)

// deduplicating makes the rig's receiver one that drops repeated keys, and whose replies are lost while lossy says so.
func (r *rig) deduplicating(lossy func() bool) *[]Event {
	var taken []Event
	r.fail = func(e Event) error {
		if i := slices.IndexFunc(taken, func(old Event) bool { return old.Key == e.Key }); i < 0 {
			taken = append(taken, e)
		} else if old := taken[i]; old.Severity != e.Severity || old.Quiet != e.Quiet || !maps.Equal(old.Labels, e.Labels) {
			r.Errorf("the key %s stood for %+v, and then for %+v", e.Key, old.view, e.view)
		}
		if lossy() {
			return errors.New("504 Gateway Timeout")
		}
		return nil
	}
	return &taken
}

func (r *rig) rounds(n int) {
	for range n {
		r.elapsed += maxPause
		check(r.T, r.round())
	}
}

func TestLostRepliesHideNoChange(t *testing.T) {
	for name, test := range map[string]struct {
		steps []func(*api.Finding)
		want  string
	}{
		"turns critical":  {[]func(*api.Finding){warning, critical}, "firing warning, firing critical"},
		"is isolated":     {[]func(*api.Finding){shortlist, isolated}, "firing critical, updated critical"},
		"hovers":          {[]func(*api.Finding){critical, warning, critical, warning}, "firing critical, updated warning"},
		"is acknowledged": {[]func(*api.Finding){critical, taken}, "firing critical, acknowledged critical"},
		"is withdrawn":    {[]func(*api.Finding){critical, withdrawn}, "firing critical, resolved critical"},
	} {
		t.Run(name, func(t *testing.T) {
			r, lossy := newRig(t), true
			events := r.deduplicating(func() bool { return lossy })
			for _, step := range test.steps {
				r.put("a", step)
				r.rounds(2)
				r.failover()
			}
			lossy = false
			r.rounds(5)
			var got []string
			for _, e := range *events {
				got = append(got, fmt.Sprint(e.Change, " ", e.Severity))
			}
			if strings.Join(got, ", ") != test.want {
				t.Errorf("the receiver has %q, want %q", got, test.want)
			}
		})
	}
}

// Whichever replies are lost, a receiver that drops repeats ends up with the one alert that is due, and has paged if that is critical.
func TestReceiverEndsUpRightWhicheverRepliesAreLost(t *testing.T) {
	changes := []func(*api.Finding){warning, lost, shortlist, isolated, congested, taken, reopened, undecided}
	for seed := range uint64(500) {
		r, random, lossy := newRig(t), rand.New(rand.NewPCG(seed, 1)), true
		events := r.deduplicating(func() bool { return lossy && random.IntN(3) > 0 })
		for range 12 {
			r.put("a", changes[random.IntN(len(changes))])
			if r.rounds(random.IntN(3)); random.IntN(4) == 0 {
				r.failover()
			}
		}
		r.put("a", reopened, isolated, critical)
		lossy = false
		r.rounds(6)
		firing := map[string]bool{}
		for _, e := range *events {
			for _, labels := range e.replaces {
				delete(firing, fmt.Sprint(labels))
			}
			firing[fmt.Sprint(e.Labels)] = true
		}
		last := (*events)[len(*events)-1]
		paged := slices.ContainsFunc(*events, func(e Event) bool { return e.Change == Firing && maps.Equal(e.Labels, last.Labels) })
		if len(firing) != 1 || !paged || last.Quiet || last.Severity != api.Critical {
			for _, e := range *events {
				t.Logf("%s %s %+v", e.Key, e.Finding.Kind, e.view)
			}
			t.Fatalf("seed %d: paged is %v, and %v fire", seed, paged, firing)
		}
	}
}

func TestNoWallClockTimesAnAlert(t *testing.T) {
	for _, off := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		r := newRig(t)
		r.receiver.hold = func() time.Duration { return 2 * time.Minute }
		r.fail = func(Event) error { return errors.New("down") }
		r.put("a", closed, tested(api.Clean))
		f := r.findings["a"] // an earlier leader's clock was off the other way
		f.Started, f.LastSeen, f.Opened = f.Started.Add(-off), f.LastSeen.Add(-off), f.Opened.Add(-off)
		r.findings["a"] = f
		r.sender.wall = func() time.Time { return r.now().Add(off) }
		r.expect("")
		r.fail = func(Event) error { return nil }
		r.expect("a firing, a verified")
		r.sender.wall = r.now
		r.expect("")
		r.expect("a resolved")
	}
}

func TestAlertLeavesAsSoonAsTheFindingIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, heard := newMemory(), make(chan Change, 4)
		r := &receiver{batch: 1, parallel: 1, hold: func() time.Duration { return 0 }, send: func(_ context.Context, events []Event) error {
			heard <- events[0].Change
			return nil
		}}
		go newSender(r, store).run(t.Context())
		synctest.Wait()
		store.put("a", undecided)
		synctest.Wait()
		store.put("a", lost, closed)
		if synctest.Wait(); len(heard) != 2 { // no time has passed
			t.Errorf("%d events were sent, want firing and resolved", len(heard))
		}
	})
}
