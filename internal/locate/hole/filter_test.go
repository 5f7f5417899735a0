package hole_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/locate/hole"
)

const filtered, filterListed = "agg-0-0-1>tor-0-0-0", filtered + ",agg-0-0-1"

// A volley that no host vouches for makes the inquiry begin again, when the switch has no answers left for the rack.
func TestOneAnswerOverALinkCountsWhileTheLossGoesOn(t *testing.T) {
	r := newRig(t, pods, 0, at(filtered, nil))
	r.sparesAnswers = true
	r.run(6 * step)
	r.sparesAnswers, r.unvouched = false, true
	r.run(step)
	r.unvouched = false
	if r.run(8 * time.Second); !slices.Equal(r.places(), []string{filterListed}) {
		t.Errorf("got %q", r.places())
	}
}

// Surveys may have had all the answers that the switch would give the rack.
func TestASurveysAnswerOverALinkCountsToo(t *testing.T) {
	for name, c := range map[string]struct {
		at   func(*hole.Outage) time.Duration // from the outage's start
		want string
	}{
		"during the loss": {func(o *hole.Outage) time.Duration { return o.On.Length() / 2 }, filterListed},
		"before it":       {func(*hole.Outage) time.Duration { return -step }, filtered},
	} {
		r := newRig(t, pods, 0, at(filtered, nil))
		r.run(3500 * time.Millisecond)
		o := r.hunter.Outages()[0]
		r.Survey(1, o.On.From.Add(c.at(o)), "tor-0-0-0>agg-0-0-1")
		if r.run(step); !slices.Equal(r.places(), []string{c.want}) {
			t.Errorf("%s: got %q", name, r.places())
		}
	}
}
