package sim

import (
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/settled"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	tick      = 20 * time.Millisecond
	maxSkew   = 15 * time.Second
	maxOffset = 500 * time.Microsecond
)

// agent is a model of one. It keeps to the real one's waits and budgets, and uses its tracer.
type agent struct {
	shard    *shard
	carrier  carrier
	id       topology.DeviceID
	name     string
	addr     netip.Addr
	rack     int
	overhead int           // of IP and UDP headers
	phase    time.Duration // of its ticks
	skew     time.Duration // of its wall clock
	offset   time.Duration // the error in its place on the fleet timeline
	plan     *api.Assignment

	health
	process
}

// A carrier takes what an agent has found to the collectors.
type carrier interface {
	checkIn()
	// warn tells of a loss that is not yet final.
	warn(t *train, hit api.Hit)
	// flush says that the agent has unsent evidence.
	flush()
	finished(results []api.TaskResult)
	// troubled says that the host has stopped for a cause, or is cut off if that is empty.
	troubled(cause api.Cause, until time.Duration)
}

// process is what a kill erases.
type process struct {
	run       uint64
	tracer    *trace.Tracer
	replies   []wire.Reply
	followUps *rate.Limiter
	rests     map[way]rest
	settled   *settled.Links
	// These bound the hits for delay, the follow-ups that it invites as a receiver, and the losses that it follows up as a sender.
	invitations ledger.Invitations
	losses      *rate.Limiter
	delays      *ledger.LateSample
	surveys
	outages
	outbox
	testPart

	sent, heard flows
	unsettled   []*train // harmed trains that it has received
}

func (f *Fleet) newAgent(id topology.DeviceID, home *shard) *agent {
	d := &f.cfg.Topology.Devices[id]
	a := &agent{
		shard: home, id: id, name: d.Name, addr: d.Addrs[0], overhead: wire.Overhead(d.Addrs[0]),
		phase: f.random.within(tick).Truncate(time.Microsecond),
		skew:  f.random.within(2*maxSkew) - maxSkew, offset: f.random.within(2*maxOffset) - maxOffset,
	}
	a.newProcess()
	return a
}

func (a *agent) newProcess() {
	a.process = process{
		run: a.run + 1, tracer: trace.New(a.probe), rests: map[way]rest{}, outbox: newOutbox(), testPart: testPart{tester: withOffloads},
		delays: ledger.NewLateSample(), invitations: ledger.NewInvitations(), losses: rate.NewLimiter(50, 50),
	}
	a.silent = map[int]api.Instant{}
}

func (a *agent) assign(plan *api.Assignment) {
	a.plan = plan
	a.invitations.Assign(plan, a.shard.now)
	a.tracer.SetBudget(plan.TraceRate, plan.TraceBurst)
	_, probes := a.shard.traffic.sends(a)
	a.followUps = rate.NewLimiter(rate.Limit(followUpShare*probes), int(probes*followUpBurst.Seconds()))
	a.ratesSent = 0
	a.setRates()
}

// start has the agent check in at some time within a second.
func (a *agent) start() {
	a.atTick(a.shard.random.within(time.Second), func() {
		a.carrier.checkIn()
		a.startSurveys()
	})
}

func (a *agent) untilTick(d time.Duration) time.Duration {
	return d + tick - (a.shard.Now()+d+tick-a.phase)%tick
}

// atTick schedules do for the agent's first tick after d. A pause puts it off, and a kill cancels it.
func (a *agent) atTick(d time.Duration, do func()) {
	f, run := a.shard, a.run
	f.after(a.untilTick(d), func() {
		switch {
		case a.run != run:
		case a.running():
			do()
		default:
			a.atTick(a.downUntil-f.Now(), do)
		}
	})
}

func (a *agent) wall(t api.Instant) time.Time {
	return a.shard.wallOrigin.Add(a.shard.since(t) + a.skew)
}
