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

// Linux gives all of a withdrawn next hop's five-tuples to one neighbour, so their retraces agree on the wrong switch.
func TestALinkThatComesBackVouchesForNoEarlierRetrace(t *testing.T) {
	const retraces, neighbour, withdrawn = 30, "tor-0-0-0>agg-0-0-0", "tor-0-0-0>agg-0-0-1"
	for openFrom, want := range map[int]int{0: retraces, retraces - 1: 0} {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{4, 4}}}, ECMP: 2}, 1)
		l, lost := New(f.Fabric.Topology, Options{}, nil), api.Instant(1000e6)
		l.retraces = map[api.Tuple]*retrace{}
		var hits []*pool.Hit
		for i := range retraces {
			at, control := lost.Add(3*time.Second+time.Duration(i)*200*time.Millisecond), neighbour
			if i >= openFrom {
				control = withdrawn
			}
			p := f.Path(f.Draw(neighbour), at)
			l.retraces[p.Tuple] = &retrace{Retrace: infer.Retrace{Route: p.Route, Controls: []route.Route{f.Path(f.Draw(control), at).Route}}, path: p.Trace}
			hits = append(hits, &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: p.Tuple, At: lost, Sent: 64, Harmed: 64}, Route: p.Route.Untraced()})
		}
		l.believeRetraces(hits)
		believed := 0
		for _, h := range hits {
			if h.Later != nil {
				believed++
			}
		}
		if believed != want {
			t.Errorf("with the other link seen in use from retrace %d on, %d are believed, want %d", openFrom, believed, want)
		}
	}
}

// While a cable is out, the controls of its retraces all avoid one uplink of each sender, which other traffic still takes.
func TestControlsOfRetracesChangeNoWeight(t *testing.T) {
	const uplink = "tor-0-0-0>agg-0-0-1"
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}}}, ECMP: 2}, 1)
	l := New(f.Fabric.Topology, Options{}, nil)
	l.now = 1000e6
	for range 100 {
		p := f.Path(f.Draw("tor-0-0-0>agg-0-0-0", "tor-0-0-1"), l.now)
		l.survey(&api.Survey{Tuple: p.Tuple, Path: p.Trace, Lost: &api.Retrace{Tuple: p.Tuple}})
	}
	if l.meter.Weigh(l.now.Add(10 * time.Second)); l.fabric.Weight(f.Link(uplink)) != 1 {
		t.Errorf("its weight is %g", l.fabric.Weight(f.Link(uplink)))
	}
}
