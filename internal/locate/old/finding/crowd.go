package finding

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/old/infer"
	"dropsight/internal/locate/old/pool"
	"dropsight/internal/locate/route"
)

// inCrowd reports whether a finding of partial loss has stood for a while among many.
func (t *Tracker) inCrowd(f *finding) bool {
	return f != nil && f.kind == api.Loss && t.Losses != nil && t.Losses.Crowded &&
		t.stands(f) && !f.total.hole() && f.total.during.Length() > 2*floorTime
}

// mayGoOn reports whether such a finding has no later hits only because those have yet to be weighed.
func (t *Tracker) mayGoOn(f *finding) bool {
	return t.inCrowd(f) && f.total.during.Until.Add(time.Second) > t.Losses.WeighedUntil()
}

// busyAfter reports whether hits gathered on the link of a finding in a crowd after some time.
// It need not have got them.
func (t *Tracker) busyAfter(f *finding, after api.Instant) bool {
	return f.kind == api.Loss && t.Losses != nil && f.Published == api.Open && len(f.sites) > 0 &&
		f.sites[0].Kind == route.Link && t.Losses.Busy(f.sites[0].Link, after)
}

// NotePlaced marks the placed ones among the sites of loss that are Known around v, and adds those that may go on in a crowd.
func (t *Tracker) NotePlaced(known map[route.Site]infer.Known, v interval.Interval) {
	for _, f := range t.all {
		if f.kind != api.Loss || f.Published == api.Withdrawn || len(f.sites) == 0 || f.empty() || f.total.hole() {
			continue
		}
		k, ok := known[f.sites[0]]
		if t.mayGoOn(f) || t.busyAfter(f, v.From) {
			k, ok = infer.Known{During: f.total.during.Join(v), Named: f.named(), Early: f.early, Lasting: t.lasting(f)}, true
		}
		if ok {
			k.Placed = k.Placed || t.stands(f) && k.During.Meets(f.total.during)
			known[f.sites[0]] = k
		}
	}
}

// keepingOwner leaves a hit with its finding in a crowd, if that has one of the claims. Each weighing would otherwise
// draw anew for the hits that two faults may have caused, and both would be counted and published again.
func (t *Tracker) keepingOwner(claims []claim, verdicts []infer.Verdict, h *pool.Hit) []claim {
	if f := t.byNumber[h.Owner]; len(claims) > 1 && t.inCrowd(f) {
		for i, c := range claims {
			if verdicts[c.verdict].Site == f.sites[0] {
				return claims[i : i+1]
			}
		}
	}
	return claims
}

// stillBusy reports whether hits have gathered on a finding's link too lately for it to be closed.
func (t *Tracker) stillBusy(f *finding) bool {
	return t.WeighedAsOf != nil && t.busyAfter(f, t.WeighedAsOf(f.kind).Add(-api.CloseAfter))
}
