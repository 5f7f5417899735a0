package collector

import (
	"context"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/metrics"
	"dropsight/internal/collector/openapi"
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
		c.HandleLeader("GET "+api.PathCoverage+withQuery, creds.Viewer, (*Leader).serveCoverage)
		c.HandleLeader("GET "+api.PathLoss, creds.Viewer, query(func(l *Leader, ctx context.Context) (loss api.Fabric, err error) {
			loss.Racks, loss.Loss = l.manager.RackLoss()
			return loss, l.Confirm(ctx)
		}))
		c.Handle("GET "+metrics.Path, creds.Viewer, newExporter(c, alerts))
		c.Handle("GET "+openapi.Path, creds.Viewer, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			httpapi.WriteBody(w, http.StatusOK, httpapi.ContentJSON, openapi.Description())
		}))
		c.addAlerts(alerts)
	}
}
