package analysis

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/seam"
)

func TestTopologiesThatComeFasterThanALocatorStartsHoldUpNoFinding(t *testing.T) {
	t.Parallel()
	r := start(t, oneRack, func(in seam.Input, _ bool) {
		if in.Roster != nil { // a large fleet's start
			time.Sleep(200 * time.Millisecond)
		}
	})
	ctx, stop := context.WithCancel(t.Context())
	var loading sync.WaitGroup
	defer loading.Wait()
	defer stop()
	loading.Go(func() {
		for i := 0; clock.Sleep(ctx, 20*time.Millisecond); i++ {
			r.load(oneRack + fmt.Sprintf("spare%d,switch,lo,,,\n", i))
		}
	})
	r.flip(7)
	termtest.Eventually(t, "the flip has a finding", func() bool { return len(r.findings(store.FindingQuery{})) > 0 })
}
