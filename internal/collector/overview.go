package collector

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/web"
)

// overview also returns the full status that it was made from.
func (l *Leader) overview(ctx context.Context) (*api.Overview, *api.Status, error) {
	status, err := l.manager.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	now := l.Wall()
	queries := []store.FindingQuery{{State: api.Open}, {State: api.Closed, Since: now.Add(-api.MissedFor)}}
	for _, kind := range []api.Kind{api.Loss, api.Corruption, api.Delay, api.Congestion, api.Harm} {
		queries = append(queries, store.FindingQuery{Kind: kind, State: api.Closed, Since: now.Add(-24 * time.Hour), Newest: true, Limit: web.EndedListed})
	}
	// One read, so that a finding that closes meanwhile is not left out.
	findings, err := term.Read(ctx, l.Term, func(tx *kv.Tx) ([]api.Finding, error) {
		byID := map[string]api.Finding{}
		for _, q := range queries {
			page, _, err := store.Findings(tx, q)
			if err != nil {
				return nil, err
			}
			for _, f := range page {
				byID[f.ID] = f
			}
		}
		return slices.Collect(maps.Values(byID)), nil
	})
	if err != nil {
		return nil, nil, err
	}
	mutes, err := l.Mutes(ctx)
	return new(web.Summarize(*status, findings, mutes, now)), status, err
}

func (l *Leader) serveCoverage(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	device, port := p.Text("device"), p.Text("port")
	if err := p.Err(); err != nil {
		return err
	}
	fabric, err := l.manager.Fabric(r.Context())
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, web.Cover(fabric, device, port))
}
