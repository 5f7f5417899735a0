package verify

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
)

func TestAHealthyUplinkIsCleanWithinAMinuteAtALowLimit(t *testing.T) {
	f := &bySize{fabric: newFabric(newTopology(t, shape{1, 3, 2, 3, 1, 1}), 1), t: t}
	f.spare = 2600 // what --max-mbit 40 leaves
	if v := Cable(t.Context(), f.fleet(), f.link(cables[1]), nil, f.random); v.Outcome != api.Clean {
		t.Fatalf("%s: %s", v.Outcome, v.Summary)
	}
	var late error
	if f.elapsed > time.Minute {
		late = fmt.Errorf("the test takes %v", f.elapsed.Round(time.Second))
	}
	known.Expect(t, "verify-slow-at-low-limit", "the test takes", late)
}
