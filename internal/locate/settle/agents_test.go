package settle_test

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/agent/settled"
	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/settle"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

var pods = clos.Spec{Hosts: [][][]int{{{3, 3}, {3, 3}, {3, 3}}}, ECMP: 4, AggUplinks: 2}

// rosterOf numbers the racks in reverse, since a roster need not number them as the fabric does.
func rosterOf(f *route.Fabric) *api.Roster {
	roster := &api.Roster{Version: "r", Racks: make([][]netip.Addr, len(f.Racks))}
	for _, end := range f.Ends {
		rack := len(f.Racks) - 1 - int(end.Rack)
		roster.Racks[rack] = append(roster.Racks[rack], end.Addr)
	}
	return roster
}

func TestAnAgentTellsEverySettledLinkByTheTopHopOfATrace(t *testing.T) {
	f := surveytest.New(t, pods, 1)
	roster := rosterOf(f.Fabric)
	for link := range topology.LinkID(len(f.Fabric.Links)) {
		links := settled.New(settle.ForAgents(f.Fabric, roster, []topology.LinkID{link}), roster)
		for range 500 {
			w := f.Draw()
			whole := f.True.Trace(w, 1)
			top := &api.Path{Hops: make([]netip.Addr, len(whole.Hops))}
			top.Hops[len(top.Hops)/2] = whole.Hops[len(top.Hops)/2]
			crossed := slices.Contains(w.Links, link)
			if links.Crossed(w.Tuple, whole) != crossed || links.Crossed(w.Tuple, top) != crossed {
				t.Fatalf("%v: the path %v crosses it: %v, but the agent disagrees", f.Fabric.API(link), whole.Hops, crossed)
			}
		}
	}
}

func TestAnAgentIgnoresLinksThatAnotherRosterDescribes(t *testing.T) {
	f := surveytest.New(t, pods, 1)
	told := settle.ForAgents(f.Fabric, rosterOf(f.Fabric), []topology.LinkID{f.Link("tor-0-0-0>agg-0-0-1")})
	if settled.New(told, &api.Roster{Version: "next"}) != nil {
		t.Error("it uses them")
	}
}
