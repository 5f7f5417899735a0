package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"dropsight/internal/agent/trace"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// traffic draws pairs of hosts in proportion to the trains that their assignments put between them.
// Whether an agent is running, and which way its trains go, is for the caller to find out.
type traffic struct {
	*network
	racks   []rack  // as in the roster
	all     weights // over sending racks
	longest int     // probes in a train

	mu    sync.Mutex
	below map[end]weights
}

// rack is hosts that have the same assignment.
type rack struct {
	hosts      []*agent
	assignment api.Assignment
	meanTrain  float64
	rates      []float32     // as in api.Tally
	routes     []trace.Route // by rack
	out, in    weights       // trains/s, over the racks at the other end
	// trains and probes are what a host gets each second from the hosts that are running, itself included.
	trains, probes float64
}

// end is the sending or the receiving side of the probes that a device carries up or down.
type end struct {
	device topology.DeviceID
	sends  bool
}

// weights are cumulative.
type weights []float64

func (w weights) total() float64 { return w[len(w)-1] }

func (w weights) add(weight float64) weights {
	if len(w) > 0 {
		weight += w.total()
	}
	return append(w, weight)
}

func (w weights) draw(random random) int {
	i, _ := slices.BinarySearch(w, (1-random.Float64())*w.total())
	return i
}

// newTraffic gives each rack of a roster the assignment of its first host.
func (w *world) newTraffic(roster [][]netip.Addr, assignment func(topology.DeviceID) api.Assignment) (*traffic, error) {
	n, hosts := w.network, w.hosts
	tr := &traffic{network: n, racks: make([]rack, len(roster)), below: map[end]weights{}}
	for i, addrs := range roster {
		r := &tr.racks[i]
		for _, addr := range addrs {
			host, _ := n.Owner(addr)
			a := w.agents[host]
			a.rack, r.hosts = i, append(r.hosts, a)
		}
		if r.assignment = assignment(r.hosts[0].id); len(r.assignment.Sources) == 0 {
			return nil, fmt.Errorf("%s has been given nothing to probe", r.hosts[0].name)
		}
		r.meanTrain, _ = rotation.Means(r.assignment.Train, r.assignment.MTU-r.hosts[0].overhead)
		tr.longest = max(tr.longest, r.assignment.Train)
		r.rates, r.routes = make([]float32, len(roster)), make([]trace.Route, len(roster))
		for _, s := range r.assignment.Sources[0].Shares {
			r.rates[s.Rack], r.routes[s.Rack] = float32(s.Rate/r.meanTrain), trace.Route{Rack: s.Rack, Hops: s.Hops, KeyHops: s.KeyHops}
		}
	}
	for i := range tr.racks {
		from := &tr.racks[i]
		for j := range tr.racks {
			to := &tr.racks[j]
			pairs := len(from.hosts) * len(to.hosts)
			if i == j {
				pairs -= len(from.hosts)
			}
			trains := float64(pairs) * float64(from.rates[j])
			from.out, to.in = from.out.add(trains), to.in.add(trains)
		}
		if from.out.total() == 0 {
			return nil, fmt.Errorf("%s: the simulation needs a peer for each host", from.hosts[0].name)
		}
		tr.all = tr.all.add(from.out.total())
	}
	for _, a := range hosts {
		if a.running() {
			tr.count(a, 1)
		}
	}
	return tr, nil
}

// count adds a sender to what the racks get, or with a sign of -1 takes it out.
func (tr *traffic) count(sender *agent, sign float64) {
	from := &tr.racks[sender.rack]
	for i, trains := range from.rates {
		tr.racks[i].trains += sign * float64(trains)
		tr.racks[i].probes += sign * float64(trains) * from.meanTrain
	}
}

// sends is a running host's trains and probes a second.
func (tr *traffic) sends(a *agent) (trains, probes float64) {
	r := &tr.racks[a.rack]
	trains = r.out.total() / float64(len(r.hosts))
	return trains, trains * r.meanTrain
}

// gets is what the other running hosts send to a running host.
func (tr *traffic) gets(a *agent) (trains, probes float64) {
	r := &tr.racks[a.rack]
	own := float64(r.rates[a.rack])
	return r.trains - own, r.probes - own*r.meanTrain
}

func (tr *traffic) member(random random, rack int) *agent {
	hosts := tr.racks[rack].hosts
	return hosts[random.IntN(len(hosts))]
}

// peer draws the other end of one of the trains that a host sends, or receives.
func (tr *traffic) peer(random random, a *agent, sends bool) *agent {
	by := tr.racks[a.rack].in
	if sends {
		by = tr.racks[a.rack].out
	}
	for rack := by.draw(random); ; {
		if peer := tr.member(random, rack); peer != a {
			return peer
		}
	}
}

// any draws from all the fleet's trains.
func (tr *traffic) any(random random) (src, dst *agent) {
	src = tr.member(random, tr.all.draw(random))
	return src, tr.peer(random, src, true)
}

// near returns the trains/s of the hosts below l, which include all that can cross it, and a way to draw from them.
func (tr *traffic) near(random random, l topology.LinkID, agents []*agent) (perSecond float64, draw func() (src, dst *agent)) {
	link := &tr.Links[l]
	e := end{link.From, true}
	if tr.Devices[link.To].Tier < tr.Devices[link.From].Tier {
		e = end{link.To, false}
	} else if tr.Devices[link.To].Tier == tr.Devices[link.From].Tier {
		return tr.all.total(), func() (src, dst *agent) { return tr.any(random) }
	}
	host := agents[e.device]
	var racks weights
	if host != nil {
		perSecond = tr.racks[host.rack].total(e.sends) / float64(len(tr.racks[host.rack].hosts))
	} else {
		racks = tr.racksBelow(e)
		perSecond = racks.total()
	}
	return perSecond, func() (src, dst *agent) {
		a := host
		if a == nil {
			a = tr.member(random, racks.draw(random))
		}
		if e.sends {
			return a, tr.peer(random, a, true)
		}
		return tr.peer(random, a, false), a
	}
}

func (r *rack) total(sends bool) float64 {
	if sends {
		return r.out.total()
	}
	return r.in.total()
}

func (tr *traffic) racksBelow(e end) weights {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.below[e] == nil {
		var w weights
		for i := range tr.racks {
			weight := 0.0
			if r := &tr.racks[i]; tr.Distance(e.device, tr.tor(r.hosts[0].id)) == tr.Devices[e.device].Tier-1 {
				weight = r.total(e.sends)
			}
			w = w.add(weight)
		}
		tr.below[e] = w
	}
	return tr.below[e]
}
