package route_test

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

var xToY = api.Tuple{Src: netip.MustParseAddr("10.0.0.1"), Dst: netip.MustParseAddr("10.0.1.1")}

// survey has the fabric learn from many traces from x to y with these answers.
func survey(f *route.Fabric, answers ...string) *api.Path {
	path := &api.Path{Asked: 1<<len(answers) - 1}
	for _, a := range answers {
		path.Hops = append(path.Hops, netip.MustParseAddr(a))
	}
	for range 40 {
		trace, _ := f.Trace(xToY, path)
		f.Learn(trace, path)
		f.Sampled(path)
	}
	return path
}

func TestASwitchMayPassOnExpiredPackets(t *testing.T) {
	const third = "s3,switch,1,10.9.0.5,l1,4\ns3,switch,2,,l2,4\n"
	f := route.New(must.Get(topology.Parse([]byte(leafSpine + third))))
	survey(f, "10.9.0.1", "10.9.0.5", "10.9.0.2")
	survey(f, "10.9.0.1", "10.9.0.3", "10.9.0.2")
	s2, _ := f.Named("s2")
	for _, answers := range []string{"l1 l2 l2", "* l2"} {
		if trace := lay(t, f, answers); trace.Conflict != nil || f.Through(s2, trace.Route) < 0.9 {
			t.Errorf("%s goes by %q, with the conflict %v", answers, f.Names(trace.Route), trace.Conflict)
		}
	}
	survey(f, "10.9.0.1", "10.9.0.4", "10.9.0.2")
	if lay(t, f, "l1 l2").Conflict == nil {
		t.Error("every spine answers, and yet a trace may skip them")
	}
}

func TestAReplyMayNameItsPortsLogicalUnit(t *testing.T) {
	f := route.New(must.Get(topology.Parse([]byte(doubleCabled))))
	path := survey(f, "10.9.3.1", "10.9.1.1", "10.9.4.9")
	path.Answer(2, path.Hops[2], api.TagOf("2.0"))
	trace, _ := f.Trace(xToY, path)
	if down, _ := f.PortLink(netip.MustParseAddr("10.9.1.4")); trace.Way.P(down) != 1 {
		t.Errorf("the cable into that port has a chance of %g", trace.Way.P(down))
	}
}
