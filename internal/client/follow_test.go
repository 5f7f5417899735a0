package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
)

func TestFollowShowsTheEndOfAFindingThatLeavesItsSpan(t *testing.T) {
	for _, filter := range []Filter{{Since: time.Now()}, {Until: time.Now()}} {
		f := clienttest.NewFleet(t)
		var shown atomic.Bool
		node := f.Serve(func(w http.ResponseWriter, r *http.Request) {
			var findings []api.Finding
			if query := r.URL.Query(); !shown.Load() {
				findings = []api.Finding{{ID: "a", State: api.Open, Revision: 1}}
			} else if !query.Has("since") && !query.Has("until") {
				findings = []api.Finding{{ID: "a", State: api.Closed, Revision: 2}}
			}
			_ = json.NewEncoder(w).Encode(findings)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		ended := errors.New("the end was shown")
		err := believing(f, node).Follow(ctx, filter, func(f *api.Finding) error {
			if shown.Store(true); f.State == api.Closed {
				return ended
			}
			return nil
		}, func(error) {})
		if cancel(); !errors.Is(err, ended) {
			t.Errorf("with %+v: %v", filter, err)
		}
	}
}
