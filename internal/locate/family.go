package locate

import (
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
)

// narrowToFamily sets the other address family aside as evidence against a black hole, if the trains that were lost whole are all of one.
func (l *Locator) narrowToFamily(e *infer.Evidence) {
	const telling = 20 // times as many; fewer may be of one family by chance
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
	if max(v4, v6) >= telling*(1+min(v4, v6)) {
		family := exposure.Family{Meter: l.meter, IPv4: v4 > v6}
		e.Exposure, e.OtherFamily = family, family.Spared(e.Hits[0].At)
	}
}
