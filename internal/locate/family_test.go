package locate

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

func TestATraceOfTheOtherFamilyClearsNoDeadLink(t *testing.T) {
	l := New(clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 1, Family: "dual"}), Options{}, nil)
	between := func(ipv4 bool) route.Trace {
		var racks []route.EndID
		for _, rack := range l.fabric.Racks {
			if l.fabric.Ends[rack.Ends[0]].Addr.Is4() == ipv4 {
				racks = append(racks, rack.Ends[0])
			}
		}
		trace, _ := l.fabric.Trace(api.Tuple{Src: l.fabric.Ends[racks[0]].Addr, Dst: l.fabric.Ends[racks[1]].Addr}, nil)
		trace.Reached = trace.Way.Switches
		return trace
	}
	const at api.Instant = 1e9
	l.meter.Cross(between(true), at, false)
	link := route.LinkSite(between(true).Way.Links[0].Link)
	for lostIPv4, want := range map[bool]int{true: 1, false: 0} {
		e := infer.Evidence{Exposure: l.meter, Loss: true}
		for range 50 {
			e.Hits = append(e.Hits, infer.Hit{Route: between(lostIPv4).Route, At: at, Class: infer.Whole})
		}
		if l.narrowToFamily(&e); e.Exposure.Crossed(link, interval.At(at)) != want {
			t.Errorf("with IPv4 lost %v, want %d crossings", lostIPv4, want)
		}
	}
}
