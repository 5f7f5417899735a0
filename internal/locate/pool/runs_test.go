package pool

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestOnlyAHeldUpTailIsRarerThanOtherRuns(t *testing.T) {
	const quiet = 30 * time.Microsecond
	for q, want := range map[api.Queue]bool{
		{Delay: time.Millisecond, Quiet: quiet, Runs: 1, Tail: true}: true,
		{Delay: quiet, Quiet: quiet, Runs: 1, Tail: true}:            false,
		{Delay: time.Millisecond, Quiet: quiet, Runs: 9, Tail: true}: false,
	} {
		h := &Hit{Hit: api.Hit{Kind: api.Loss, Sent: 128, Harmed: 20, Queue: &q}}
		if h.class = h.classify(); h.leastBaseline() < leastBaseline != want {
			t.Errorf("%+v has the baseline %g", q, h.leastBaseline())
		}
	}
}
