package stale

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const oneSpine = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.1.1,left,a
b,host,eth0,198.18.2.1,right,b
left,switch,up,198.19.0.1,spine,left
right,switch,up,198.19.0.2,spine,right
spine,switch,lo,198.19.1.1,,
`

func newFabric(t *testing.T) *route.Fabric {
	topo, err := topology.Parse([]byte(oneSpine))
	if err != nil {
		t.Fatal(err)
	}
	return route.New(topo)
}

func at(seconds int) api.Instant { return api.Instant(1e9).Add(time.Duration(seconds) * time.Second) }

func TestOnlyALastingContradictionIsAFindingAndTheNextLeaderClosesIt(t *testing.T) {
	fabric := newFabric(t)
	first, stranger := New(fabric, nil), route.Trace{Stranger: netip.MustParseAddr("198.19.9.9")}
	for range 100 {
		first.Conflict(stranger, api.Tuple{}, &api.Path{At: at(1)})
	}
	if due := first.Due(&publish.Publisher{Now: at(4)}, false); len(due) > 0 {
		t.Errorf("one moment's traces gave %+v", due)
	}
	first.Conflict(stranger, api.Tuple{}, &api.Path{At: at(4)})
	opened := first.Due(&publish.Publisher{Now: at(5)}, false)
	if len(opened) != 1 || opened[0].Cause != api.StaleTopology || !strings.Contains(opened[0].Why, "198.19.9.9") {
		t.Fatalf("got %+v", opened)
	}
	next := New(fabric, opened)
	if due := next.Due(&publish.Publisher{Began: at(10), Now: at(20)}, false); len(due) > 0 {
		t.Errorf("a new leader at once gave %+v", due)
	}
	closed := next.Due(&publish.Publisher{Began: at(10), Now: at(80)}, false)
	if len(closed) != 1 || closed[0].ID != opened[0].ID || closed[0].State != api.Closed {
		t.Errorf("got %+v", closed)
	}
}

func TestTracesThatMixPathsContradictNothingWherePathsAreUnstable(t *testing.T) {
	for unstable, says := range map[bool]string{false: "out of date", true: "does not keep to one path"} {
		s := New(newFabric(t), nil)
		for second := range 5 {
			mixed := route.Trace{Conflict: &route.Conflict{Hop: 2, Level: true}}
			s.Conflict(mixed, api.Tuple{}, &api.Path{At: at(second)})
		}
		due := s.Due(&publish.Publisher{Now: at(5)}, unstable)
		notices := s.Notices(at(5), unstable)
		if len(due) == 0 != unstable || len(notices) != 1 || !strings.Contains(notices[0], says) {
			t.Errorf("with unstable=%t: %d findings, and %q", unstable, len(due), notices)
		}
	}
}

func TestANoticeLastsUntilSomeSwitchAnswers(t *testing.T) {
	s := New(newFabric(t), nil)
	tuple := api.Tuple{Src: netip.MustParseAddr("198.18.1.1"), Dst: netip.MustParseAddr("198.18.2.1")}
	for i, hop := range []netip.Addr{{}, netip.MustParseAddr("198.19.0.1")} {
		traces := []api.MapTrace{{Path: api.Path{Asked: 1, Hops: []netip.Addr{hop}}}}
		news := &api.MapNews{Tuples: []api.TupleNews{{New: &api.MappedTuple{Tuple: tuple}, Traces: traces}}}
		s.Heartbeat(&api.Heartbeat{Counters: api.Counters{Received: 1}, Mapped: news}, at(0))
		if notices := s.Notices(at(20), false); len(notices) != 1-i {
			t.Errorf("after an answer from %v: %q", hop, notices)
		}
	}
}
