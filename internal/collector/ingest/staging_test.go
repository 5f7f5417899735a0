package ingest

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestBacklogsWaitAtTheirFirstPartWhileOthersWouldFillTheStaging(t *testing.T) {
	const size, parts = 256 << 10, 8
	var s Staging
	entered := 0
	count := func() (int, error) { return entered, nil }
	for range 4000 {
		if s.Enter(api.Part{N: 1, Of: parts}, size, count) == nil {
			entered++
		}
	}
	if entered < 100 || entered*parts*size > store.MaxStaged {
		t.Errorf("%d backlogs were let in", entered)
	}
	if err := s.Enter(api.Part{N: 2, Of: parts}, size, count); err != nil {
		t.Errorf("one that is under way gets %v", err)
	}
	entered, s.counted = entered-1, s.counted.Add(-2*recountEvery)
	if err := s.Enter(api.Part{N: 1, Of: parts}, size, count); err != nil {
		t.Errorf("once one has finished, the next gets %v", err)
	}
}
