package watch

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestAFindingBesideAHeavierFaultMayHaveLastedAsLongAsThat(t *testing.T) {
	const maybe = "unknown; f maybe"
	for name, c := range map[string]struct {
		from, until, otherFrom, otherUntil, otherRate float64
		want                                          string
	}{
		"it ends as the other begins": {20, 30, 30, 45, 0.05, maybe},
		"it begins as the other ends": {60, 70, 45, 60, 0.05, maybe},
		"the other ends too":          {20, 30, 30, 36, 0.05, "clean"},
		"the other begins later":      {20, 30, 35, 45, 0.05, "clean"},
		"the other is fainter":        {20, 30, 30, 45, 0.0005, "clean"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, leafSpine())
			f := api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "s1")), Hits: 500, LossRate: 0.001}
			other := f
			f.Started, f.LastSeen = at(c.from), at(c.until)
			other.ID, other.Link, other.LossRate = "other", new(link("s1", "leaf3")), c.otherRate
			other.Started, other.LastSeen = at(c.otherFrom), at(c.otherUntil)
			r.change(store.Change{Findings: []api.Finding{f, other}})
			r.runTo(100)
			r.want("a1 a2", 40, 50, c.want)
		})
	}
}
