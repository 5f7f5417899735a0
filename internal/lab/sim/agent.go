package sim

import (
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	tick                      = 20 * time.Millisecond
	closerEvery               = 250 * time.Millisecond
	reportRate, reportBurst   = 4, 8
	warningRate, warningBurst = 2, 4
	detailedHits              = 64
	maxSkew                   = 15 * time.Second
)

// agent stands in for the parts of an agent that touch the outside: its ticks, messages and reports.
type agent struct {
	fleet *Fleet
	id    topology.DeviceID
	name  string
	addr  netip.Addr
	phase time.Duration // of its ticks
	skew  time.Duration // of its wall clock

	train, survey int
	routes        map[int]trace.Route // by the rack numbers of the traffic
	tracer        *trace.Tracer
	surveys

	unsent     api.Report
	reports    *rate.Limiter
	flushing   bool
	unwarned   []api.Hit
	warnings   *rate.Limiter
	cutUntil   api.Instant
	heartbeats uint64
}

func (f *Fleet) newAgent(id topology.DeviceID) *agent {
	d := &f.cfg.Topology.Devices[id]
	a := &agent{
		fleet: f, id: id, name: d.Name, addr: d.Addrs[0],
		phase: time.Duration(f.random.Int64N(tick.Microseconds())) * time.Microsecond,
		skew:  time.Duration(f.random.Int64N(int64(2*maxSkew))) - maxSkew,
	}
	a.tracer, a.reports = trace.New(a.probe), rate.NewLimiter(reportRate, reportBurst)
	a.warnings = rate.NewLimiter(warningRate, warningBurst)
	return a
}

func (a *agent) assign(as api.Assignment) {
	f := a.fleet
	a.train, a.survey, a.routes = as.Train, as.Survey, map[int]trace.Route{}
	a.tracer.SetBudget(as.TraceRate, as.TraceBurst)
	racks := f.Plan().Roster().Racks
	for _, share := range as.Sources[0].Shares {
		host, _ := f.cfg.Topology.Owner(racks[share.Rack][0])
		a.routes[f.traffic.rackOf[host]] = trace.Route{Rack: share.Rack, Hops: share.Hops, KeyHops: share.KeyHops}
	}
}

func (a *agent) routeTo(peer *agent) trace.Route { return a.routes[a.fleet.traffic.rackOf[peer.id]] }

func (a *agent) start() {
	f := a.fleet
	f.after(time.Duration(f.random.Int64N(int64(f.interval))), func() {
		a.heartbeat(nil)
		a.startSurveys()
	})
}

// heartbeat sends one, and schedules the next unless a warning comes first. Each pause is up to a tenth short.
func (a *agent) heartbeat(warnings []api.Hit) {
	f := a.fleet
	if a.heartbeats++; f.now >= a.cutUntil {
		f.locator.Heartbeat(a.name, &api.Heartbeat{
			Run: 1, Counters: api.Counters{Sent: a.heartbeats, Received: a.heartbeats}, Surveys: a.routine, Warnings: warnings,
		}, f.now)
	}
	a.routine = nil
	sent := a.heartbeats
	f.after(f.interval-time.Duration(f.random.Int64N(int64(f.interval/10))), func() {
		if a.heartbeats == sent {
			a.heartbeat(nil)
		}
	})
}

// warn sends warnings as soon as their rate allows.
func (a *agent) warn(hits []api.Hit) {
	f, waiting := a.fleet, len(a.unwarned) > 0
	if a.unwarned = append(a.unwarned, hits...); waiting || len(hits) == 0 {
		return
	}
	at := time.UnixMicro(int64(f.now))
	f.after(a.warnings.ReserveN(at, 1).DelayFrom(at), func() {
		a.heartbeat(a.unwarned[:min(len(a.unwarned), api.MaxWarnings)])
		a.unwarned = nil
	})
}

// atTick schedules do for the agent's first tick after d.
func (a *agent) atTick(d time.Duration, do func()) {
	since := (a.fleet.Now() + d + tick - a.phase) % tick
	a.fleet.after(d+tick-since, do)
}

// tell calls do once a message has reached peer. It is sent again, on fresh five-tuples, until one does.
func (a *agent) tell(peer *agent, do func()) {
	f := a.fleet
	if flow := f.random.Uint64(); f.passes(f.network.route(nil, a.id, peer.id, flow), flow) {
		do()
	} else {
		f.after(closerEvery, func() { a.tell(peer, do) })
	}
}

// probe sends one TTL-limited probe, and takes the reply if there is one.
func (a *agent) probe(out wire.Outgoing) error {
	f := a.fleet
	dst, _ := f.network.Owner(out.Tuple.Dst)
	flow := flowOf(out.Tuple)
	path := f.network.route(nil, a.id, dst, flow)
	if int(out.TTL) >= len(path) || !f.passes(path[:out.TTL], flow) {
		return nil
	}
	by := f.network.Links[path[out.TTL-1]].To
	from, ok := f.network.reply(by, a.id, f.now)
	if flow = uint64(by)<<32 | uint64(a.id); ok && f.passes(f.network.route(nil, by, a.id, flow), flow) {
		f.after(time.Millisecond, func() { a.tracer.Reply(wire.Reply{From: from, Tuple: out.Tuple, Distance: int(out.TTL)}) })
	}
	return nil
}

// await calls done when t, which is nil if the budget did not allow it, has ended.
func (a *agent) await(t *trace.Trace, done func(api.Path)) {
	if t == nil {
		done(api.Path{At: a.fleet.now})
		return
	}
	a.atTick(0, func() {
		if a.tracer.Step(a.fleet.now); t.Done {
			done(t.Path())
		} else {
			a.await(t, done)
		}
	})
}

// found reports evidence, together with whatever else this tick finds.
func (a *agent) found(r api.Report) {
	f := a.fleet
	for _, h := range r.Hits {
		h.Wall = a.wall(h.At.Sub(origin))
		a.unsent.Hits = append(a.unsent.Hits, h)
	}
	a.unsent.Recalls, a.unsent.Surveys = append(a.unsent.Recalls, r.Recalls...), append(a.unsent.Surveys, r.Surveys...)
	if a.flushing || len(r.Hits)+len(r.Recalls)+len(r.Surveys) == 0 {
		return
	}
	a.flushing = true
	at := time.UnixMicro(int64(f.now))
	f.after(a.reports.ReserveN(at, 1).DelayFrom(at), func() {
		r := a.unsent
		r.ID.Run, r.Agent, r.At = 1, a.name, f.now
		if len(r.Hits) > detailedHits {
			r.Hits = evidence.MergeHits(r.Hits, detailedHits)
		}
		a.unsent, a.flushing = api.Report{}, false
		f.after(commitTime+max(a.cutUntil.Sub(f.now), 0), func() { f.save(r) })
	})
}

func (a *agent) wall(t time.Duration) time.Time { return wallOrigin.Add(t + a.skew) }

// CutOff keeps a host's heartbeats and reports from the collector, from now until the given time.
func (f *Fleet) CutOff(host topology.DeviceID, until time.Duration) {
	f.agents[host].cutUntil = origin.Add(until)
}

// TrueTime converts a reading of the named host's clock.
func (f *Fleet) TrueTime(host string, wall time.Time) time.Duration {
	id, _ := f.cfg.Topology.Named(host)
	return wall.Sub(f.agents[id].wall(0))
}

// Path returns the links that a five-tuple crosses now.
func (f *Fleet) Path(t api.Tuple) []topology.LinkID {
	src, _ := f.network.Owner(t.Src)
	dst, _ := f.network.Owner(t.Dst)
	return f.network.route(nil, src, dst, flowOf(t))
}
