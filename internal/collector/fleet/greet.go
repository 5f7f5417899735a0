package fleet

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/codec"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/contain"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/replica"
	"dropsight/internal/topology"
)

const (
	// eagerInterval brings back an agent whose orders are still being worked out.
	eagerInterval = 250 * time.Millisecond
	// Orders leave each node at about orderRate bytes a second, so that they leave room for Raft on its link.
	// An agent that finds this spent gets its orders with a later heartbeat.
	orderRate  = 64 << 20
	orderBurst = 16 << 20
	// An amendment with no more addresses than this is small enough never to wait.
	freeSkips = 1000
)

func newOrderBudget() *rate.Limiter { return rate.NewLimiter(orderRate, orderBurst) }

func (m *Manager) answer(ctx context.Context, b *Beat) Answer {
	var a Answer
	err := contain.Call(m.Ctx, "the answer to a heartbeat", func() (err error) {
		a, err = m.hear(ctx, b)
		return err
	})
	if err != nil {
		err = Repeatable(err)
		return Answer{Status: httpapi.StatusOf(err), Message: err.Error()}
	}
	return a
}

func (m *Manager) hear(ctx context.Context, b *Beat) (Answer, error) {
	// The reply's time comes before the orders are read, so that any later news wakes the agent.
	now := m.Timeline.Now()
	if now.Sub(b.At) > staleAfter {
		return Answer{}, httpapi.Refuse(http.StatusTooManyRequests, "the heartbeat took too long to reach the leader")
	}
	o, err := m.currentOrders(ctx)
	if err != nil {
		return Answer{}, err
	}
	var hb api.Heartbeat
	if err := ingest.Decode(b.Body, &hb); err != nil {
		return Answer{}, httpapi.Malformed(err)
	}
	g := greeting{orders: o, hb: &hb, size: weigh(&hb, len(b.Body)), now: now}
	if err := m.admit(&g, &identity.Caller{Holder: b.Holder, Source: b.Source}); err != nil {
		if status := httpapi.StatusOf(err); status == http.StatusUnauthorized || status == http.StatusForbidden || status == http.StatusNotFound || status == http.StatusConflict {
			m.registry.strangers.Refused(b.Source, &hb, err, clock.Mono(), m.Wall())
		}
		return Answer{}, err
	}
	m.registry.strangers.Admitted(b.Source, &hb)
	return m.greet(&g)
}

// weigh returns the bytes that a heartbeat counts as while it waits for the locator. Those are the bytes that it came
// in, unless it has grown far more than usual: one with many short entries takes 32 times as much memory.
func weigh(hb *api.Heartbeat, encoded int) int {
	const usualGrowth = 4
	return max(encoded, codec.Size(hb)/usualGrowth)
}

// greeting is a heartbeat that the leader is answering.
type greeting struct {
	*orders
	hb   *api.Heartbeat
	size int // in bytes
	now  api.Instant
	host topology.DeviceID
	own  bool // it came with that host's credentials
}

// admit finds the heartbeat's host, and refuses a caller that may not speak for it.
func (m *Manager) admit(g *greeting, caller *identity.Caller) error {
	err := m.CheckCredentials(caller)
	if err == nil && len(g.hb.Addresses) > 0 && g.enrols() {
		if !caller.Shared() {
			g.hb.Hostname = caller.Names[0]
		}
		g.orders, err = m.enrol(caller.Source, g.hb)
	}
	if err == nil {
		g.host, err = g.identify(g.hb)
	}
	if err == nil {
		g.own, err = m.claim(g.orders, g.host, caller, g.hb)
	}
	return err
}

// greet takes note of a heartbeat, and gives the orders that its agent lacks.
func (m *Manager) greet(g *greeting) (a Answer, err error) {
	hb := g.hb
	reply := api.HeartbeatReply{Now: g.now, Name: g.nameOf(g.host), Interval: g.interval}
	a.Host = g.topology.StableDevice(g.host)
	if err := m.exchangeDeposits(a.Host, hb.Deposit, &reply); err != nil {
		return Answer{}, err
	}
	current := false
	if g.plan != nil && !hb.Goodbye {
		current = m.giveOrders(g, &reply, &a)
	}
	if g.Hosts[reply.Name].absent() && !hb.Goodbye {
		reply.Interval = eagerInterval
		defer nudge(m.replan)
	}
	reply.Challenges = m.registry.challenges.Take(g.topology.StableDevice(g.host))
	identity.Confine(hb, g.topology, g.host)
	reply.Tasks = append(m.registry.tasks.Exchange(reply.Name, hb.Results), m.analysis.Tasks(reply.Name)...)
	reply.Settled = m.analysis.Settled(hb.Settled)
	if m.registry.note(reply.Name, hb, current, g.own, clock.Mono()) {
		if len(hb.RoundTrips) > 0 && g.plan != nil && hb.Roster == g.plan.Roster().Version {
			m.registry.roundTrips(g.orders).Add(g.host, hb.RoundTrips, clock.Mono())
		}
		m.registry.surveys.Add(hb.Surveys)
		m.observed.AddSurveys(hb.Surveys, reply.Now)
		m.observed.AddNeighbours(g.topology.Devices[g.host].Addrs, hb.Neighbours, reply.Now)
		m.vouched.Hear(&g.topology.Devices[g.host], hb.Tallies)
		hb.Spooled = max(hb.Spooled-hb.SetAside, 0) // the locator waits for these
		m.analysis.Hear(analysis.Heard{Agent: reply.Name, Topology: g.topology, Heartbeat: hb, At: reply.Now}, g.size)
	}
	a.Reply, err = api.Marshal(&reply)
	a.hasOrders = reply.Assignment != nil || reply.AssignmentChange != nil || reply.Amendment != nil ||
		a.RosterCBOR != nil || reply.RosterChange != nil
	if a.hasOrders {
		// Every assignment comes from here, but a roster from the agent's own node.
		m.orderBudget.ReserveN(time.Now(), len(a.Reply)+len(a.RosterCBOR)/len(m.Peers.Node.Members()))
	}
	return a, err
}

// giveOrders adds what the agent lacks, as far as the budget allows. It reports whether the agent's assignment is current.
func (m *Manager) giveOrders(g *greeting, reply *api.HeartbeatReply, a *Answer) (current bool) {
	amendable := g.hb.Version != ""
	held, wanted := parseHolding(g.hb.Assignment), g.version(g.host, amendable)
	// Agents that can go on probing leave half of the budget to those that are starting, pausing or resuming.
	// In a large fleet they also wait while a pause spreads: their new plans would hold it up.
	spare, busy := m.orderBudget.Tokens(), g.interval == maxInterval && m.spreading.Load() > 0
	whole := spare > orderBurst/2 && !busy || spare > 0 && (held == holding{} || held.paused != wanted.paused)

	// An amended assignment still needs its own roster, and may probe hosts that have left the list with the topology.
	outdated := g.hb.Roster != g.plan.Roster().Version
	amended := held
	amended.paused = wanted.paused
	gone, back, known := g.skips.since(held.skips)
	if known && (!outdated || len(back) == 0) && (spare > 0 || len(gone)+len(back) <= freeSkips) {
		amended.skips = wanted.skips
	} else {
		gone, back = nil, nil
	}
	// The plan of a host that was paused by itself gives it no peers.
	idle := held.paused && !wanted.paused && held.plan != wanted.plan
	switch {
	case held == wanted:
	case amendable && held != holding{} && amended != held && (!idle && !outdated || !whole):
		reply.Amendment = &api.Amendment{Of: g.hb.Assignment, Version: amended.String(), Paused: amended.paused, Gone: gone, Back: back}
	case whole && g.hb.TakesChanges:
		reply.AssignmentChange = g.assignment(g.host, amendable).Change(g.absentSince(held))
	case whole:
		reply.Assignment = g.assignment(g.host, amendable)
	}
	if whole && outdated && g.hb.TakesChanges {
		reply.RosterChange = g.roster.since(g.hb.Roster)
	}
	if whole && outdated && reply.RosterChange == nil {
		a.Roster, a.RosterCBOR = g.plan.Roster().Version, g.roster.whole
	}
	return held == wanted
}

// absentSince returns how the absent addresses differ from those that the agent holds, if that is known and shorter than their list.
func (g *greeting) absentSince(held holding) *api.Amendment {
	gone, back, known := g.skips.since(held.skips)
	if !known || g.hb.Version == "" || len(gone)+len(back) >= len(g.skips.addresses) {
		return nil
	}
	return &api.Amendment{Of: g.hb.Assignment, Gone: gone, Back: back}
}

// identify finds an agent's host by its addresses if it gives them, and otherwise by the name that it was told.
func (o *orders) identify(hb *api.Heartbeat) (topology.DeviceID, error) {
	if len(hb.Addresses) == 0 {
		if host, ok := o.named(hb.Name); ok && o.topology.Devices[host].Host {
			return host, nil
		}
		return 0, httpapi.Refuse(http.StatusNotFound, "the topology has no host named %.100q", hb.Name)
	}
	owners := o.owners(hb.Addresses)
	var names []string
	for _, host := range owners {
		short, _, _ := strings.Cut(hb.Hostname, ".")
		if name := o.nameOf(host); len(owners) == 1 || strings.EqualFold(name, hb.Hostname) || strings.EqualFold(name, short) {
			return host, nil
		}
		names = append(names, o.nameOf(host))
	}
	if len(names) > 0 {
		return 0, httpapi.Refuse(http.StatusNotFound, "the topology gives this host's addresses to several hosts: %.500s", strings.Join(names, ", "))
	}
	return 0, httpapi.Refuse(http.StatusNotFound, "no host in the topology has any of the addresses %v", hb.Addresses[:min(len(hb.Addresses), 16)])
}

// Repeatable is for a request that saves nothing.
func Repeatable(err error) error {
	if errors.Is(err, replica.ErrDeposed) {
		return replica.ErrNotLeader
	}
	return err
}
