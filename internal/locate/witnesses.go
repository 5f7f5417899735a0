package locate

import "time"

// Most of a heavy fault's hits are not traced, so it is placed by who lost probes and who did not.
// While only some receivers have reported, the links to those look like the fault.

// awaitsWitnesses reports whether a heavy fault's verdict should wait for hosts that are behind with their reports.
// Those that stay away longer are left to blindTo. A weak fault's hits are traced, and it does not wait.
func (l *Locator) awaitsWitnesses(c channel, v *verdict) bool {
	const (
		heavyRate, heavyHits = 0.0012, 32
		longest              = 10 * time.Second
		slack                = 500 * time.Millisecond // between a busy agent's reports
	)
	if c != hole && (v.rate < heavyRate || len(v.clues) < heavyHits) || l.now.Sub(v.from) > longest {
		return false
	}
	// Every host must have been heard from since the first hits were due, and be keeping up with the later ones.
	need := max(v.from.Add(reportLag), min(v.until.Add(reportLag-slack), l.now.Add(-l.hosts.interval-slack)))
	behind := filter(l.hosts.all, func(h *host) bool {
		known := max(h.caughtUp, h.lastReport)
		return known > v.from.Add(-longest) && known < need
	})
	if 50*len(behind) > len(l.hosts.all) {
		l.awaited = l.now
	}
	// A host that is back may send a heartbeat just before it says what it missed.
	return l.now.Sub(l.awaited) < slack
}
