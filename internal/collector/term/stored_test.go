package term

import (
	"testing"
	"time"

	"dropsight/internal/collector/store"
	"dropsight/internal/must"
)

func TestStoredClaimsNoTimeBeforeTheOldestReport(t *testing.T) {
	term, _ := withReports(t, 1)
	first := must.Get(Read(t.Context(), term, store.ReadReach)).All
	saved := term.Wall().Add(first.Sub(term.Timeline.Now()))
	if since := must.Get(term.Stored(t.Context())).AllSince; saved.Sub(since) > 100*time.Millisecond || since.Sub(saved) > 2*time.Second {
		t.Errorf("it claims all since %v, and the oldest is from %v", since, saved)
	}
}
