package finding

import (
	"fmt"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/settle"
	"dropsight/internal/topology"
)

// Name takes in a fault that a census has shown, and reports whether it has given that a finding.
// It leaves to the search what is not surely critical, and what another place accounts for.
func (t *Tracker) Name(fault settle.Fault, now api.Instant) bool {
	during := interval.Of(fault.Hits[0].At, fault.Hits[len(fault.Hits)-1].At)
	e := t.estimateByCount(fault.Count, fault.Usual, during, now)
	if e.low < t.Critical || e.perProbe >= mostSettled {
		return false
	}
	p := place{form: oneLink, sites: []route.Site{route.LinkSite(fault.Link)}, links: []topology.LinkID{fault.Link}}
	f := t.latestLike(api.Loss, false, func(f *finding) bool {
		return f.equal(&p) && f.span(f.reopenWithin()).Meets(during)
	})
	owner, shared := t.formerOwner(fault.Hits)
	switch ownsMost := owner != nil && owner != f && 2*shared > len(fault.Hits); {
	case f != nil && (f.congested || f.total.hole()), ownsMost && (t.stands(owner) || owner.congested):
		return false
	case f == nil && ownsMost && owner.has(fault.Link) && 2*shared > owner.recount().trains:
		f = owner
	case f == nil:
		f = t.open(api.Loss, p, now)
	}
	for _, h := range fault.Hits {
		if g := t.byNumber[h.Owner]; g == nil || !t.stands(g) {
			t.give(h, f)
		}
	}
	if !t.stands(f) {
		f.move(p)
		f.vetting = vetting{proposed: p, public: p, proven: true, tested: fmt.Sprintf(
			"It lost probes steadily for %.0f s, and far more than the links beside it.", fault.Count.Seconds)}
	}
	f.Urgent = f.Urgent || !f.critical
	f.estimate, f.upheld, f.stale = e, max(f.upheld, during.Until), true
	f.early, f.critical, f.lasts = false, true, true
	return true
}
