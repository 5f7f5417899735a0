package locate

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// testsLost lays a report's test losses over the topology, for the findings to time their starts by.
func (l *Locator) testsLost(r *api.SavedReport) {
	for _, loss := range r.TestLosses[:min(len(r.TestLosses), api.MaxTestLosses)] {
		if t, ok := l.fabric.Trace(loss.Tuple, loss.Path); ok && t.Conflict == nil {
			hit := api.Hit{Kind: api.Loss, Tuple: loss.Tuple, Trains: 1, Sent: loss.Sent, Harmed: loss.Harmed, At: loss.At}
			l.findings.TestLost(&pool.Hit{Hit: hit, Arrived: r.Saved, Route: t.Route, Earlier: t.Route})
		}
	}
}
