package table

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// leaves is a table for a fabric of three spines and some leaves, with one host under each.
type leaves struct {
	*Table
	t       *testing.T
	serials map[int]uint64
}

// flow is a five-tuple by its leaves and its source port.
type flow struct{ from, to, port int }

const silent = -1

func second(s float64) api.Instant {
	return api.Instant(0).Add(time.Hour + time.Duration(s*float64(time.Second)))
}

func (f flow) tuple() api.Tuple {
	host := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, byte(i + 1)}) }
	return api.Tuple{Src: host(f.from), Dst: host(f.to), SrcPort: uint16(f.port)}
}

func newLeaves(t *testing.T, n int) *leaves {
	csv := "device,role,port,address,peer_device,peer_port\n"
	for spine := range 3 {
		csv += fmt.Sprintf("s%d,switch,lo,198.19.0.%d,,\n", spine, spine+1)
	}
	for i := range n {
		csv += fmt.Sprintf("h%d,host,eth0,198.18.0.%d,l%d,h\nl%d,switch,lo,198.19.1.%d,,\n", i, i+1, i, i, i+1)
		for spine := range 3 {
			csv += fmt.Sprintf("l%d,switch,up%d,,s%d,down%d\n", i, spine, spine, i)
		}
	}
	fabric := route.New(must.Get(topology.Parse([]byte(csv))))
	return &leaves{New(fabric, Hooks{Hit: func(*row.Hit) {}}), t, map[int]uint64{}}
}

// trace has a flow's sender tell that a spine answered its trace.
func (l *leaves) trace(at float64, f flow, spine int) (doubted []int32) {
	path := api.Path{At: second(at), Asked: 0b10, Hops: make([]netip.Addr, 3)}
	if spine != silent {
		path.Hops[1] = netip.AddrFrom4([4]byte{198, 19, 0, byte(spine + 1)})
	}
	l.serials[f.from]++
	news := &api.MapNews{Serial: l.serials[f.from], Whole: l.serials[f.from] == 1, Through: second(at)}
	news.Tuples = []api.TupleNews{{
		ID: api.MapID(100*f.to + f.port), New: &api.MappedTuple{Tuple: f.tuple()}, Traces: []api.MapTrace{{Path: path}},
		Paces: []api.Pace{{From: second(0), Rate: 10, Even: 10, Probes: 100}},
	}}
	l.Heartbeat(fmt.Sprint("h", f.from), &api.Heartbeat{Run: 1, Mapped: news}, second(at))
	return l.Advance(second(at))
}

// expect checks which spines a flow may have crossed at some times, given as "SECONDS:SPINES".
func (l *leaves) expect(f flow, cases ...string) {
	l.t.Helper()
	for _, c := range cases {
		var at float64
		var want string
		must.Get(fmt.Sscanf(c, "%f:%s", &at, &want))
		legs := l.byTuple[f.tuple()].legs
		var spines []string
		for link := range legs[slices.IndexFunc(legs, func(g leg) bool { return g.Until > second(at) })].path.Links {
			if number, is := strings.CutPrefix(l.fabric.API(link).ToDevice, "s"); is {
				spines = append(spines, number)
			}
		}
		if got := strings.Join(slices.Sorted(slices.Values(spines)), ""); got != want {
			l.t.Errorf("at %g s, %v may have crossed spines %s; want %s", at, f, got, want)
		}
	}
}

func TestAPathHoldsOnlyBetweenTracesThatAgree(t *testing.T) {
	l, f := newLeaves(t, 2), flow{0, 1, 0}
	l.trace(1, f, 0)
	l.trace(3, f, 0)
	l.trace(5, f, 1)
	l.expect(f, "2:0", "4:01", "6:1")
}

func TestAMoveDoubtsOtherSendersAtBothItsEndsAndNoFurther(t *testing.T) {
	l := newLeaves(t, 4)
	mover, toNear, fromFar, apart := flow{0, 1, 0}, flow{2, 0, 0}, flow{1, 3, 0}, flow{2, 3, 0}
	for _, f := range []flow{mover, toNear, fromFar, apart} {
		l.trace(1, f, 0)
	}
	l.trace(3, mover, 0)
	if doubted := l.trace(4, mover, 1); len(doubted) < 2 {
		t.Errorf("slots %v are to be traced again", doubted)
	}
	l.expect(toNear, "2:0", "3.5:012", "9:012")
	l.expect(fromFar, "2:0", "9:012")
	l.expect(apart, "9:0")

	l.trace(6, toNear, 0)
	l.trace(6, fromFar, 2)
	l.expect(toNear, "3.5:0", "9:0")
	l.expect(fromFar, "2:0", "3.5:02", "5:2")
}

func TestTracesThatAgreeDoNotStandForADrainThatCameAndWentBetweenThem(t *testing.T) {
	l, quick, slow := newLeaves(t, 2), flow{0, 1, 0}, flow{0, 1, 1}
	l.trace(1, slow, 0)
	for at, spine := range []int{0, 0, 0, 1, 1, 0, 0} {
		l.trace(float64(at)+0.5, quick, spine)
	}
	l.trace(8, slow, 0)
	l.expect(slow, "2:0", "4:012", "7:0")
	l.expect(quick, "4:1")
}

func TestOneSilentTraceChangesNothingAndSeveralEndThePath(t *testing.T) {
	l, f := newLeaves(t, 2), flow{0, 1, 0}
	for at, spine := range []int{0, silent, 0, silent, silent, silent} {
		l.trace(float64(at), f, spine)
	}
	l.expect(f, "1:0", "4:012")
}

func TestSprayingSetsTracesAsideAndOneRehashDoesNot(t *testing.T) {
	for _, sprays := range []bool{false, true} {
		l := newLeaves(t, 2)
		for at := range 12 {
			for port := range 12 {
				turn := min(at/4, 1)
				if sprays {
					turn = at
				}
				l.trace(float64(at), flow{0, 1, port}, (port+turn)%3)
			}
		}
		if l.Unstable() != sprays {
			t.Errorf("sprays: %t, unstable: %t", sprays, l.Unstable())
		}
	}
}

func TestAChangeLiesInTheOverlapOfItsMoves(t *testing.T) {
	var moves []move
	for _, m := range [][2]api.Instant{{1, 10}, {8, 11}, {5, 14}, {12, 20}, {17, 22}} {
		moves = append(moves, move{Interval: interval.Of(m[0], m[1])})
	}
	if got := fewestChanges(moves); !slices.Equal(got, []interval.Interval{interval.Of(8, 10), interval.Of(17, 20)}) {
		t.Errorf("got %v", got)
	}
}
