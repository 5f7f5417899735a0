package collector

import (
	"context"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/topology"
)

const (
	// eagerInterval brings back an agent whose orders are still being worked out.
	eagerInterval = 250 * time.Millisecond
	// Orders leave each node at about orderRate bytes a second, so that they leave room for Raft on its link.
	// An agent that finds this spent gets its orders with a later heartbeat.
	orderRate  = 64 << 20
	orderBurst = 16 << 20
)

func newOrderBudget() *rate.Limiter { return rate.NewLimiter(orderRate, orderBurst) }

func (l *Leader) answer(ctx context.Context, b *beat) answer {
	a, err := l.hear(ctx, b)
	if err != nil {
		err = repeatable(err)
		return answer{Status: statusOf(err), Message: err.Error()}
	}
	return a
}

func (l *Leader) hear(ctx context.Context, b *beat) (answer, error) {
	if l.timeline.Now().Sub(b.At) > staleAfter {
		return answer{}, refuse(http.StatusTooManyRequests, "the heartbeat took too long to reach the leader")
	}
	o, err := l.currentOrders(ctx)
	if err != nil {
		return answer{}, err
	}
	var hb api.Heartbeat
	if err := ingest.Decode(b.Body, &hb); err != nil {
		return answer{}, malformed(err)
	}
	if len(hb.Addresses) > 0 && o.enrols() {
		if o, err = l.enrol(b.Source, &hb); err != nil {
			return answer{}, err
		}
	}
	host, err := o.identify(&hb)
	if err != nil {
		return answer{}, err
	}
	return l.greet(o, host, &hb, len(b.Body))
}

// greet takes note of a heartbeat of the given size, and gives the orders that its agent lacks.
func (l *Leader) greet(o *orders, host topology.DeviceID, hb *api.Heartbeat, size int) (a answer, err error) {
	reply := api.HeartbeatReply{Name: o.nameOf(host), Interval: o.interval}
	current := o.plan != nil && hb.Assignment == o.version(host)
	reserved := 0.0 // for agents that cannot probe at all yet
	if hb.Assignment != "" {
		reserved = orderBurst / 2
	}
	if o.plan != nil && !hb.Goodbye && l.orderBudget.Tokens() > reserved {
		if !current {
			reply.Assignment = o.assignment(host)
		}
		if version := o.plan.Roster().Version; hb.Roster != version {
			a.Roster, a.roster = version, o.roster
		}
	}
	if o.Hosts[reply.Name].absent() && !hb.Goodbye {
		reply.Interval = eagerInterval
		defer nudge(l.replan)
	}
	reply.Now = l.timeline.Now()
	if l.fleet.note(reply.Name, hb, current, clock.Mono()) {
		l.analysis.hear(heard{reply.Name, hb, reply.Now}, size)
	}
	if a.Reply, err = api.Marshal(&reply); reply.Assignment != nil || a.roster != nil {
		// Every assignment comes from here, but a roster from the agent's own node.
		l.orderBudget.ReserveN(time.Now(), len(a.Reply)+len(a.roster)/len(l.node.Members()))
	}
	return a, err
}

// identify finds an agent's host by its addresses if it gives them, and otherwise by the name that it was told.
func (o *orders) identify(hb *api.Heartbeat) (topology.DeviceID, error) {
	if len(hb.Addresses) == 0 {
		if host, ok := o.named(hb.Name); ok && o.topology.Devices[host].Host {
			return host, nil
		}
		return 0, refuse(http.StatusNotFound, "the topology has no host named %.100q", hb.Name)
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
		return 0, refuse(http.StatusNotFound, "the topology gives this host's addresses to several hosts: %.500s", strings.Join(names, ", "))
	}
	return 0, refuse(http.StatusNotFound, "no host in the topology has any of the addresses %v", hb.Addresses[:min(len(hb.Addresses), 16)])
}
