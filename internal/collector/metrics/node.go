package metrics

import (
	rtmetrics "runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/collector/alert"
)

// Alerts adds how delivery to each receiver is going.
func (s *Scrape) Alerts(receivers []alert.Stats) {
	sent := s.Counter("dropsight_alert_events_sent_total", "Changes to alerts that a receiver took.")
	failed := s.Counter("dropsight_alert_failures_total", "Failed deliveries, which are retried.")
	skipped := s.Counter("dropsight_alert_events_skipped_total", "Alerts given up, as too old or too many.")
	waiting := s.Gauge("dropsight_alert_events_waiting", "Changes to alerts that a receiver has yet to take.")
	for _, r := range receivers {
		sent(float64(r.Sent), "receiver", r.Receiver)
		failed(float64(r.Failed), "receiver", r.Receiver)
		skipped(float64(r.Skipped), "receiver", r.Receiver)
		waiting(float64(r.Waiting), "receiver", r.Receiver)
	}
}

// Process adds what the process costs.
func (s *Scrape) Process() {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // cannot fail for the process itself
	s.Counter("process_cpu_seconds_total", "User and system CPU time.")(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds())
	samples := []rtmetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/sched/goroutines:goroutines"}}
	rtmetrics.Read(samples)
	s.Gauge("go_gc_heap_live_bytes", "Heap in use after the last garbage collection.")(float64(samples[0].Value.Uint64()))
	s.Gauge("go_goroutines", "Goroutines that exist.")(float64(samples[1].Value.Uint64()))
}
