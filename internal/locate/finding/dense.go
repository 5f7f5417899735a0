package finding

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
)

// tooFresh reports whether a fault's hits come faster than receivers warn of them, and only the first reports are in.
// The receivers that sent those look like its only victims, which speaks for a link that leads down to them.
func (t *Tracker) tooFresh(v *infer.Verdict, now api.Instant) bool {
	const rate, hits, reported = 0.1, 20, reportLag + 800*time.Millisecond
	if link := &t.Fabric.Links[v.Site.Link]; v.Site.Kind == route.Link && !v.Picks && t.Fabric.Devices[link.To].Tier > t.Fabric.Devices[link.From].Tier {
		return false
	}
	dense := v.Picks || v.Hits >= hits && (v.Total() >= rate || v.Rate[infer.Few] < v.Total()/2 || v.Site.Kind > route.Cable)
	return dense && now.Sub(v.Hull().From) < reported
}
