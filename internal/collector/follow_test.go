package collector

import (
	"context"
	"errors"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
)

func TestFollowShowsTheEndOfAFindingThatLeavesItsFilter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "")
	_, l := c.leader()
	c.must(l.Change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Harm, State: api.Open}}}))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	ended := errors.New("it has ended")
	err := c.viewer.Follow(ctx, client.Filter{Kind: api.Harm}, func(f *api.Finding) error {
		switch {
		case f.ID != "f":
			return errors.New("it shows a finding that never fitted")
		case f.State == api.Closed:
			return ended
		}
		return l.Change(store.Change{Findings: []api.Finding{{ID: "other", Kind: api.Loss, State: api.Closed}, {ID: "f", Kind: api.Loss, State: api.Closed}}})
	}, func(error) {})
	if !errors.Is(err, ended) {
		t.Error(err)
	}
}
