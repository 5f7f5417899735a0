package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

// A train has only seven jumbo frames, so one random loss in seven is its last. Its bytes take a while to pass, too.
func TestRandomLossOfJumboFramesIsNoQueue(t *testing.T) {
	for name, c := range map[string]struct {
		tailEvery, lost int
		queue           bool
	}{"random frames": {7, 1, false}, "tails": {1, 3, true}} {
		d := newDesk(t)
		hits := d.hits(overUplink, 28, c.lost, 0)
		for i, h := range hits {
			h.Sent, h.Size, h.At = 7, 9000, at(0.4*float64(i))
			h.Queue = &api.Queue{Runs: 1, Tail: i%c.tailEvery == 0, Wait: time.Millisecond, Delay: time.Millisecond, Quiet: 20 * time.Microsecond}
		}
		if is, _ := congested(marksOf(hits, 2)); is != c.queue {
			t.Errorf("%s: taken for a queue is %v", name, is)
		}
	}
}
