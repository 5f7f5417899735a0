package steer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

const (
	rackSize, uplinks, tuplesPerHost = 16, 16, 32
	evenRate, train                  = 15, 60
	need                             = tuplesPerHost * evenRate * train
)

// fleet is racks under one tier of switches, whose agents obey every order at once.
type fleet struct {
	*Steer
	all      []row.Mapped
	weights  []float32
	on       [][]int32
	suspects []watch.Suspect
	settled  []topology.LinkID
	time     api.Instant
}

func (f *fleet) Slots() int                           { return len(f.all) }
func (f *fleet) Mapped(slot int32) (row.Mapped, bool) { return f.all[slot], true }
func (f *fleet) On(l topology.LinkID) []int32         { return f.on[l] }
func (f *fleet) Told(topology.DeviceID) api.Instant   { return 0 }
func (f *fleet) Suspects() []watch.Suspect            { return f.suspects }
func (f *fleet) Settled() []topology.LinkID           { return f.settled }
func (f *fleet) Explains(h *row.Hit) bool             { return slices.Contains(f.settled, h.Path.Certain[1]) }

func newFleet(racks int, seed uint64) *fleet {
	random, hosts := rand.New(rand.NewPCG(seed, 0)), racks*rackSize
	f := &fleet{on: make([][]int32, 2*hosts+2*racks*uplinks), time: api.Instant(0).Add(time.Hour)}
	for slot := range hosts * tuplesPerHost {
		src, uplink := slot/tuplesPerHost, random.IntN(uplinks)
		dst := (src/rackSize*rackSize + rackSize + random.IntN(hosts-rackSize)) % hosts
		up := func(host int) int { return 2*hosts + 2*(host/rackSize*uplinks+uplink) }
		m := row.Mapped{ID: api.MapID(slot), Src: topology.DeviceID(src), Dst: topology.DeviceID(dst)}
		m.Rate, m.Even, m.Probes, m.Tuple.SrcPort = evenRate, evenRate, train, uint16(slot)
		for _, l := range []int{2 * src, up(src), up(dst) + 1, 2*dst + 1} {
			m.Path.Certain = append(m.Path.Certain, topology.LinkID(l))
			f.on[l] = append(f.on[l], int32(slot))
		}
		f.all, f.weights = append(f.all, m), append(f.weights, 1)
	}
	f.Steer = New(&topology.Topology{Devices: make([]topology.Device, hosts), Links: make([]topology.Link, len(f.on))}, f, f)
	return f
}

func (f *fleet) lastLink() topology.LinkID { return topology.LinkID(len(f.on) - 2) }

// run returns all the orders of so much time.
func (f *fleet) run(d time.Duration) (all []api.MapOrder) {
	const step = 50 * time.Millisecond
	for range d / step {
		f.time = f.time.Add(step)
		for host, orders := range f.Step(f.time, nil).For {
			all = append(all, orders...)
			f.obey(int(host), orders)
		}
	}
	return all
}

func (f *fleet) obey(host int, orders []api.MapOrder) {
	for _, o := range orders {
		if o.Weight > 0 {
			f.weights[o.ID] = o.Weight
		}
	}
	first, sum := host*tuplesPerHost, float32(0)
	for i := range tuplesPerHost {
		sum += f.weights[first+i]
	}
	for i := range tuplesPerHost {
		f.all[first+i].Rate = evenRate * tuplesPerHost * f.weights[first+i] / sum
	}
	for _, o := range orders {
		f.all[o.ID].Rate = max(f.all[o.ID].Rate, o.Rate)
	}
}

// share returns a link's probes as a share of its need.
func (f *fleet) share(l topology.LinkID) (share float32) {
	for _, slot := range f.on[l] {
		share += f.all[slot].Rate * train / need
	}
	return share
}

func (f *fleet) thinnest() float32 {
	least := f.share(0)
	for l := range f.on {
		least = min(least, f.share(topology.LinkID(l)))
	}
	return least
}

func TestBalancingLiftsTheThinnestLinkAndThenRests(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(16, seed)
		before := f.thinnest()
		f.SetNeeds(slices.Repeat([]float32{need}, len(f.on)))
		f.run(10 * time.Second)
		t.Logf("seed %d: the thinnest link goes from %.2f to %.2f of its need", seed, before, f.thinnest())
		if before > 0.7 || f.thinnest() < 0.9 {
			t.Fail()
		}
		if orders := f.run(5 * time.Second); len(orders) > 0 {
			t.Errorf("seed %d: %d orders although nothing has changed", seed, len(orders))
		}
	}
}

func TestProbesMoveOffASettledFaultButStillWatchIt(t *testing.T) {
	f := newFleet(8, 1)
	f.settled = []topology.LinkID{f.lastLink()}
	f.SetNeeds(slices.Repeat([]float32{need}, len(f.on)))
	f.run(5 * time.Second)
	if share := f.share(f.lastLink()); share < 0.1 || share > 0.5 {
		t.Errorf("it keeps %.2f of its need", share)
	}
}

func TestOnlyASuspectsFiveTuplesGetMoreAndOnlyWhileItIsOne(t *testing.T) {
	for _, dense := range []bool{false, true} {
		f := newFleet(8, 1)
		f.suspects = []watch.Suspect{{Link: f.lastLink(), Dense: dense}}
		orders := f.run(50 * time.Millisecond)
		for _, o := range orders {
			if !slices.Contains(f.on[f.lastLink()], int32(o.ID)) || o.Trace != api.TraceSuspect {
				t.Errorf("%+v", o)
			}
		}
		if raised := f.share(f.lastLink()) > 5; len(orders) == 0 || raised == dense {
			t.Errorf("dense: %t; %d orders give it %.1f times its need", dense, len(orders), f.share(f.lastLink()))
		}
		f.suspects = nil
		if orders := f.run(2 * time.Second); len(orders) > 0 {
			t.Errorf("%d orders after it was cleared", len(orders))
		}
	}
}

// hit returns harm to the path of a slot, on a five-tuple of the large wheel.
func (f *fleet) hit(slot int32, port, lost int) *row.Hit {
	m := &f.all[slot]
	five := api.Tuple{SrcPort: m.Tuple.SrcPort, DstPort: uint16(port)}
	return &row.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: five, Sent: train, Harmed: lost, At: f.time}, Path: m.Path, Src: m.Src}
}

func TestAnAdoptedFiveTupleStaysOnlyIfItIsHarmedAgain(t *testing.T) {
	f := newFleet(8, 1)
	f.run(time.Second)
	harm := func(mapped bool) []api.MapOrder {
		h := f.hit(5, 1, 1)
		h.Mapped = mapped
		f.Hit(h)
		f.Hit(h) // it has become final
		return f.run(200 * time.Millisecond)
	}
	if orders := harm(false); len(orders) != 1 || orders[0].New.Origin != api.OriginAdopted || orders[0].Beside > 0 {
		t.Fatalf("the trial is %+v", orders)
	}
	if once, twice, thrice := harm(true), harm(true), harm(true); len(once)+len(thrice) > 0 || twice[0].Beside == 0 {
		t.Errorf("then come %+v, %+v and %+v", once, twice, thrice)
	}
}

func TestAStormCostsFewAdoptionsAndNoneOnceItHasSettled(t *testing.T) {
	f := newFleet(8, 1)
	f.run(time.Second)
	across, port := f.on[f.lastLink()], 0
	storm := func() (orders int) {
		for range 100 {
			for _, slot := range across {
				port++
				f.Hit(f.hit(slot, port, train))
			}
			orders += len(f.run(50 * time.Millisecond))
		}
		return orders
	}
	if orders := storm(); orders < 4 || orders > 12 {
		t.Errorf("%d adoptions in 5 s", orders)
	}
	f.settled = []topology.LinkID{f.lastLink()}
	if orders := storm(); orders > 0 {
		t.Errorf("%d adoptions for a settled fault", orders)
	}
}

func TestNothingIsAdoptedForAFaultThatMappedFiveTuplesShow(t *testing.T) {
	for harmed, adopts := range map[int]bool{1: true, enoughHarmed: false} {
		f := newFleet(8, 1)
		f.run(time.Second)
		across := f.on[f.lastLink()]
		for i := range 20 {
			h := f.hit(across[i%harmed], 0, train)
			h.Mapped = true
			f.Hit(h)
		}
		f.Hit(f.hit(across[0], 1, train))
		if orders := f.run(time.Second); len(orders) > 0 != adopts {
			t.Errorf("with %d harmed five-tuples: %+v", harmed, orders)
		}
	}
}

func TestALostVisitIsAdoptedAlthoughItIsKnownLate(t *testing.T) {
	f := newFleet(8, 1)
	h := f.hit(5, 1, train)
	h.Unanswered = true
	f.run(6 * time.Second)
	f.Hit(h)
	if orders := f.run(time.Second); len(orders) != 1 || orders[0].Beside == 0 {
		t.Errorf("got %+v", orders)
	}
}
