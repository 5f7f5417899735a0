package collector

import (
	"context"
	"errors"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/metrics"
	"dropsight/internal/collector/store"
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
		c.HandleLeader("GET "+api.PathCoverage, creds.Viewer, (*Leader).serveCoverage)
		c.HandleLeader("GET "+api.PathLoss, creds.Viewer, query(func(l *Leader, ctx context.Context) (loss api.Fabric, err error) {
			loss.Racks, loss.Loss = l.RackLoss()
			return loss, l.confirm(ctx)
		}))
		c.Handle("GET "+metrics.Path, creds.Viewer, &exporter{c: c, alerts: alerts})
		c.OnLead(func(ctx context.Context, l *Leader) { alerts.Run(ctx, alertStore{l}) })
	}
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
