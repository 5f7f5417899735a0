package loop

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/survey/surveytest"
)

func TestHitsThatOneChangeOfRoutesMovedAreNoSignOfASwitch(t *testing.T) {
	const suspect, sibling = "tor-0-0-0>agg-0-0-1", "tor-0-0-0>agg-0-0-0"
	fleet := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{4, 4}}}, ECMP: 2}, 1)
	for apart, want := range map[time.Duration]bool{10 * time.Millisecond: false, 200 * time.Millisecond: true} {
		l := &Loop{Fleet: Fleet{Fabric: fleet.Fabric}, counters: newCounters(len(fleet.Fabric.Links)), now: 1000e6}
		l.loads = make([]float32, len(fleet.Fabric.Links))
		leaf := l.Fabric.Around(fleet.Link(suspect))[0]
		c := &l.links[l.Fabric.Members(leaf)[0]]
		for i := range 8 {
			at := l.now.Add(-apart * time.Duration(i+1))
			p := fleet.Path(fleet.Draw(sibling), at.Add(100*time.Millisecond))
			c.hits = append(c.hits, &pool.Hit{Hit: api.Hit{At: at, Path: &p.Trace}, Route: p.Route})
		}
		c.odds, c.at = overBaseline, l.now
		tr := trial{Loop: l, link: fleet.Link(suspect)}
		if got := tr.harmsOthers(leaf); got != want {
			t.Errorf("hits %v apart speak for the switch: %v", apart, got)
		}
	}
}
