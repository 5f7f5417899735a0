package collector

import (
	"context"
	"errors"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/metrics"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/web"
	"dropsight/internal/creds"
)

// OnCall returns a Config.Extend that adds the page, the metrics and the alerts.
func OnCall(alerts *alert.Alerter) func(*Collector) {
	return func(c *Collector) {
		for _, pattern := range web.PagePatterns() {
			c.Handle(pattern, creds.Viewer, web.Page())
		}
		c.Handle("GET "+web.PathSession, creds.Viewer, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			web.Session{Operator: c.cfg.Credentials.PeerRole(r.TLS).Can(creds.Operator)}.ServeHTTP(w, r)
		}))
		c.HandleLeader("GET "+api.PathOverview, creds.Viewer, query(func(l *Leader, ctx context.Context) (*api.Overview, error) {
			overview, _, err := l.overview(ctx)
			return overview, err
		}))
		c.HandleLeader("GET "+api.PathLoss, creds.Viewer, query(func(l *Leader, ctx context.Context) (loss api.Fabric, err error) {
			loss.Racks, loss.Loss = l.RackLoss()
			return loss, l.confirm(ctx)
		}))
		c.Handle("GET "+metrics.Path, creds.Viewer, &exporter{c: c, alerts: alerts})
		c.OnLead(func(ctx context.Context, l *Leader) { alerts.Run(ctx, alertStore{l}) })
	}
}

// overview also returns the full status that it was made from.
func (l *Leader) overview(ctx context.Context) (*api.Overview, *api.Status, error) {
	status, err := l.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	now := clock.Wall().UTC()
	queries := []store.FindingQuery{{State: api.Open}}
	for _, kind := range []api.Kind{api.Loss, api.Corruption, api.Delay} {
		queries = append(queries, store.FindingQuery{Kind: kind, State: api.Closed, Since: now.Add(-24 * time.Hour), Newest: true, Limit: 10})
	}
	// One read, so that a finding that closes meanwhile is listed once.
	findings, err := read(ctx, l, func(tx *kv.Tx) (findings []api.Finding, err error) {
		for _, q := range queries {
			page, _, err := store.Findings(tx, q)
			if err != nil {
				return nil, err
			}
			findings = append(findings, page...)
		}
		return findings, nil
	})
	if err != nil {
		return nil, nil, err
	}
	mutes, err := l.Mutes(ctx)
	return new(web.Summarize(*status, findings, mutes, now)), status, err
}

// alertStore is a Leader as an alert.Store.
type alertStore struct{ *Leader }

func (s alertStore) Changes(ctx context.Context, after uint64) ([]api.Finding, error) {
	return s.Findings(ctx, store.FindingQuery{After: after, Limit: defaultPage})
}

func (s alertStore) Open(ctx context.Context) ([]api.Finding, uint64, error) {
	totals, err := s.Totals(ctx)
	if err != nil {
		return nil, 0, err
	}
	open, err := s.Findings(ctx, store.FindingQuery{State: api.Open})
	return open, totals.Revision, err
}

func (s alertStore) Finding(ctx context.Context, id string) (*api.Finding, error) {
	f, err := s.Leader.Finding(ctx, id)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	return f, err
}
