package locate

import (
	"time"

	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/pool"
)

// seekReturns shows the meter where whole trains have lately vanished, since a drained link may have come back dead.
// It comes before they are weighed, or lead an inquiry.
func (l *Locator) seekReturns() {
	const lately, most = 8 * time.Second, 512
	if l.traces.unstable {
		return
	}
	var losses []exposure.Loss
	for _, h := range pool.Spread(l.pools[0].Wholes(l.now.Add(-lately)), most) {
		if h.Mapped() && h.Dark > 0 && l.now.Sub(h.At) < lately {
			losses = append(losses, exposure.Loss{Route: h.Route, At: h.At, Reached: int(h.Reached)})
		}
	}
	l.meter.Vanished(losses)
}
