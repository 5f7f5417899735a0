package sim

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Fault harms each packet on a link at random.
type Fault struct {
	Link    topology.LinkID
	At, For time.Duration
	Rate    float64

	Flip       *api.Flip     // flips this bit, and drops nothing
	Delay      time.Duration // holds packets back, and drops nothing
	LargeOnly  bool
	TupleShare float64 // harms only this share of five-tuples, if set

	// The run fills in these.
	Trains, Probes int
	First          time.Duration // when the first probe was harmed
}

// Inject schedules a fault.
func (f *Fleet) Inject(fault Fault) *Fault {
	f.At(fault.At, func() {
		f.faults = append(f.faults, &fault)
		f.harmNext(&fault)
	})
	f.At(fault.At+fault.For, func() {
		f.faults = slices.DeleteFunc(f.faults, func(other *Fault) bool { return other == &fault })
	})
	return &fault
}

// LinkDown schedules the failure of a cable. It drops everything until routes converge, and carries nothing until it is back.
func (f *Fleet) LinkDown(l topology.LinkID, at, converge, length time.Duration, resilient bool) {
	f.Inject(Fault{Link: l, At: at, For: converge, Rate: 1})
	f.Inject(Fault{Link: f.network.Links[l].Reverse, At: at, For: converge, Rate: 1})
	f.At(at+converge, func() { f.network.setWithdrawn(l, true, resilient) })
	f.At(at+length, func() { f.network.setWithdrawn(l, false, resilient) })
}

func (fault *Fault) touches(flow uint64, large bool) bool {
	return (large || !fault.LargeOnly) &&
		(fault.TupleShare == 0 || float64(rotation.Mix(flow+1)>>11)/(1<<53) < fault.TupleShare)
}

// shortestTrain is a quarter of the least that the planner picks.
const shortestTrain = 8

// harmNext schedules the next train that fault may harm. Trains are drawn by their probes, a little too often, and then thinned.
func (f *Fleet) harmNext(fault *Fault) {
	drawn := min(fault.Rate, 1.0/shortestTrain)
	f.after(f.exponential(f.Plan().Load(fault.Link)*drawn), func() {
		if f.Now() >= fault.At+fault.For {
			return
		}
		f.harmNext(fault)
		if f.network.withdrawn[fault.Link] {
			return
		}
		t := f.trainThrough(fault.Link)
		harmed := 1 - math.Pow(1-fault.Rate, float64(t.count))
		if !fault.touches(flowOf(t.tuple), t.large) || f.random.Float64() > harmed/(drawn*float64(t.count)) {
			return
		}
		first := int(math.Log(1-f.random.Float64()*harmed) / math.Log1p(-fault.Rate))
		for t.harmed = 1; first+1 < t.count; first++ {
			if f.random.Float64() < fault.Rate {
				t.harmed++
			}
		}
		if fault.Trains == 0 {
			fault.First = f.Now()
		}
		fault.Trains, fault.Probes = fault.Trains+1, fault.Probes+t.harmed
		t.flip, t.delay = fault.Flip, fault.Delay
		t.deliver()
	})
}

func (f *Fleet) trainThrough(l topology.LinkID) *train {
	var buf [8]topology.LinkID
	for {
		if t, ok := f.drawTrain(f.traffic.near(f.random, l)); ok && slices.Contains(t.path(buf[:0]), l) {
			return &t
		}
	}
}

// loseBackground schedules the next probe that the healthy fabric may lose.
func (f *Fleet) loseBackground() {
	if f.cfg.Background == 0 {
		return
	}
	longest := 0
	for _, d := range f.cfg.Topology.Devices {
		longest = max(longest, 2*d.Tier)
	}
	var next func()
	next = func() {
		f.after(f.exponential(f.traffic.all.total()*f.cfg.Background), next)
		t, ok := f.drawTrain(f.traffic.any(f.random))
		for !ok {
			t, ok = f.drawTrain(f.traffic.any(f.random))
		}
		if f.random.IntN(longest) < len(t.path(nil)) {
			t.harmed = 1
			t.deliver()
		}
	}
	f.after(0, next)
}

// passes draws whether one small packet gets over path.
func (f *Fleet) passes(path []topology.LinkID, flow uint64) bool {
	return !slices.ContainsFunc(f.faults, func(fault *Fault) bool {
		return fault.Flip == nil && fault.Delay == 0 && slices.Contains(path, fault.Link) && fault.touches(flow, false) && f.random.Float64() < fault.Rate
	})
}
