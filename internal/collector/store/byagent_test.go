package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

func TestByAgentAgreesWithAScanThroughRetention(t *testing.T) {
	f, r := newFixture(t), rand.New(rand.NewPCG(5, 5))
	var x ByAgent
	var sent [60]uint64
	found := 0
	for round := range 150 {
		ids := make([]api.ReportID, 1+r.IntN(1+r.IntN(150)))
		for i := range ids {
			run := r.IntN(1 + r.IntN(len(sent)))
			sent[run]++
			ids[i] = api.ReportID{Run: uint64(run), N: sent[run]}
		}
		f.now = f.now.Add(time.Hour)
		f.upload(ids...)
		last := f.totals().Seq
		finding := api.Finding{ID: fmt.Sprint(r.IntN(60)), State: api.Closed, Reports: []uint64{last, 1 + r.Uint64N(last), last - r.Uint64N(min(last, 300))}}
		prune := Prune{Retention: keepAll(), ReportsBefore: f.now.Add(-day), FindingsBefore: f.now.Add(-3 * day)}
		f.change(Change{Findings: []api.Finding{finding}, Prune: &prune})
		f.view(func(tx *kv.Tx) error { _, err := x.Extend(tx, 1+r.IntN(80_000)); return err })
		for range 4 {
			q := ReportQuery{Agent: fmt.Sprint("hOST", r.IntN(len(sent))), After: r.Uint64N(1 + r.Uint64N(last)), Limit: 1 + r.IntN(20)}
			want := f.seqs(q)
			q.Index = &x
			if got := f.seqs(q); !slices.Equal(got, want) {
				t.Fatalf("round %d, %s after %d: got %v, want %v", round, q.Agent, q.After, got, want)
			}
			found += len(want)
		}
	}
	if found < 1000 || len(x.ends) < 10 || x.bytes > 3*f.totals().ReportBytes {
		t.Errorf("%d reports were compared, on %d stretches of %d bytes", found, len(x.ends), x.bytes)
	}
}
