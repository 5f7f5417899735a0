package finding

import (
	"time"

	"dropsight/internal/locate/pool"
)

// goesBeyond reports whether hits are of a later and wider outage than that of a cable or switch that went down:
// they began after its loss had ended, and a good part of them had no way across its likeliest site.
func (t *Tracker) goesBeyond(f *finding, hits []*pool.Hit) bool {
	const goodPart = 0.1
	if len(f.sites) == 0 || !f.wentDown() || hits[0].At.Sub(f.total.during.Until) < time.Second {
		return false
	}
	some := spread(hits, 256)
	elsewhere := count(some, func(h *pool.Hit) bool { return t.Fabric.Crosses(f.sites[0], h.Route.Untraced()) == 0 })
	return float64(elsewhere) >= goodPart*float64(len(some))
}
