package finding

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// inCrowd reports whether a finding of partial loss has stood for a while among many.
func (t *Tracker) inCrowd(f *finding) bool {
	return f != nil && f.kind == api.Loss && t.Losses != nil && (t.Losses.Crowded || f.settled) &&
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
		if f.kind != api.Loss || f.Published == api.Withdrawn || len(f.sites) == 0 || f.settled || f.empty() || f.total.hole() {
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

// Standing returns the links that open findings name for a critical partial loss that has lasted.
func (t *Tracker) Standing() (links []topology.LinkID) {
	for _, f := range t.all {
		if f.kind == api.Loss && f.form == oneLink && f.critical && !f.empty() && t.lasting(f) {
			links = append(links, f.sites[0].Link)
		}
	}
	return links
}

// settledAmong returns a test of whether a verdict, by its index, need not claim a hit: it is more of a finding in a crowd,
// and another such finding has the hit and a verdict of its own. An untraced hit would otherwise get dozens of claims at each weighing.
func (t *Tracker) settledAmong(hits []*pool.Hit, verdicts []infer.Verdict) func(verdict, hit int) bool {
	findings, upheld := make([]int, len(verdicts)), map[int]bool{}
	for i := range verdicts {
		v := &verdicts[i]
		if f := t.listing(api.Loss, v); v.Proven && !v.Continues && t.inCrowd(f) && f.sites[0] == v.Site {
			findings[i], upheld[f.number] = f.number, true
		}
	}
	keepers := make([]int, len(hits))
	for k, h := range hits {
		if upheld[h.Owner] {
			keepers[k] = h.Owner
		}
	}
	return func(i, k int) bool { return findings[i] != 0 && keepers[k] != 0 && keepers[k] != findings[i] }
}

// takeTurn reports whether a finding that is due may be published now. Those in a crowd that have only got more hits
// take turns, since each costs as much to describe as it has hits.
func (t *Tracker) takeTurn(f *finding, state api.State, now api.Instant) bool {
	const turn, saved = 250 * time.Millisecond, 2 * time.Second
	if state != f.Published || f.Urgent || !t.inCrowd(f) {
		return true
	}
	if t.updatedUntil > now || now.Sub(f.SentAt) < min(turn*time.Duration(len(t.all)), time.Minute) {
		return now.Sub(f.SentAt) > time.Minute
	}
	t.updatedUntil = max(t.updatedUntil, now.Add(-saved)).Add(turn)
	return true
}

// Placed reports whether a hit belongs to a finding that stands.
func (t *Tracker) Placed(h *pool.Hit) bool {
	f := t.byNumber[h.Owner]
	return f != nil && t.stands(f)
}
