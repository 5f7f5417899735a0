package fabric_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/express"
	"dropsight/internal/lab/fabric/fast"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/must"
)

var twoPods = clos.Spec{Hosts: [][][]int{{{1}, {1}}}, ECMP: 4}

func newExpressRig(t *testing.T, spec clos.Spec) *rig {
	t.Parallel()
	return newRig(t, kind{name: "express", build: func(c fabric.Config) (fabric.Fabric, error) {
		if err := express.Check(); errors.Is(err, unix.EPERM) {
			return nil, fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
		}
		return fast.New(c)
	}}, spec, fabric.Config{Seed: 7, Express: true})
}

// arrival is a probe's number, and the time with which the receiver's kernel stamped it.
type arrival struct {
	number int
	stamp  time.Time
}

// arrived returns what the sink holds now.
func (r *rig) arrived() (all []arrival) {
	buf, control := make([]byte, payloadLen), make([]byte, 64)
	for {
		_, n, _, _, err := unix.Recvmsg(r.sink, buf, control, unix.MSG_DONTWAIT)
		if err != nil {
			return all
		}
		a := arrival{number: int(binary.BigEndian.Uint32(buf))}
		if n > 0 {
			a.stamp = time.Unix((*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)])).Unix())
		}
		all = append(all, a)
	}
}

// awaitCounted returns once the forwarders have finished with so many probes.
func (r *rig) awaitCounted(probes int) {
	for began := time.Now(); r.Counts().Probes < uint64(probes); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			r.t.Fatalf("%d of %d probes were counted", r.Counts().Probes, probes)
		}
	}
}

func TestExpressCarriesAndCounts(t *testing.T) { carriesAndCounts(t, newExpressRig(t, twoPods)) }

var expressShapes = map[string]clos.Spec{
	"one rack":     {Hosts: [][][]int{{{2}}}},
	"one pod":      {Hosts: [][][]int{{{1, 1}}}, ECMP: 3},
	"two pods":     twoPods,
	"two clusters": {Hosts: [][][]int{{{1}}, {{1}}}, ECMP: 2},
	"redundant":    {Hosts: [][][]int{{{1}, {1}}}, ECMP: 2, Parallel: 2, Bond: 2, DualHomed: true},
}

func TestExpressLowersTheTTLAtEachSwitch(t *testing.T) {
	for name, spec := range expressShapes {
		t.Run(name, func(t *testing.T) {
			r := newExpressRig(t, spec)
			arrivals := r.capture(r.to)
			r.send(0, 1, 64)
			if n := len(readAll(r.sink, 1)); n != 1 {
				t.Fatalf("%d probes passed the receiver's checks", n)
			}
			if got, want := int(arrivals()[0].TTL()), 64-(len(r.Route(r.tuple(0)))-1); got != want {
				t.Errorf("TTL %d, want %d", got, want)
			}
		})
	}
}

// The kernel must take each five-tuple along the forwarders' route, or it would spare some that cross a dead link.
func TestExpressSparesNothingThatCrossesAFault(t *testing.T) {
	const tuples = 40
	for name, spec := range expressShapes {
		t.Run(name, func(t *testing.T) {
			r := newExpressRig(t, spec)
			for hop, dead := range r.Route(r.tuple(0)) {
				r.start(dead.String(), "drop", fabric.Params{Rate: 1}, dead)
				var want, got []int
				for i := range tuples {
					if !slices.Contains(r.Route(r.tuple(i)), dead) {
						want = append(want, i*trainLen)
					}
					r.send(i, 1, 64)
					r.awaitCounted(hop*tuples + i + 1) // or the next would follow it to the forwarder
				}
				for _, b := range readAll(r.sink, len(want)) {
					got = append(got, int(binary.BigEndian.Uint32(b)))
				}
				if !slices.Equal(got, want) {
					t.Errorf("with %s dead, %v arrived; want %v", dead, got, want)
				}
				must.Do(r.Stop(dead.String()))
			}
		})
	}
}

func TestExpressLeavesUnharmedPathsToTheKernel(t *testing.T) {
	r := newExpressRig(t, twoPods)
	dead := r.Route(r.tuple(0))[2]
	r.start("dead", "drop", fabric.Params{Rate: 1}, dead)
	atOnce, later := 0, 0
	for i := range 100 {
		if slices.Contains(r.Route(r.tuple(i)), dead) {
			continue
		}
		if r.send(i, trainLen, 64); len(r.arrived()) == trainLen {
			atOnce++
		} else {
			later++
		}
	}
	if later > atOnce/10 { // a busy kernel puts a few off
		t.Errorf("%d trains had arrived when their sends returned, and %d had not", atOnce, later)
	}
}

func TestExpressHarmsAtTheRateAndHidesWhichWayATrainWent(t *testing.T) {
	const trains, rate = 3000, 0.004
	r := newExpressRig(t, twoPods)
	must.Do(unix.SetsockoptInt(r.sink, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	route := r.Route(r.tuple(0))
	r.start("first", "drop", fabric.Params{Rate: rate}, route[0])
	r.start("last", "drop", fabric.Params{Rate: 2 * rate}, route[len(route)-1])
	time.Sleep(100 * time.Millisecond) // the kernel turns stamps on from a work queue
	var got []arrival
	var sends [trains + 1]time.Time
	for i := range trains {
		sends[i] = time.Now()
		r.send(i, trainLen, 64)
		if sends[i+1] = time.Now(); i%3 == 0 {
			r.awaitCounted((i + 1) * trainLen) // or nearly all would follow a harmed train
			got = append(got, r.arrived()...)
		}
	}
	r.awaitCounted(trains * trainLen)
	harms, dropped := r.finish()
	got = append(got, r.arrived()...)

	if len(got)+dropped != trains*trainLen {
		t.Errorf("%d arrived and %d were dropped, of %d", len(got), dropped, trains*trainLen)
	}
	lostEarly, overtaken, misdated := trains*trainLen/2, 0, 0
	for i, a := range got {
		if i > 0 && a.number < got[i-1].number {
			overtaken++
		}
		if train := a.number / trainLen; a.stamp.Before(sends[train]) || a.stamp.After(sends[train+1]) {
			misdated++
		}
		if a.number%trainLen < trainLen/2 {
			lostEarly--
		}
	}
	const few = trains / 100 // that a busy kernel puts off
	if overtaken > few || misdated > few*trainLen {
		t.Errorf("%d trains were overtaken, and %d probes not stamped during their sends", overtaken, misdated)
	}
	byLink := map[api.Link]int{}
	for _, h := range harms {
		byLink[h.Link] += h.Packets
	}
	near := func(what string, got int, want float64) {
		if math.Abs(float64(got)-want) > 6*math.Sqrt(want) {
			t.Errorf("%d drops %s; want about %.0f", got, what, want)
		}
	}
	near("on the first link", byLink[route[0]], trains*trainLen*rate)
	near("on the last link", byLink[route[len(route)-1]], trains*trainLen*2*rate)
	near("in the first halves of trains", lostEarly, float64(dropped)/2)
	if exposed := r.Counts().Exposed["first"]; exposed != trains*trainLen {
		t.Errorf("%d probes met the first fault", exposed)
	}
}

func TestExpressAnswersTraces(t *testing.T) {
	r := newExpressRig(t, twoPods)
	replies := r.capture(r.from)
	switches := len(r.Route(r.tuple(0))) - 1
	for ttl := range switches {
		r.send(0, 1, ttl+1)
	}
	if got := replies(); len(got) != switches {
		t.Errorf("%d of %d switches answered", len(got), switches)
	}
}

func TestExpressRefusesFaultsThatPick(t *testing.T) {
	r := newExpressRig(t, twoPods)
	links := r.Route(r.tuple(0))[:1]
	for _, f := range []fabric.Fault{
		{ID: "a", Links: links, Do: "drain"},
		{ID: "b", Links: links, Do: "delay", Params: fabric.Params{MS: 1}},
		{ID: "c", Links: links, Do: "drop", Params: fabric.Params{Rate: 0.1, TupleShare: 0.5}},
	} {
		if _, err := r.Start(f); err == nil || fast.CheckExpress(r.config, f) == nil {
			t.Errorf("%+v was accepted", f)
		}
	}
}

func TestAHostThatDropsProbesOnArrivalStillSeesThem(t *testing.T) {
	for name, open := range map[string]func(*testing.T) *rig{
		"express": func(t *testing.T) *rig { return newExpressRig(t, twoPods) },
		"tun":     func(t *testing.T) *rig { return newRig(t, kinds[0], twoPods, fabric.Config{}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t)
			must.Do(sandbox.Netns(r.to.Netns).DropOnArrival(fabric.HostDevice, [2]uint16{api.DefaultPort, api.DefaultPort}))
			arrivals := r.capture(r.to)
			r.send(0, 1, 64)
			r.awaitCounted(1)
			if seen, taken := len(arrivals()), len(r.arrived()); seen != 1 || taken != 0 {
				t.Errorf("a packet socket saw %d probes, and UDP took %d", seen, taken)
			}
			r.finish()
		})
	}
}
