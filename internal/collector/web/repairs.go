package web

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// RepairsFor is how long a closed fault can count as unrepaired.
const RepairsFor = 90 * 24 * time.Hour

// Repairs follows the faults of links, by id, to tell which have closed without being repaired.
type Repairs map[string]*api.Finding

// Note takes in a finding that has changed.
func (r Repairs) Note(f *api.Finding) {
	if delete(r, f.ID); f.State != api.Withdrawn && f.LinkFault() && f.Kind != api.Congestion && (f.Graded() == api.Critical || f.Ending == api.Drained || len(f.Verified) > 0) {
		r[f.ID] = new(f.Brief())
	}
}

// Unrepaired returns, newest first, each cable's latest fault if that has closed and the cable either failed its last test, or is drained and has passed none.
// watched says whether probes cross a link, and whether the topology has it.
func (r Repairs) Unrepaired(watched func(api.Link) (crossed, known bool), now time.Time) (unrepaired []api.Finding) {
	latest, tests := map[api.Link]*api.Finding{}, map[api.Link][]api.Verification{}
	for _, f := range r {
		for _, v := range f.Verified {
			for _, d := range v.Directions {
				tests[d.Link] = append(tests[d.Link], v)
			}
		}
		for _, l := range f.Links() {
			if old := latest[l]; old == nil || newestFirst(f, old) < 0 {
				latest[l], latest[l.Reverse()] = f, f
			}
		}
	}
	for _, f := range r {
		if f.State != api.Closed || now.Sub(f.LastSeen) > RepairsFor {
			continue
		}
		tested := *f // a test that failed may be with an earlier finding
		tested.Verified = slices.Clone(f.Verified)
		for _, l := range f.Links() {
			tested.Verified = append(tested.Verified, tests[l]...)
		}
		slices.SortStableFunc(tested.Verified, func(a, b api.Verification) int { return a.At.Compare(b.At) })
		proof, grave := tested.Proof(), f.Graded() == api.Critical || f.Ending == api.Drained
		if proof != api.Clean && slices.ContainsFunc(f.Links(), func(l api.Link) bool {
			crossed, known := watched(l)
			return known && latest[l] == f && (grave && !crossed || proof == api.Harmed || proof == "" && f.Ending == api.Drained)
		}) {
			unrepaired = append(unrepaired, tested.Brief())
		}
	}
	slices.SortFunc(unrepaired, func(a, b api.Finding) int { return newestFirst(&a, &b) })
	return unrepaired
}

// notAmong returns the tests of the cables that none of the findings has.
func notAmong(tests []api.Verification, findings []api.Finding) []api.Verification {
	shown := map[api.Link]bool{}
	for _, f := range findings {
		for _, l := range f.Links() {
			shown[l], shown[l.Reverse()] = true, true
		}
	}
	isShown := func(v api.Verification) bool { return shown[v.Directions[0].Link] }
	return slices.DeleteFunc(append([]api.Verification{}, tests...), isShown)
}

func newestFirst(a, b *api.Finding) int {
	return cmp.Or(cmp.Compare(b.Until, a.Until), cmp.Compare(a.ID, b.ID))
}
