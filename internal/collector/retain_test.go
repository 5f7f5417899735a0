package collector

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/timeline"
)

func TestALeaderWhoseTimelineJumpsRemovesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "")
	c.nodes[0].Retention.ReportAge, c.nodes[0].Retention.FindingAge = time.Minute, time.Minute
	c.start(c.nodes...)
	_, l := c.leader()
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 10)))
	c.must(l.Change(store.Change{Findings: []api.Finding{{ID: "f", State: api.Closed}}}))
	l.Timeline.Lead(nil, l.Timeline.Now().Add(2*365*24*time.Hour))
	c.eventually("the leader has counted some time", func() bool {
		totals, err := l.Totals(t.Context())
		return err == nil && totals.Ran > 1500*time.Millisecond
	})
	if reports, findings := len(c.reports()), len(c.findings()); reports != 10 || findings != 1 {
		t.Errorf("%d reports and %d findings are left", reports, findings)
	}
	if kept := c.status().Stored; kept.AllSince.IsZero() || kept.RareSince != kept.AllSince {
		t.Errorf("the status says that they reach back to %+v", kept)
	}
}

func TestFollowingGoesOnAfterEachRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "")
	n := c.nodes[0]
	backup, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	c.must(err)
	defer backup.Close()
	c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathBackup, nil, backup))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	shown := make(chan string, 8)
	go func() {
		_ = c.viewer.Follow(ctx, client.Filter{}, func(f *api.Finding) error { shown <- f.ID; return nil }, func(error) {})
	}()
	for _, id := range []string{"before", "after one restore", "after another"} {
		_, l := c.leader()
		c.must(l.Change(store.Change{Findings: []api.Finding{{ID: id}}}))
		c.eventually("it shows the finding "+id, func() bool { return len(shown) > 0 && <-shown == id })
		c.stop(n)
		n.Dir = t.TempDir()
		_, err = backup.Seek(0, 0)
		c.must(err)
		c.restore(n.Dir, backup)
		c.start(n)
	}
}

func TestAFindingListsNoReportThatIsGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, l := c.leader()
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 2)))
	c.must(l.Change(store.Change{Findings: []api.Finding{{ID: "early", State: api.Closed, Reports: []uint64{2}}}}))
	c.must(l.Change(store.Change{Prune: &store.Prune{Retention: DefaultRetention(), ReportsBefore: l.Timeline.Now()}}))
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 3)))
	c.must(l.Change(store.Change{Findings: []api.Finding{{ID: "late", State: api.Closed, Reports: []uint64{1, 2, 3}}}}))
	f, err := c.viewer.Finding(t.Context(), "late")
	c.must(err)
	given, err := c.viewer.Reports(t.Context(), client.ReportFilter{Finding: "late"})
	if err != nil || !slices.Equal(f.Reports, []uint64{2, 3}) || len(given) != 2 {
		t.Errorf("it lists %v, and %d are given: %v", f.Reports, len(given), err)
	}
}

func TestANodeWithNothingButTheStoreKeepsTheGroupsWallClock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	n, l := c.leader()
	// The timeline began on a clock that was 2 h fast, and has long been put right.
	l.Timeline.Follow(timeline.Sample{Reading: timeline.Reading{Now: l.Timeline.Now().Add(2 * time.Hour), Skew: -2 * time.Hour}, Sent: clock.Mono(), Received: clock.Mono()})
	l.DateGaps()
	c.stop(n)
	c.must(os.RemoveAll(filepath.Join(n.Dir, "timeline.db")))
	c.start(n)
	if _, l = c.leader(); time.Until(l.Wall()).Abs() > time.Hour {
		t.Errorf("the group takes it to be %v", l.Wall())
	}
}
