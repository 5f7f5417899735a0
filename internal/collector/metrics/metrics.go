// Package metrics turns a collector's state into Prometheus metrics.
//
// No series is per pair, per port or per host. Their number follows the racks and the open faults.
package metrics

import (
	"net/http"
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Path is where every collector serves its metrics, to viewers.
const Path = "/metrics"

// Handler serves what fill adds to each scrape, and the metrics of the process.
func Handler(fill func(*Scrape)) http.Handler {
	registry := prometheus.NewRegistry()
	liveHeap := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/gc/heap/live:bytes$`)}
	registry.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(liveHeap)),
		source(fill),
	)
	// One bad series, such as two racks of one name, must not hide the rest.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

// source is an unchecked collector, since a node has the fleet's metrics only while it leads.
type source func(*Scrape)

func (source) Describe(chan<- *prometheus.Desc) {}

func (fill source) Collect(out chan<- prometheus.Metric) { fill(&Scrape{out}) }

// Scrape takes the metrics of one request.
type Scrape struct {
	out chan<- prometheus.Metric
}

// Add adds one series to a metric, with a value for each of its labels.
type Add func(value float64, labels ...string)

// Gauge declares a metric that goes up and down.
func (s *Scrape) Gauge(name, help string, labels ...string) Add {
	return s.declare(prometheus.NewDesc(name, help, labels, nil), prometheus.GaugeValue)
}

// Counter declares a metric that only grows while the process lives.
func (s *Scrape) Counter(name, help string, labels ...string) Add {
	return s.declare(prometheus.NewDesc(name, help, labels, nil), prometheus.CounterValue)
}

func (s *Scrape) declare(desc *prometheus.Desc, kind prometheus.ValueType) Add {
	return func(value float64, labels ...string) {
		m, err := prometheus.NewConstMetric(desc, kind, value, labels...)
		if err != nil {
			m = prometheus.NewInvalidMetric(desc, err)
		}
		s.out <- m
	}
}
