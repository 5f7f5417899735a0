package locate

import (
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
)

// narrowToFamily gives the evidence each address family's share of the trains.
// It sets the other address family aside as evidence against a black hole, if the trains that were lost whole are all of one.
func (l *Locator) narrowToFamily(e *infer.Evidence) {
	if len(e.Hits) > 0 {
		e.IPv4, e.IPv6 = l.meter.Families(e.Hits[0].At)
	}
	var v4, v6 int
	for i := range e.Hits {
		switch h := &e.Hits[i]; {
		case !e.Loss || h.Class != infer.Whole:
		case l.fabric.Ends[h.Dst].Addr.Is4():
			v4++
		default:
			v6++
		}
	}
	if infer.OneFamily(v4, v6) {
		e.Exposure = exposure.Family{Meter: l.meter, IPv4: v4 > v6}
	}
}
