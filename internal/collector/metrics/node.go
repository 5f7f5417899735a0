package metrics

import "dropsight/internal/collector/alert"

// Alerts adds how delivery to each receiver is going.
func (s *Scrape) Alerts(receivers []alert.Stats, missing bool) {
	sent := s.Counter("dropsight_alert_events_sent_total", "Changes to alerts that a receiver took.", "receiver")
	failed := s.Counter("dropsight_alert_failures_total", "Failed deliveries, which are retried.", "receiver")
	skipped := s.Counter("dropsight_alert_events_skipped_total", "Alerts given up, as too old.", "receiver")
	waiting := s.Gauge("dropsight_alert_events_waiting", "Changes to alerts that a receiver has yet to take.", "receiver")
	for _, r := range receivers {
		sent(float64(r.Sent), r.Receiver)
		failed(float64(r.Failed), r.Receiver)
		skipped(float64(r.Skipped), r.Receiver)
		waiting(float64(r.Waiting), r.Receiver)
	}
	s.Flag("dropsight_alert_receivers_missing", "1 on a leader that has no receiver, though an earlier one had.", missing)
}

// Flag adds a gauge that is 1 or 0.
func (s *Scrape) Flag(name, help string, set bool) {
	s.Gauge(name, help)(map[bool]float64{true: 1}[set])
}
