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

// unevenRetraces returns how many of 60 retraces are believed. Three in four take agg-0-0-0, and each has controls over the given switches.
func unevenRetraces(t *testing.T, controls ...string) int {
	t.Helper()
	ways := [...]string{"agg-0-0-0", "agg-0-0-0", "agg-0-0-0", "agg-0-0-1"}
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{4, 4}}}, ECMP: 2}, 1)
	l := &Locator{fabric: f.Fabric, surveys: f.Book, retraces: map[api.Tuple]*retrace{}, pools: []*weighing{{Pool: pool.New(api.Loss, f.Fabric, nil)}}}
	var hits []*pool.Hit
	for i := range 60 {
		at := api.Instant(1e9).Add(time.Duration(i) * time.Millisecond)
		var over []route.Route
		for _, agg := range controls {
			over = append(over, f.Path(f.Draw("tor-0-0-0>"+agg), at).Route)
		}
		again := f.Path(f.Draw("tor-0-0-0>"+ways[i%len(ways)]), at.Add(time.Second))
		l.retraces[again.Tuple] = &retrace{path: again.Trace, Retrace: infer.Retrace{Route: again.Route, Controls: over}}
		hits = append(hits, &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: again.Tuple, At: at, Sent: 128, Harmed: 128}, Route: again.Route.Untraced()})
	}
	l.believeRetraces(hits)
	believed := 0
	for i, h := range hits {
		if f.Fabric.Through(f.Device(ways[i%len(ways)]), h.Taken()) >= route.Certain {
			believed++
		}
	}
	return believed
}

func TestRetracesThatGoAnotherWayAreBelievedWithThoseThatKeepToASwitch(t *testing.T) {
	if n := unevenRetraces(t, "agg-0-0-0", "agg-0-0-1"); n != 60 {
		t.Fatalf("%d of 60 retraces are believed", n)
	}
}

func TestRetracesThatAreAsUnevenAsTheirControlsAreNotBelieved(t *testing.T) {
	if n := unevenRetraces(t, "agg-0-0-0", "agg-0-0-0", "agg-0-0-0", "agg-0-0-1"); n != 0 {
		t.Fatalf("%d of 60 retraces are believed", n)
	}
}
