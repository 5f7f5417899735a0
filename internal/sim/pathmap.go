package sim

import (
	"math/bits"
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
	"dropsight/internal/trace"
	"dropsight/internal/wire"
)

// Tracing says how a sender finds the path of a harmed train.
type Tracing struct {
	Mode   Mode
	Tuples int     // for each pair of hosts; 0 is the whole rotation, which cannot be mapped
	Budget float64 // times the plan's, if above 1
	Wary   bool    // see trace.Map
	// Preheat starts the maps as if they had been refreshed for so long, without simulating that time.
	Preheat time.Duration
}

// Mode is where a path comes from.
type Mode string

// Each of the hybrids falls back on the other way, and keeps what it traces on demand.
const (
	OnDemand    Mode = ""
	MapOnly     Mode = "map"
	MapFirst    Mode = "map-first"
	DemandFirst Mode = "demand-first"
)

const (
	// oldestTold is as long as an answer's TraceAge can say. Older entries are still used, and claim this age.
	oldestTold = 70 * time.Minute
	mapMaxAge  = 6 * time.Hour
	// peerStride is a prime, which takes the refresh to another rack each time.
	peerStride = 1000003
)

func (t Tracing) ports() rotation.Ports {
	p := rotation.Ports{First: api.DefaultPort}
	if t.Tuples > 0 {
		p.Src, p.Dst = p.Sources(), p.Sinks()
		p.Src.Count, p.Dst.Count = uint16(t.Tuples), 1
	}
	return p
}

// mapped returns the five-tuple with number i in a's map, and its receiver.
func (a *agent) mapped(i int) (api.Tuple, *agent) {
	f := a.fleet
	peer := f.hosts[(i+a.number)*peerStride%len(f.hosts)]
	return api.Tuple{Src: a.addr, Dst: peer.addr, Proto: "udp", SrcPort: f.ports.Src.At(uint32(i / len(f.hosts))), DstPort: f.ports.Dst.First}, peer
}

func (a *agent) mapNumber(t api.Tuple, peer *agent) int {
	f, n := a.fleet, len(a.fleet.hosts)
	return int((t.SrcPort-f.ports.Src.First)/f.ports.Src.Stride)*n + (peer.turn-a.number+n)%n
}

func (f *Fleet) startMaps() {
	if f.cfg.Tracing.Mode == OnDemand {
		return
	}
	for i, a := range f.hosts {
		f.hosts[i*peerStride%len(f.hosts)].turn = i
		a.paths = trace.NewMap(len(f.hosts)*f.cfg.Tracing.Tuples, mapMaxAge)
		a.paths.Wary = f.cfg.Tracing.Wary
		every := time.Duration(min(2/a.traceRate(), 1) * float64(time.Second))
		f.after(every*time.Duration(i)/time.Duration(len(f.hosts)), func() { f.every(every, a.refresh) })
	}
}

func (a *agent) traceRate() float64 {
	return a.fleet.Plan().Assignment(a.id).TraceRate * max(a.fleet.cfg.Tracing.Budget, 1)
}

// refresh spends what the budget has to spare.
func (a *agent) refresh() {
	describe := func(i int) (api.Tuple, trace.Route) {
		tuple, peer := a.mapped(i)
		return tuple, a.routeTo(peer)
	}
	for {
		i, t := a.paths.Refresh(a.tracer, describe, a.fleet.now)
		if t == nil {
			return
		}
		_, route := describe(i)
		a.await(t, func(p api.Path) { a.paths.Learn(i, route, p) })
	}
}

// preheat fills the maps from today's routes, at the rate that the budget allows beside routine surveys.
func (f *Fleet) preheat() {
	if f.cfg.Tracing.Mode == OnDemand || f.cfg.Tracing.Preheat == 0 {
		return
	}
	const surveyReplies = 5 / 15.0
	var links []topology.LinkID
	var hops []netip.Addr
	for _, a := range f.hosts {
		rate := a.traceRate() - surveyReplies
		n := min(int(rate*f.cfg.Tracing.Preheat.Seconds()), len(f.hosts)*f.cfg.Tracing.Tuples)
		for i := range n {
			tuple, peer := a.mapped(i)
			route := a.routeTo(peer)
			if route.KeyHops == 0 {
				continue
			}
			links, hops = f.network.route(links[:0], a.id, peer.id, flowOf(tuple)), hops[:0]
			for _, l := range links[:len(links)-1] {
				addrs := f.network.Devices[f.network.Links[l].To].Addrs
				hops = append(hops, addrs[int(a.id)%len(addrs)])
			}
			age := time.Duration(float64(n-i) / rate * float64(time.Second))
			a.paths.Learn(i, route, api.Path{At: f.now.Add(-age), Hops: hops})
		}
		a.paths.Seek(n)
	}
}

// findPath has the sender look t up or trace it.
func (t *train) findPath(urgency wire.Urgency, done func(api.Path)) {
	a, f, route := t.src, t.src.fleet, t.src.routeTo(t.dst)
	start := func() *trace.Trace { return a.tracer.Start(t.tuple, 0, route, urgency, t.sent, f.now) }
	if a.paths == nil {
		a.await(start(), done)
		return
	}
	i, mode := a.mapNumber(t.tuple, t.dst), f.cfg.Tracing.Mode
	recall := func(otherwise api.Path) {
		if p, ok := a.paths.Path(i, route, f.now); ok {
			p.At = max(p.At, f.now.Add(-oldestTold))
			otherwise = p
		}
		done(otherwise)
	}
	if mode == MapOnly || mode == MapFirst && (route.KeyHops == 0 || a.paths.Has(i, route, f.now)) {
		recall(api.Path{At: f.now})
		return
	}
	a.await(start(), func(p api.Path) {
		if a.paths.Learn(i, route, p) {
			done(p)
		} else {
			recall(p)
		}
	})
}

// TracingResult is what tracing cost, and what became of the maps. Shares are at the end of the run.
type TracingResult struct {
	Busiest     [3]float64 // questions a second to one switch, by tier
	Bytes       int        // of the largest map
	Wanted      int        // entries, in a sample of maps
	Held, Stale int
	Touched     int // faults that harmed a probe
	Switches    int // findings that blamed a whole switch
}

func (r *TracingResult) add(f *Fleet, faults []*Fault) {
	for id, d := range f.network.Devices {
		if !d.Host && d.Tier <= len(r.Busiest) {
			r.Busiest[d.Tier-1] = max(r.Busiest[d.Tier-1], float64(f.network.asked[id])/f.Now().Seconds())
		}
	}
	for _, fault := range faults {
		r.Touched += min(fault.Trains, 1)
	}
	switches := map[string]bool{}
	for _, v := range f.Saved {
		if v.Device != "" {
			switches[v.ID] = true
		}
	}
	r.Switches += len(switches)
	for n := 0; n < len(f.hosts) && f.hosts[n].paths != nil; n += 13 {
		a := f.hosts[n]
		r.Bytes = max(r.Bytes, a.paths.Bytes())
		for i := range len(f.hosts) * f.cfg.Tracing.Tuples {
			tuple, peer := a.mapped(i)
			route := a.routeTo(peer)
			r.Wanted += int(min(route.KeyHops, 1))
			if p, ok := a.paths.Path(i, route, f.now); ok {
				hop := bits.Len16(route.KeyHops) - 1
				r.Held++
				if by, _ := f.network.Owner(p.Hops[hop]); by != f.network.Links[f.Path(tuple)[hop]].To {
					r.Stale++
				}
			}
		}
	}
}
