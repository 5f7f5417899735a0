package route_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Two leaves under two spines.
const leafSpine = `device,role,port,address,peer_device,peer_port
l1,switch,1,10.9.0.1,s1,1
l1,switch,2,,s2,1
l2,switch,1,10.9.0.2,s1,2
l2,switch,2,,s2,2
s1,switch,lo,10.9.0.3,,
s2,switch,lo,10.9.0.4,,
x,host,eth0,10.0.0.1,l1,3
y,host,eth0,10.0.1.1,l2,3
`

// lay traces x to y with the answers of those devices. "*" is none, and "?" is an unknown address.
func lay(t *testing.T, f *route.Fabric, answers string) route.Trace {
	path := &api.Path{}
	for name := range strings.FieldsSeq(answers) {
		var addr netip.Addr
		if d, ok := f.Named(name); ok {
			addr = f.Devices[d].Addrs[0]
		} else if name == "?" {
			addr = netip.MustParseAddr("192.0.2.1")
		}
		path.Asked, path.Hops = path.Asked<<1|1, append(path.Hops, addr)
	}
	trace, ok := f.Trace(api.Tuple{Src: netip.MustParseAddr("10.0.0.1"), Dst: netip.MustParseAddr("10.0.1.1")}, path)
	if !ok {
		t.Fatal("no path")
	}
	return trace
}

func newLeafSpine(t *testing.T) *route.Fabric {
	topo, err := topology.Parse([]byte(leafSpine))
	if err != nil {
		t.Fatal(err)
	}
	return route.New(topo)
}

func chances(f *route.Fabric, r route.Route) string {
	var links []string
	f.Each(r, func(l topology.LinkID, p float32) {
		links = append(links, fmt.Sprintf("%s>%s:%.1f", f.API(l).FromDevice, f.API(l).ToDevice, p))
	})
	slices.Sort(links)
	return strings.Join(links, " ")
}

func TestTrace(t *testing.T) {
	const (
		first  = "l1>s1:1.0 l2>y:1.0 s1>l2:1.0 x>l1:1.0"
		either = "l1>s1:0.5 l1>s2:0.5 l2>y:1.0 s1>l2:0.5 s2>l2:0.5 x>l1:1.0"
	)
	for _, c := range []struct {
		answers, want      string
		reached, hidden    int
		conflict, stranger bool
	}{
		{answers: "l1 s1 l2", want: first, reached: 3},
		{answers: "* s1", want: first, reached: 2},
		{answers: "l1 * l2", want: either, reached: 3},
		{answers: "", want: either},
		{answers: "s1 l2", want: first, reached: 3, hidden: 1},
		{answers: "l1 ? l2", want: either, reached: 3, stranger: true},
		{answers: "l1 s1 s2", want: first, reached: 2, conflict: true},
	} {
		f := newLeafSpine(t)
		trace := lay(t, f, c.answers)
		if got := chances(f, trace.Route); got != c.want || trace.Reached != c.reached || trace.Hidden != c.hidden ||
			(trace.Conflict != nil) != c.conflict || trace.Stranger.IsValid() != c.stranger {
			t.Errorf("%q: %s, %+v", c.answers, got, trace)
		}
	}
}

func TestTwoTracesForkWhereTheyPart(t *testing.T) {
	f := newLeafSpine(t)
	for other, want := range map[string]bool{"l1 s2 l2": true, "l1 s1 l2": false, "l1 * l2": false} {
		if at, forks := f.Fork(lay(t, f, "l1 s1 l2").Route, lay(t, f, other).Route); forks != want || forks && f.Devices[at].Name != "l1" {
			t.Errorf("%q: forks is %t, at %s", other, forks, f.Devices[at].Name)
		}
	}
}

func TestWeightsShiftOnlyWhatNoTraceShows(t *testing.T) {
	f := newLeafSpine(t)
	down, _ := f.Find(api.Link{FromDevice: "s1", FromPort: "2", ToDevice: "l2", ToPort: "1"})
	f.SetWeight(down, 0)
	if got := chances(f, lay(t, f, "").Route); !strings.Contains(got, "l1>s1:0.0 l1>s2:1.0") {
		t.Errorf("a spine with no way on is still used: %s", got)
	}
	if got := chances(f, lay(t, f, "l1 s1 l2").Route); !strings.Contains(got, "s1>l2:1.0") {
		t.Errorf("the trace is not believed: %s", got)
	}
}
