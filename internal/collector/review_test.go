package collector

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/linkloss"
	"dropsight/internal/collector/review"
	"dropsight/internal/collector/store"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
)

func (c *cluster) review(query string) (*api.Review, error) {
	var answer api.Review
	return &answer, c.viewer.Do(c.Context(), http.MethodGet, api.PathReview+"?"+query, nil, &answer)
}

func TestAReviewAndItsLabelsOutlastTheirLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeHosts)
	for _, n := range c.nodes {
		n.Labels = api.Labels{"cluster": {"a": "east"}}
	}
	c.start(c.nodes...)
	_, l := c.leader()
	c.eventually("the file's labels are saved", func() bool { r, err := c.review(""); return err == nil && r.By == "cluster" })
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathLabels, api.Labels{"Data Hall": {"A": "1", "B": "2", "c": "2"}}, nil))
	inUse, err := l.manager.Topology(t.Context())
	c.must(err)
	a, _ := inUse.Named("a")
	began := time.Now().Add(-time.Hour).Truncate(time.Minute)
	f := api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, LossRate: 0.01, Link: new(inUse.API(inUse.Devices[a].In[0]))}
	f.Started, f.LastSeen = began, began.Add(150*time.Second)
	c.must(l.Change(store.Change{Findings: []api.Finding{f}}))
	c.failOver()

	r, err := c.review("by=data-hall")
	c.must(err)
	if len(r.Groups) != 2 || r.Groups[0].BadMinutes != 3 || r.Groups[1].BadMinutes != 0 || r.Groups[1].GoodMinutes != 0 ||
		len(r.Worst) != 1 || *r.Worst[0].Link != *f.Link {
		t.Errorf("%+v", r)
	}
	for query, status := range map[string]int{
		"by=cluster": 404, "since=x": 400, "since=2999-01-01T00:00:00Z": 400, "since=1999-01-01T00:00:00Z": 400,
	} {
		if _, err := c.review(query); client.StatusOf(err) != status {
			t.Errorf("%s: %v, want %d", query, err, status)
		}
	}
}

// BenchmarkNextQuestions times review and impact among 3,990 hosts, with a year of 100 faults a day.
func BenchmarkNextQuestions(b *testing.B) {
	spec := clos.Spec{Hosts: [][][]int{make([][]int, 3)}, ECMP: 16, AggUplinks: 4}
	for i := range 3 * 70 {
		spec.Hosts[0][i%3] = append(spec.Hosts[0][i%3], 19)
	}
	fabric := clostest.Topology(b, spec)
	c := newCluster(b, 1, string(fabric.CSV()))
	c.nodes[0].Log = slog.New(slog.DiscardHandler)
	c.start(c.nodes...)
	_, l := c.leader()
	rates := slices.Repeat([]float64{36_000}, len(fabric.Links))
	counts := linkloss.NewMeter(fabric).Measure(linkloss.Period{Length: 24 * time.Hour, Rates: rates})
	diary, size := map[string][]byte{}, 0
	for day := range 365 {
		at := time.Now().AddDate(0, 0, day-365)
		sample := review.Sample{At: at, Loss: linkloss.Stretch{From: at, Until: at.Add(24 * time.Hour), Counts: counts}}
		notes, err := review.Enter(func(name string) []byte { return diary[name] }, sample, 366*24*time.Hour)
		c.must(err)
		c.must(l.Change(store.Change{Notes: notes}))
		for name, note := range notes {
			size, diary[name] = size+len(note)-len(diary[name]), note
		}
		findings := make([]api.Finding, 100)
		for i := range findings {
			n := 100*day + i
			at := time.Now().AddDate(0, 0, day-365).Add(time.Duration(i) * 14 * time.Minute)
			f := api.Finding{ID: fmt.Sprint("f", n), Kind: api.Loss, State: api.Closed, Started: at, LastSeen: at.Add(time.Minute)}
			f.Link, f.LossRate = new(fabric.API(fabric.Devices[n*n%len(fabric.Devices)].Out[0])), 1e-3
			f.Tuples, f.Why = make([]api.Tuple, 32), fmt.Sprintf("%2000s", "")
			fabric.Identify(&f)
			findings[i] = f
		}
		c.must(l.Change(store.Change{Findings: findings}))
	}
	b.Logf("%d links, and a diary of %d MB", len(counts), size/1e6)
	year := time.Now().AddDate(-1, 0, 0).UTC().Format(time.RFC3339)
	for name, path := range map[string]string{
		"month": api.PathReview, "year": api.PathReview + "?since=" + year, "impact": api.PathImpact + "?finding=f7",
	} {
		b.Run(name, func(b *testing.B) {
			began := time.Now()
			c.must(c.viewer.Do(b.Context(), http.MethodGet, path, nil, nil))
			b.Log("the first took", time.Since(began))
			for b.Loop() {
				c.must(c.viewer.Do(b.Context(), http.MethodGet, path, nil, nil))
			}
		})
	}
}
