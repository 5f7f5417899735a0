package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// A verdict takes the reports so far for all that there are. Total loss is reported by some hosts seconds before others,
// and faults that share trains are told apart only once the reports of both are in. Until then verdicts change from
// one weighing to the next, so such a finding says only what all the verdicts of the last trialFor agree on.

const (
	trialFor = 1500 * time.Millisecond
	// A finding on trial whose verdict has not come again in trialLapses was none.
	trialLapses = 8 * time.Second
)

// A proposal is the place that the verdicts gave from some time on.
type proposal struct {
	place
	at api.Instant
}

// needsTrial reports whether the reports still to come may change a verdict's place.
func (t *Tracker) needsTrial(kind api.Kind, v *infer.Verdict, hits []*pool.Hit, all []infer.Verdict) bool {
	const heavy, shared = 0.1, 0.1 // of another site's trains, and of the verdict's hits
	if kind != api.Loss || v.Site.Kind == route.Everywhere {
		return false
	}
	hits = spread(hits, 32)
	return mostlyWhole(hits) || slices.ContainsFunc(all, func(w infer.Verdict) bool {
		if w.Site == v.Site || w.Total() < heavy || !w.Stands || !w.Hull().Meets(v.Hull()) {
			return false
		}
		crossing := 0.0
		for _, h := range hits {
			crossing += float64(t.Fabric.Crosses(w.Site, h.Route.Untraced()))
		}
		return crossing > shared*float64(len(hits))
	})
}

// try adds a verdict's place to the proposals for its hits, and returns those with the place that they agree on.
func (t *Tracker) try(p place, hits []*pool.Hit, needed bool, now api.Instant) (place, []proposal) {
	var proposals []proposal
	f, shared := t.formerOwner(hits)
	if f != nil && (2*shared > len(hits) || 2*shared > f.recount().trains) && f.resembles(hits) && f.form >= shortlist {
		if proposals = f.proposals; proposals == nil && needed {
			proposals = []proposal{{f.place, f.since}}
		}
	}
	if p.form < shortlist || !needed && proposals == nil {
		return p, nil
	}
	if n := len(proposals); n == 0 || proposals[n-1].form != p.form || !slices.Equal(proposals[n-1].links, p.links) && !p.same(&proposals[n-1].place) {
		proposals = append(slices.Clip(proposals), proposal{p, now})
	}
	for len(proposals) > 1 && now.Sub(proposals[1].at) >= trialFor {
		proposals = proposals[1:]
	}
	over := now.Sub(proposals[0].at) >= trialFor
	if over && len(proposals) == 1 {
		return p, proposals
	}
	agreed := place{form: shortlist, trial: !over, why: "Each of the suspects has explained them best at some time."}
	for _, q := range slices.Backward(proposals) {
		agreed.links = append(agreed.links, q.links...)
		for _, s := range q.sites {
			if !slices.Contains(agreed.sites, s) {
				agreed.sites = append(agreed.sites, s)
			}
		}
	}
	slices.Sort(agreed.links)
	agreed.links = slices.Compact(agreed.links)
	agreed.links, agreed.trial = agreed.links[:min(len(agreed.links), maxSuspects)], !over || len(agreed.links) == 1
	return agreed, proposals
}

// acquit lets go of the hits of findings whose trial has lapsed.
func (t *Tracker) acquit(now api.Instant) {
	for _, f := range t.all {
		if f.trial && f.state == "" && now.Sub(f.proposed) > trialLapses {
			for _, h := range f.recountHits() {
				t.Changed(h)
				h.Owner = 0
			}
		}
	}
}
