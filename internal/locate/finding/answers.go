package finding

import (
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// answersAgain reports whether a switch that was silent towards the end of an outage answered traces just after it.
// Routes then still lead to it. Few traces ask beyond a switch at the top of their way, so they may not show that it forwards.
func (t *Tracker) answersAgain(s route.Site, outage, after interval.Interval) bool {
	const several = 3
	end := interval.Of(outage.Middle(), outage.Until.Add(-outlast))
	if s.Kind != route.Switch || end.Length() < outlast {
		return false
	}
	answers := func(v interval.Interval) (n int) {
		for _, l := range t.Fabric.Devices[s.Device].In {
			n += t.Meter.Crossed(route.LinkSite(l), v)
		}
		return n
	}
	return answers(end) == 0 && answers(after) >= several
}
