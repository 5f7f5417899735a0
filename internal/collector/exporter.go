package collector

import (
	"context"
	"net/http"
	"time"

	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/metrics"
)

const (
	// scrapeWait is how long a scrape waits for the leader to hear from a majority.
	scrapeWait = 3 * time.Second
	// scrapeLimit is how long a busy leader has for all of it. Prometheus waits 10 s by default.
	scrapeLimit = 8 * time.Second
)

// exporter serves a node's metrics. A node that cannot show that it leads says nothing about the fleet.
type exporter struct {
	c      *Collector
	alerts *alert.Alerter
	probes metrics.Probes
}

func newExporter(c *Collector, alerts *alert.Alerter) http.Handler {
	return metrics.Handler((&exporter{c: c, alerts: alerts}).fill)
}

func (e *exporter) fill(s *metrics.Scrape) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeLimit)
	defer cancel()
	l := e.c.Leader()
	leading := l != nil && e.fleet(ctx, l, s) == nil
	if !leading {
		e.probes.Forget()
	}
	stats := e.c.Stats()
	s.Flag("dropsight_leader", "1 on the node that leads and has a majority. Only it reports on the fleet.", leading)
	s.Counter("dropsight_leaderships_total", "Times that this node became the leader.")(float64(stats.Terms))
	s.Gauge("dropsight_connections", "Open connections to this node.")(float64(stats.Connections))
	s.Counter("dropsight_heartbeats_total", "Agents' heartbeats that this node answered.")(float64(stats.Heartbeats))
	s.Counter("dropsight_reports_acknowledged_total", "Reports that this node acknowledged, repeats included.")(float64(stats.Reports))
	s.Counter("dropsight_uploads_refused_total", "Uploads turned away for load, which agents send again.")(float64(stats.Refused))
	s.Alerts(e.alerts.Stats(), e.alerts.Missing())
}

// fleet adds all of the leader's metrics, or none.
func (e *exporter) fleet(ctx context.Context, l *Leader, s *metrics.Scrape) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unconfirmed := time.AfterFunc(scrapeWait, cancel)
	ctx, err := l.Confirmed(ctx)
	unconfirmed.Stop()
	if err != nil {
		return err
	}
	overview, status, err := l.overview(ctx)
	if err != nil {
		return err
	}
	fabric, err := l.manager.Fabric(ctx)
	if err != nil {
		return err
	}
	totals, err := l.Totals(ctx)
	if err != nil {
		return err
	}
	s.Overview(overview)
	s.Fabric(fabric)
	latency := l.manager.RackLatency()
	s.Latency(latency)
	s.RoundTrips(l.manager.RoundTripHistograms())
	found := l.analysis.Latest()
	s.Analysis(found.Failures, found.Behind)
	s.Agents(&e.probes, status.Agents, latency.UnansweredProbes)
	stored := s.Gauge("dropsight_stored_bytes", "What retention counts against its limits.", "data")
	stored(float64(totals.ReportBytes), "reports")
	stored(float64(totals.FindingBytes), "findings")
	return nil
}
