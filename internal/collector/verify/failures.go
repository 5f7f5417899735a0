package verify

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Failures holds the failed test of each cable that has passed none since, whether or not it has a finding.
// The key is the link of the test's first direction.
type Failures map[api.StableID]api.Verification

// Note takes in a test that was made under a topology. One that settled nothing changes nothing.
func (f Failures) Note(t *topology.Topology, v api.Verification) {
	link, known := t.Find(v.Directions[0].Link)
	if !known || v.Outcome == api.Untested {
		return
	}
	delete(f, t.StableLink(link))
	delete(f, t.StableLink(t.Links[link].Reverse))
	if v.Outcome == api.Harmed {
		f[t.StableLink(link)] = v
	}
}

// Of returns the failed test of a link's cable, if it has one.
func (f Failures) Of(t *topology.Topology, link topology.LinkID) (failed []api.Verification) {
	for _, way := range [...]topology.LinkID{link, t.Links[link].Reverse} {
		if v, ok := f[t.StableLink(way)]; ok {
			failed = append(failed, v)
		}
	}
	return failed
}

// Since returns the failures after some time, newest first, of the cables that a topology has and under its names.
func (f Failures) Since(t *topology.Topology, since time.Time) (failed []api.Verification) {
	for id, v := range f {
		link, known := t.LinkByStable(id)
		if known && v.At.After(since) {
			failed = append(failed, t.LabelTest(v, link))
		}
	}
	slices.SortFunc(failed, func(a, b api.Verification) int {
		return cmp.Or(b.At.Compare(a.At), cmp.Compare(a.Directions[0].Link.String(), b.Directions[0].Link.String()))
	})
	return failed
}
