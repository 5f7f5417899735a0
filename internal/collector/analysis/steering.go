package analysis

import (
	"maps"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/locate"
)

const (
	// steeringKeeps is how long steering waits for its agent, which is more than the longest time between heartbeats.
	steeringKeeps = 15 * time.Second
	// mostOrders bounds those that wait for one agent. The newest are kept.
	mostOrders = 512
)

// steering is what waits for the agents' next heartbeats. Analysis.mu guards it.
type steering struct {
	byHost map[string]*waitingSteering
	swept  time.Duration
}

type waitingSteering struct {
	api.Steering
	posted time.Duration
}

// steer leaves steering for its agents, and wakes those for which it is urgent.
func (a *Analysis) steer(all []locate.Steering) {
	if len(all) == 0 {
		return
	}
	now := clock.Mono()
	var urgent []string
	a.mu.Lock()
	a.steering.sweep(now)
	for _, s := range all {
		a.steering.add(&s, now)
		if s.Urgent {
			urgent = append(urgent, s.Host)
		}
	}
	a.mu.Unlock()
	if len(urgent) > 0 {
		a.Wake(urgent...)
	}
}

func (all *steering) sweep(now time.Duration) {
	if all.byHost == nil {
		all.byHost = map[string]*waitingSteering{}
	}
	if now-all.swept > steeringKeeps {
		all.swept = now
		maps.DeleteFunc(all.byHost, func(_ string, w *waitingSteering) bool { return now-w.posted > steeringKeeps })
	}
}

func (all *steering) add(s *locate.Steering, now time.Duration) {
	if !s.Retell && len(s.Orders) == 0 {
		return
	}
	w := all.byHost[s.Host]
	if w == nil {
		w = new(waitingSteering)
		all.byHost[s.Host] = w
	}
	w.Retell, w.Orders, w.posted = w.Retell || s.Retell, append(w.Orders, s.Orders...), now
	w.Orders = w.Orders[max(0, len(w.Orders)-mostOrders):]
}

// Steering returns, once, what the locator wants of a host's small wheel. It is nil if there is nothing.
func (a *Analysis) Steering(host string) *api.Steering {
	a.mu.Lock()
	defer a.mu.Unlock()
	w := a.steering.byHost[host]
	delete(a.steering.byHost, host)
	if w == nil || clock.Mono()-w.posted > steeringKeeps {
		return nil
	}
	return &w.Steering
}
