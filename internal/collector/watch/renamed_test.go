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

// lossOn returns a closed finding under the names and ids of the topology in use.
func (r *rig) lossOn(id string, l api.Link, from, until float64) api.Finding {
	f := api.Finding{ID: id, Kind: api.Loss, State: api.Closed, Link: &l, Hits: 1000, Started: at(from), LastSeen: at(until)}
	r.Topology.Identify(&f)
	return f
}

func TestAFindingBearsOnItsCableUnderAnyNames(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(200)
	oldNames := r.lossOn("old", link("s1", "leaf1"), 300, 302)
	// Racks 1 and 3 trade their numbers.
	r.load(strings.NewReplacer("1,host", "3,host", "3,host", "1,host", "s1", "core1",
		"leaf1,", "leaf3,", "leaf3,", "leaf1,").Replace(leafSpine()))
	r.runTo(400)
	r.change(store.Change{Findings: []api.Finding{oldNames, r.lossOn("late",
		api.Link{FromDevice: "core1", FromPort: "leaf1", ToDevice: "leaf3", ToPort: "core1"}, 100, 102)}})
	r.want("a3 a2", 90, 110, "harmed; late harmed")
	r.want("a3 a2", 290, 310, "harmed; old harmed")
	if answer := r.want("a1 a2", 90, 310, "clean"); answer.Links != 12 {
		t.Errorf("it counts %d links", answer.Links)
	}
}

func TestARenamedHostKeepsItsHistory(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.down["a1"] = "paused"
	r.runTo(120)
	clear(r.down)
	r.runTo(200)
	r.load(strings.ReplaceAll(leafSpine(), "a1,", "z1,"))
	r.runTo(400)
	r.want("z1 a2", 50, 300, "unknown; z1 paused 100-120")
	r.want("z1 a2", 150, 300, "clean")
	r.want("a1 a2", 150, 300, "clean")
}

func TestALoadThatWasUndoneDecidesNoLaterPaths(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.load(strings.Replace(leafSpine(), "198.18.1.1,leaf1,a", "198.18.1.1,leaf3,c", 1))
	r.runTo(108)
	r.load(leafSpine())
	r.runTo(116)
	r.load(leafSpine("s1,switch,spare,198.19.9.9,,"))
	r.runTo(250)
	r.change(store.Change{Findings: []api.Finding{r.lossOn("f", link("leaf1", "s1"), 180, 182)}})
	r.want("a1 a2", 50, 200, "harmed; f harmed")
	r.want("a3 a2", 50, 200, "clean")
}

func TestAHostThatMovesToAnotherVRFHasNoPathFromThen(t *testing.T) {
	withVRFs := strings.Replace(strings.ReplaceAll(leafSpine(), "\n", ",\n"), "peer_port,", "peer_port,vrf", 1)
	r := newRig(t, withVRFs)
	r.runTo(100)
	r.load(strings.Replace(withVRFs, "leaf1,a,", "leaf1,a,red", 1))
	r.runTo(250)
	r.want("a1 a2", 50, 200, "unknown; no_path 88-200")
	r.want("b1 a2", 50, 200, "clean")
}
