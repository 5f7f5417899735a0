// Package metrics puts a collector's state into Prometheus's text format.
//
// No series is per pair, per port or per host. Their number follows the racks that lose probes and the open link faults.
// The package uses Prometheus's encoder without its client library, whose start-up work every agent would pay for.
package metrics

import (
	"net/http"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
)

// Path is where every collector serves its metrics, to viewers.
const Path = "/metrics"

// Scrape is the metrics of one request.
type Scrape struct {
	families []*dto.MetricFamily
}

// Add adds one series to a metric. labels are names and values in turn.
type Add func(value float64, labels ...string)

// Gauge declares a metric that goes up and down.
func (s *Scrape) Gauge(name, help string) Add { return s.declare(name, help, dto.MetricType_GAUGE) }

// Counter declares a metric that only grows while the process lives.
func (s *Scrape) Counter(name, help string) Add { return s.declare(name, help, dto.MetricType_COUNTER) }

func (s *Scrape) declare(name, help string, kind dto.MetricType) Add {
	family := &dto.MetricFamily{Name: &name, Help: &help, Type: &kind}
	s.families = append(s.families, family)
	return func(value float64, labels ...string) {
		m := &dto.Metric{Gauge: &dto.Gauge{Value: &value}}
		if kind == dto.MetricType_COUNTER {
			m = &dto.Metric{Counter: &dto.Counter{Value: &value}}
		}
		for i := 0; i < len(labels); i += 2 {
			m.Label = append(m.Label, &dto.LabelPair{Name: new(labels[i]), Value: new(labels[i+1])})
		}
		family.Metric = append(family.Metric, m)
	}
}

// ServeHTTP writes the metrics that have series.
func (s *Scrape) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	for _, family := range s.families {
		if len(family.Metric) > 0 {
			_, _ = expfmt.MetricFamilyToText(w, family) // Prometheus has gone
		}
	}
}
