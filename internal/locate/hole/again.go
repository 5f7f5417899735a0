package hole

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/route"
)

// While a loss goes on, inquiries are repeated on new five-tuples, with new traces. They favour the outages that are known,
// so that a place does not waver. A deduction without that favour, and without the five-tuples that chose the place,
// is a second opinion that costs no probe.

// reproduce marks the known outages of links and cables for which an inquiry that has ended gives the same place by itself.
func (q *inquiry) reproduce() {
	waiting := slices.DeleteFunc(slices.Clone(q.outages), func(o *Outage) bool {
		return o.over || o.Reproduced || o.Site.Kind > route.Cable
	})
	if len(waiting) == 0 {
		return
	}
	chose := map[api.Tuple]bool{}
	for _, o := range waiting {
		for _, r := range o.rows {
			chose[r.tuple] = true
		}
	}
	rows := slices.DeleteFunc(q.counted(), func(r *row) bool { return chose[r.tuple] })
	faults, _ := deduce.Explain(q.fabric, q.evidence(rows), deduce.Prior{Unlikely: q.unlikely})
	for _, fault := range faults {
		again := q.outageOf(withinOneSwitch(withVictimsPorts(q.fabric, fault, rows)), rows)
		for _, o := range waiting {
			o.Reproduced = o.Reproduced || again.drawn() >= leastDrawn && o.covers(again)
		}
	}
}

// covers reports whether an outage has every site that another has.
func (o *Outage) covers(other *Outage) bool {
	own := append(slices.Clone(o.Rivals), o.Site)
	for _, s := range append(slices.Clone(other.Rivals), other.Site) {
		if !slices.Contains(own, s) {
			return false
		}
	}
	return true
}
