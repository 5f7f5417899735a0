package locate

import (
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
)

// spreadLoss is the latest fault that seemed to be on all of a leaf's cables to the spines.
//
// A switch that hashes the TTL sends a trace and its probes different ways. With three tiers, a trace then mixes
// paths and gives that away. With two it names one spine, at random, and this is the only sign.
type spreadLoss struct {
	leaf string
	at   api.Instant
}

func (l *Locator) noteSpread(verdicts []infer.Verdict) {
	if l.traces.whole >= 1 { // longer traces would show it
		return
	}
	for _, v := range verdicts {
		group := v.Site.Kind == route.Upwards || v.Site.Kind == route.FromAbove
		faint := v.Rate[infer.Few] > v.Total()/2 // traces of heavy loss die, or follow a reroute
		if d := &l.fabric.Devices[v.Site.Device]; group && faint && d.Tier == 1 && v.Proven && !v.Continues {
			l.traces.spread = spreadLoss{d.Name, l.now}
		}
	}
}

func (s spreadLoss) notices(now api.Instant) []string {
	const lasts = 10 * time.Minute
	if s.at == 0 || now.Sub(s.at) > lasts {
		return nil
	}
	return []string{fmt.Sprintf("Traces spread a fault over all of %s's cables to the spines. Unless all are bad, a five-tuple "+
		"does not keep to one path: switches may hash the TTL, which traces cannot show with only two tiers.", s.leaf)}
}
