package collector

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestOverviewCountsEveryFaultThatNobodyHasSeenTo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, l := c.leader()
	var findings []api.Finding
	add := func(n int, f api.Finding) {
		for range n {
			f.ID, f.State = fmt.Sprint("f", len(findings)), api.Closed
			findings = append(findings, f)
		}
	}
	add(3, api.Finding{Kind: api.Loss, LastSeen: time.Now().Add(-2 * api.MissedFor)})
	add(1, api.Finding{Kind: api.Unknown, Cause: api.Unlocated, Severity: api.Critical, LastSeen: time.Now()})
	add(2, api.Finding{Kind: api.Congestion, Severity: api.Warning, LastSeen: time.Now()})
	add(250, api.Finding{Kind: api.Loss, LastSeen: time.Now()})
	c.must(l.Change(store.Change{Findings: findings}))
	for _, f := range findings[len(findings)-12:] {
		c.must(c.operator.Acknowledge(t.Context(), f.ID, api.Acknowledgement{By: "kim"}))
	}
	o, _, err := l.overview(t.Context())
	if c.must(err); o.MissedCount != 1+250-12 || len(o.Missed) != 200 || len(o.Ended) != 10 {
		t.Errorf("%d missed, of which %d are listed, and %d others", o.MissedCount, len(o.Missed), len(o.Ended))
	}
}
