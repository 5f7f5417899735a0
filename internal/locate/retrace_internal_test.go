package locate

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey/surveytest"
)

func TestRetracesThatGoAnotherWayAreBelievedWithThoseThatKeepToASwitch(t *testing.T) {
	ways := [...]string{"agg-0-0-0", "agg-0-0-0", "agg-0-0-0", "agg-0-0-1"}
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{4, 4}}}, ECMP: 2}, 1)
	l := &Locator{fabric: f.Fabric, surveys: f.Book, retraces: map[api.Tuple]*retrace{}, pools: []*weighing{{Pool: pool.New(api.Loss, f.Fabric, nil)}}}
	var hits []*pool.Hit
	for i := range 60 {
		at := api.Instant(1e9).Add(time.Duration(i) * time.Millisecond)
		over := func(agg string) route.Route { return f.Path(f.Draw("tor-0-0-0>"+agg), at).Route }
		again := f.Path(f.Draw("tor-0-0-0>"+ways[i%len(ways)]), at.Add(time.Second))
		l.retraces[again.Tuple] = &retrace{path: again.Trace, Retrace: infer.Retrace{Route: again.Route, Controls: []route.Route{over("agg-0-0-0"), over("agg-0-0-1")}}}
		hits = append(hits, &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: again.Tuple, At: at, Sent: 128, Harmed: 128}, Route: again.Route.Untraced()})
	}
	l.believeRetraces(hits)
	for i, h := range hits {
		if way := ways[i%len(ways)]; f.Fabric.Through(f.Device(way), h.Taken()) < route.Certain {
			t.Fatalf("retrace %d, over %s, is not believed", i, way)
		}
	}
}
