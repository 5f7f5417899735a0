package coverage

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

const twoSpines = `device,role,port,address,peer_device,peer_port
a,host,left,198.18.1.1,left,a
b,host,right,198.18.2.1,right,b
left,switch,s0,198.19.0.1,s0,left
left,switch,s1,,s1,left
right,switch,s0,198.19.0.2,s0,right
right,switch,s1,,s1,right
s0,switch,lo,198.19.1.1,,
s1,switch,lo,198.19.1.2,,
`

// rig is a Table with sixteen five-tuples from a to b. One is traced every quarter of a second.
type rig struct {
	*testing.T
	*Meter
	tuples []row.Mapped
	spine  func(slot int) int
	paused bool
	ticks  int
	last   locate.Coverage
}

func at(seconds float64) api.Instant { return api.Instant((3000 + seconds) * 1e6) }

func even(slot int) int { return slot % 2 }

func newRig(t *testing.T) *rig {
	topo, err := topology.Parse([]byte(twoSpines))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, spine: even, tuples: make([]row.Mapped, 16)}
	r.Meter = New(route.New(topo), r)
	for i := range r.tuples {
		a, b := netip.MustParseAddr("198.18.1.1"), netip.MustParseAddr("198.18.2.1")
		r.tuples[i].Tuple = api.Tuple{Src: a, Dst: b, SrcPort: uint16(i)}
		r.tuples[i].Rate, r.tuples[i].Probes = 10, 100
	}
	return r
}

func (r *rig) now() api.Instant                     { return at(float64(r.ticks) / 4) }
func (r *rig) Slots() int                           { return len(r.tuples) }
func (r *rig) Mapped(slot int32) (row.Mapped, bool) { return r.tuples[slot], !r.paused }
func (r *rig) On(topology.LinkID) []int32           { return nil }
func (r *rig) Told(topology.DeviceID) api.Instant   { return r.now() }
func (r *rig) Load(topology.LinkID) float64         { return 0 }

func (r *rig) link(from, to string) topology.LinkID {
	l, ok := r.fabric.Find(api.Link{FromDevice: from, FromPort: to, ToDevice: to, ToPort: from})
	if !ok {
		r.Fatal("no link from", from, "to", to)
	}
	return l
}

func (r *rig) runTo(seconds float64) {
	for ; r.now() <= at(seconds); r.ticks++ {
		if slot := r.ticks % len(r.tuples); !r.paused {
			spine := fmt.Sprint("s", r.spine(slot))
			r.tuples[slot].Traced = r.now()
			r.tuples[slot].Path.Certain = []topology.LinkID{
				r.link("a", "left"), r.link("left", spine), r.link(spine, "right"), r.link("right", "b"),
			}
		}
		if r.ticks%4 == 0 {
			r.last = r.Read(r.now())
		}
	}
}

// wantLapses checks those of the links that leave the left switch for a spine.
func (r *rig) wantLapses(want string) {
	r.Helper()
	var got []string
	for _, lapse := range r.last.Lapses {
		if l := r.fabric.API(lapse.Link); l.FromDevice == "left" {
			from, until := lapse.From.Sub(at(0)).Seconds(), lapse.Until.Sub(at(0)).Seconds()
			got = append(got, fmt.Sprintf("%s %g-%g open=%t unshown=%t", l.ToDevice, from, until, lapse.Open, lapse.Unshown))
		}
	}
	if strings.Join(got, "; ") != want {
		r.Errorf("got %q, want %q", got, want)
	}
}

func TestADrainOfTwoSecondsIsALapseOfThatLinkAlone(t *testing.T) {
	r := newRig(t)
	r.runTo(10)
	r.spine = func(int) int { return 1 }
	r.runTo(12)
	r.spine = func(slot int) int { return slot / 2 % 2 } // Its sibling loses five-tuples too.
	r.runTo(30)
	r.wantLapses("s0 10-12.25 open=false unshown=false")
	r.runTo(80)
	r.wantLapses("")
	if u := r.links[r.link("left", "s0")]; len(u.shown) != 1 || len(u.avoided) != 0 {
		t.Errorf("it still keeps %+v", u)
	}
}

func TestAPauseNeitherDrainsNorUndrains(t *testing.T) {
	r := newRig(t)
	drained, sibling, own := r.link("left", "s0"), r.link("left", "s1"), r.link("a", "left")
	r.runTo(10)
	if c := r.last; c.Rates[drained] != 8000 || c.Rates[own] != 16000 || c.Uses[own].Shown != math.MaxInt64 {
		t.Errorf("at first: %+v", c)
	}
	r.spine = func(int) int { return 1 }
	r.runTo(20)
	r.wantLapses("s0 10-20 open=true unshown=false")
	for i, paused := range []bool{false, true, false} {
		r.paused = paused
		r.runTo(float64(60 + 40*i))
		c := r.last
		if c.Uses[drained] != (locate.Use{Shown: at(10), Bypassed: true}) || c.Crossed[drained] != at(10) {
			t.Errorf("in step %d the drained link has %+v", i, c.Uses[drained])
		}
		if c.Uses[sibling].Bypassed || c.Uses[own].Bypassed {
			t.Errorf("in step %d others are bypassed", i)
		}
	}
	r.spine = even
	r.runTo(145)
	r.wantLapses("s0 10-140.5 open=false unshown=false; s1 60-100.25 open=false unshown=true")
	if r.last.Uses[drained].Bypassed {
		t.Error("it is bypassed although it is back")
	}
}

func TestADeadFiveTupleShowsNothing(t *testing.T) {
	r := newRig(t)
	r.runTo(10)
	for i := range r.tuples {
		r.tuples[i].Dead = true
	}
	r.runTo(20)
	if latest := slices.Max(r.last.Crossed); latest != at(10) {
		t.Errorf("a link was crossed %v after all died", latest.Sub(at(10)))
	}
}

func TestLossBetweenRacksGoesByTheLargeWheelAndNeverRisesAfterwards(t *testing.T) {
	r := newRig(t)
	tuple := r.tuples[0].Tuple
	r.Roster(&api.Roster{Version: "1", Racks: [][]netip.Addr{{tuple.Dst}, {tuple.Src}}})
	for second := 1.0; second <= 200; second++ {
		if second < 100 { // Then both hosts stop.
			sent := []api.Span{{From: at(second - 1), Until: at(second), Trains: 50, Probes: 1000}}
			r.Heartbeat(&api.Heartbeat{Roster: "1", Tallies: []api.Tally{
				{Addr: tuple.Src, Sent: sent, Rates: []float32{50, 0}}, {Addr: tuple.Dst, Sent: sent},
			}})
		}
		if second == 90 {
			for _, mapped := range []bool{false, true} {
				lost := at(second).Add(-2 * time.Second)
				r.Hit(&row.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: tuple, Harmed: 60, At: lost, Mapped: mapped}})
			}
		}
		r.runTo(second)
		var want []api.RackLoss
		if second >= 92 && second < 152 {
			from, to := slices.Index(r.last.Racks, "left"), slices.Index(r.last.Racks, "right")
			want = []api.RackLoss{{From: from, To: to, Lost: 60, Rate: 0.001}}
		}
		if !slices.Equal(r.last.Loss, want) {
			t.Fatalf("at %g s: %+v, want %+v", second, r.last.Loss, want)
		}
	}
}
