package engine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// ReportSmallMTU says now and then that the host takes less than the fleet's MTU.
// Missed probes do not show that if its peers are as small.
func (e *Engine) ReportSmallMTU() {
	const every = 5 * time.Second
	if len(e.ledger.MTUs) == 0 || e.plan.Paused || e.now.Sub(e.host.toldMTU) < every {
		return
	}
	e.host.toldMTU = e.now
	detail := fmt.Sprint("it is ", slices.Min(slices.Collect(maps.Values(e.ledger.MTUs))))
	e.trouble(unvouched.Span{From: e.now, Until: e.now, Cause: api.SmallMTU, Detail: detail})
}
