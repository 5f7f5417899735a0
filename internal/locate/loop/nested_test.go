package loop

import (
	"slices"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

func TestARivalThatOnlyTimeCanClearIsTestedForLonger(t *testing.T) {
	const uplink, faulty, rival = "tor-0-0-0>agg-0-0-1", "agg-0-0-1>spine-0-1-0", "agg-0-0-1>spine-0-1-1"
	for name, c := range map[string]struct {
		racks  []int
		beside string
		nested bool
	}{
		"the uplink feeds it and a faulty link": {[]int{4}, faulty, true},
		"another rack's traffic can clear it":   {[]int{4, 4}, faulty, false},
		"the other fault is elsewhere":          {[]int{4}, "tor-0-1-0>agg-0-1-0", false},
	} {
		fleet := surveytest.New(t, clos.Spec{Hosts: [][][]int{{c.racks, {4, 4}}}, ECMP: 2, AggUplinks: 2}, 1)
		fleet.Survey(8*len(fleet.Fabric.Links), 1000e6)
		l := New(Fleet{Fabric: fleet.Fabric, Surveys: fleet.Book}, 1)
		other := fault{cause: &cause{link: &l.Fabric.Links[fleet.Link(c.beside)]}}
		tr := &trial{Loop: l, link: fleet.Link(uplink), others: []fault{other}}
		going := &test{rounds: mostRounds, rivals: map[topology.LinkID][]route.Site{}}
		going.keepNested(l, tr, []route.Site{route.LinkSite(fleet.Link(rival))})
		if suspect := slices.Contains(going.suspects, fleet.Link(rival)); suspect != c.nested || going.hasRoundsLeft() != c.nested {
			t.Errorf("%s: it is a suspect: %v; the test goes on: %v", name, suspect, going.hasRoundsLeft())
		}
	}
}
