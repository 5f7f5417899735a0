package collector

import "time"

// locate discards heartbeats: no locator is linked yet.
func (l *Leader) locate() {
	for pause(l.ctx, time.Second, nil) {
		l.analysis.take()
	}
}
