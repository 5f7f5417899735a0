package fleet

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/latency"
	"dropsight/internal/collector/verify"
	"dropsight/internal/topology"
)

// registry is what one leader has heard from agents. Its times are on clock.Mono.
type registry struct {
	mu        sync.Mutex
	agents    map[string]*agent
	since     time.Duration // from when silence counts: the leader has been listening without a break
	arrivals  time.Duration // when an agent was last heard for the first time
	latency   *latency.Matrix
	latencyOf *topology.Topology

	// These have locks of their own.
	claims       identity.Claims
	challenges   identity.Challenges
	claimed      chan struct{} // nudges saveClaims
	certificates identity.Certificates
	strangers    identity.Strangers
	tasks        verify.Board
	turns        verify.Turns
	surveys      verify.Surveys
}

// agent is a host's last heartbeat.
type agent struct {
	heard      time.Duration
	run        uint64
	former     uint64        // the run before
	began      time.Duration // when run was first heard
	goodbye    bool
	current    bool // it probes by the orders of that moment
	holds      holding
	version    string
	format     int
	own        bool // it has credentials of its own
	challenger bool // as in api.Heartbeat
	mtu        int  // likewise
	keysSince  time.Duration
	counters   api.Counters
	spooled    int
	diskFull   bool
	holdsBack  bool // as in api.Heartbeat
	pace       *rate.Limiter
}

func newRegistry(now time.Duration) *registry {
	return &registry{agents: map[string]*agent{}, since: now, arrivals: now, claimed: make(chan struct{}, 1)}
}

// note records a heartbeat. It returns false for one that the locator should not see:
// one that a goodbye or a new run has overtaken, or one of a flood.
func (r *registry) note(name string, hb *api.Heartbeat, current, own bool, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.agents[name]
	switch {
	case a == nil:
		a = &agent{pace: rate.NewLimiter(20, 40)}
		r.agents[name], r.arrivals = a, now
	case a.run == hb.Run:
		if a.goodbye {
			return false
		}
	case a.former == hb.Run && now-a.began < 2*staleAfter:
		return false
	default:
		a.former, a.began = a.run, now
	}
	a.heard, a.run, a.goodbye, a.current = now, hb.Run, hb.Goodbye, current
	a.counters, a.spooled, a.diskFull = hb.Counters, hb.Spooled, hb.DiskFull
	a.mtu, a.holdsBack = int(hb.MTU), hb.HoldsBack
	a.format, a.own, a.challenger = max(hb.Format, 1), own, hb.Challenger
	if a.version != hb.Version {
		a.version = fmt.Sprintf("%.64s", hb.Version)
	}
	holds := parseHolding(hb.Assignment)
	if holds.keys != a.holds.keys {
		a.keysSince = now
	}
	a.holds = holds
	return a.pace.Allow() || hb.Goodbye
}

// follow gives hosts' last heartbeats to their new names. See movedHosts.
func (r *registry) follow(moved map[string]string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	renameKeys(r.agents, moved)
}

// forgive stops counting the silence so far, which may have been the leader's own.
func (r *registry) forgive(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since = now
}

func (r *registry) listeningSince() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.since
}

// heard reports whether this leader has had a heartbeat from a host.
func (r *registry) heard(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.agents[name] != nil
}

// canChallenge reports whether a host's agent is running, and may send an api.Challenge.
func (r *registry) canChallenge(o *orders, host topology.DeviceID, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.agents[o.nameOf(host)]
	return a != nil && a.challenger && !a.goodbye && !o.paused[host] && now-a.heard <= 3*o.interval
}

// each calls visit for every host, with nil if it has not been heard. visit must not keep the agent.
func (r *registry) each(o *orders, visit func(name string, a *agent)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, host := range o.hosts {
		name := o.nameOf(host)
		visit(name, r.agents[name])
	}
}

// state is the word for a host in api.AgentStatus. It is for visitors of each.
func (r *registry) state(o *orders, name string, now time.Duration) string {
	switch a, known := r.agents[name], o.Hosts[name]; {
	case o.saidGoodbye(name, a):
		return "stopped"
	case a == nil && (known == unseen || known == missing):
		return "never-seen"
	case a == nil && known == present && now-r.since <= 3*o.interval:
		return "starting" // it has yet to find the new leader
	case a == nil || now-a.heard > 3*o.interval:
		return "silent"
	case a.holds.paused:
		return "paused"
	case a.current && a.counters.Sent > 0:
		return "probing"
	}
	return "starting"
}
