package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// idleLegs holds the latest time in which each bonded host had a leg that carried nothing.
//
// What arrives for it at that leg's switch crosses the MLAG peer link and takes the other leg, which no trace shows.
type idleLegs map[topology.DeviceID]interval.Interval

// beatsApart is more than lies between two heartbeats.
const beatsApart = 10 * time.Second

func (s *idleLegs) note(host topology.DeviceID, idle bool, now api.Instant) {
	if !idle {
		return
	}
	if *s == nil {
		*s = idleLegs{}
	}
	during, known := (*s)[host]
	if !known || now.Sub(during.Until) > beatsApart {
		during.From = now
	}
	(*s)[host] = interval.Of(during.From, now)
}

// addDetours gives a verdict on such a host's downlink the rest of that way as rivals.
func (l *Locator) addDetours(v *infer.Verdict) {
	if len(l.traces.legs) == 0 || !v.Proven || v.Site.Kind == route.Switch {
		return
	}
	for _, link := range l.fabric.Members(v.Site) {
		host := l.fabric.Links[link].To
		// A leg that failed as the loss began is its cause.
		during, idle := l.traces.legs[host]
		if !idle || during.From > v.Hull().From && v.Rate[infer.Whole] > v.Total()/2 || !during.Widen(time.Second).Meets(v.Hull()) {
			continue
		}
		for _, detour := range l.fabric.AroundLeg(link) {
			if site := route.LinkSite(detour); !slices.Contains(v.Rivals, site) {
				v.Rivals = append(v.Rivals, site)
			}
		}
	}
}
