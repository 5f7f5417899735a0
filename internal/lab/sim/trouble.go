package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/topology"
)

// Trouble is how often, per second in a whole fleet, things happen that are no silent fault.
type Trouble struct {
	Pauses     float64 `json:"pauses"`      // of an agent, for 0.1 to 10 s
	Kills      float64 `json:"kills"`       // of an agent, which is back in 1 to 20 s
	CutOffs    float64 `json:"cut_offs"`    // of an agent from the collectors, for 2 to 60 s
	Overloads  float64 `json:"overloads"`   // of a receiver, for 0.1 to 5 s
	Drains     float64 `json:"drains"`      // of a cable between switches, for 10 to 60 s
	CableDowns float64 `json:"cable_downs"` // the same, but routes take 20 ms to 1 s to move
	Bursts     float64 `json:"bursts"`      // of congestion on a link, for 1 to 50 ms, with a queue of 20 µs to 2 ms
}

func (t Trouble) check() error {
	for _, perSecond := range []float64{t.Pauses, t.Kills, t.CutOffs, t.Overloads, t.Drains, t.CableDowns, t.Bursts} {
		if !(perSecond >= 0 && perSecond <= 1000) {
			return fmt.Errorf("trouble cannot happen %g times a second; the range is 0 to 1000", perSecond)
		}
	}
	return nil
}

// burstLoss is the share of single packets that a burst of congestion drops.
const burstLoss = 0.05

// makeTrouble draws from a source of its own, so that a seed gives the same trouble whatever the agents do.
func (f *Fleet) makeTrouble() {
	t, random := f.cfg.Trouble, newRandom(f.cfg.Seed, 1)
	var often func(perSecond float64, do func())
	often = func(perSecond float64, do func()) {
		if perSecond > 0 {
			f.after(random.wait(perSecond), func() {
				do()
				often(perSecond, do)
			})
		}
	}
	onHosts := func(perSecond float64, do func(topology.DeviceID, time.Duration), least, most time.Duration) {
		often(perSecond, func() { do(f.hosts[random.IntN(len(f.hosts))].id, f.Now()+random.between(least, most)) })
	}
	onHosts(t.Pauses, f.Pause, 100*time.Millisecond, 10*time.Second)
	onHosts(t.Kills, f.Kill, time.Second, 20*time.Second)
	onHosts(t.CutOffs, f.CutOff, 2*time.Second, time.Minute)
	onHosts(t.Overloads, f.Overload, 100*time.Millisecond, 5*time.Second)
	often(t.Drains, func() { f.takeOutCable(random, 0) })
	often(t.CableDowns, func() { f.takeOutCable(random, random.between(20*time.Millisecond, time.Second)) })
	often(t.Bursts, func() {
		f.Inject(Fault{
			Link: topology.LinkID(random.IntN(len(f.faults))), At: f.Now() + followUpTime, Rate: burstLoss,
			For: time.Millisecond + random.within(49*time.Millisecond), Queue: random.between(20*time.Microsecond, 2*time.Millisecond),
		})
	})
}

// takeOutCable does nothing if that could leave two racks without a route.
func (f *Fleet) takeOutCable(random random, converge time.Duration) {
	ways := math.MaxInt
	for _, a := range f.hosts {
		ways = min(ways, len(f.network.Trunks(f.network.tor(a.id))))
	}
	if f.rerouted+1 >= ways {
		return
	}
	at, length := f.Now()+followUpTime, random.between(10*time.Second, time.Minute)
	l := topology.LinkID(random.IntN(len(f.faults)))
	for f.network.HostLink(l) {
		l = topology.LinkID(random.IntN(len(f.faults)))
	}
	if f.standsOn(l) || slices.ContainsFunc(f.outages[l], span{at, at + length}.overlaps) {
		return
	}
	f.rerouted++
	f.At(at+length, func() { f.rerouted-- })
	f.LinkDown(l, at, converge, length, f.cfg.Seed%2 == 1)
}

// LinkDown schedules the failure of a cable. It drops everything until routes converge, and carries nothing until it is back.
// With no time to converge, it is a drain. Resilient hashing moves only the flows that took the cable.
func (f *Fleet) LinkDown(l topology.LinkID, at, converge, length time.Duration, resilient bool) {
	for _, way := range []topology.LinkID{l, f.network.Links[l].Reverse} {
		f.outages[way] = append(f.outages[way], span{at, at + length})
		if converge > 0 {
			f.Inject(Fault{Link: way, At: at, For: converge, Rate: 1})
		}
	}
	f.At(at+converge, func() { f.network.setWithdrawn(l, true, resilient) })
	f.At(at+length, func() { f.network.setWithdrawn(l, false, resilient) })
}

// DrainOneWay schedules routes to leave one direction of a cable, for good.
func (f *Fleet) DrainOneWay(l topology.LinkID, at time.Duration) {
	f.At(at, func() {
		f.network.members[l].withdrawn = true
		f.network.converge()
	})
}
