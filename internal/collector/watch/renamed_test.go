package watch

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestAFindingThatWasRenamedStillBearsOnTheTimeBefore(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(200)
	f := api.Finding{ID: "f", Kind: api.Loss, State: api.Open, Link: new(link("s1", "leaf1")), Hits: 1000}
	f.Started, f.LastSeen = at(50), at(199)
	r.change(store.Change{Format: store.Format6, Findings: []api.Finding{f}})
	before := r.Topology
	r.load(strings.ReplaceAll(leafSpine(), "leaf", "tor"))
	r.runTo(400)
	r.Topology.After(before).Relabel(&f)
	f.State, f.LastSeen = api.Closed, at(300)
	r.change(store.Change{Format: store.Format6, Findings: []api.Finding{f}})
	r.want("a1 a2", 60, 70, "harmed; f harmed")
	r.want("a1 a2", 260, 270, "harmed; f harmed")
	r.want("a2 a3", 60, 70, "clean")
}
