package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/contain"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/plan"
)

// presence is what the plan takes a host to be.
type presence string

const (
	unseen  presence = ""        // no agent has checked in, but the fleet may still be starting
	present presence = "present" // its agent is running
	// The plan does not count on a silent host, but peers still try it: it may come back without the collectors.
	silent presence = "silent"
	// Nobody probes these.
	missing presence = "missing" // no agent has ever checked in
	stopped presence = "stopped" // its agent said goodbye
	gone    presence = "gone"    // it has been silent for hours
)

func (p presence) absent() bool { return p != unseen && p != present }

const (
	absentAfterSilence = 30 * time.Second
	goneAfterSilence   = 3 * time.Hour
	// Unseen hosts are missing once no agent has checked in for the first time for startGrace.
	startGrace = time.Minute

	governPeriod = time.Second
	// lowerAfter is how long the background must stay low before rates fall again.
	lowerAfter = 10 * time.Minute
)

// presences returns what each host now is. Unseen hosts are left out.
// cutOff are the hosts that go on probing, as their peers say, although they cannot reach the collectors.
func (r *registry) presences(o *orders, cutOff map[string]bool, now time.Duration) map[string]presence {
	next := make(map[string]presence, len(o.Hosts))
	live := 0
	var fallen []string
	patience := o.patience()
	r.each(o, func(name string, a *agent) {
		p, quiet := o.Hosts[name], now-r.since
		if a != nil {
			quiet = now - max(a.heard, r.since)
		}
		switch {
		case a != nil && now-a.heard < patience && !a.goodbye:
			p = present
			if now-a.heard < patience/2 { // hosts that fall silent together do not run out of patience together
				live++
			}
		case cutOff[name]:
			p = present
		case quiet < patience:
		case o.saidGoodbye(name, a):
			p = stopped
		case p == present:
			fallen = append(fallen, name)
		case p == silent && quiet > goneAfterSilence:
			p = gone
		case p == unseen && len(r.agents) > 1 && min(quiet, now-r.arrivals) > startGrace:
			p = missing
		}
		if p != unseen {
			next[name] = p
		}
	})
	// When most of the fleet falls silent, the trouble is more likely the collectors' own.
	if len(fallen) <= live {
		for _, name := range fallen {
			next[name] = silent
		}
	}
	return next
}

// saidGoodbye reports whether a host's agent has stopped cleanly. a is nil if this leader has not heard from it.
func (o *orders) saidGoodbye(name string, a *agent) bool {
	if a != nil {
		return a.goodbye
	}
	return o.Hosts[name] == stopped || slices.Contains(o.Leaving, name)
}

// leaving returns the hosts that have said goodbye, and that the plan still counts on in case they come straight back.
func (r *registry) leaving(o *orders, hosts map[string]presence) (names []string) {
	r.each(o, func(name string, a *agent) {
		if hosts[name] != stopped && o.saidGoodbye(name, a) {
			names = append(names, name)
		}
	})
	return names
}

// peakHold follows the measured background upward at once, and downward only after a while.
type peakHold struct{ high time.Duration } // when the planned background was last called for

func (t *peakHold) follow(planned, measured float64, now time.Duration) float64 {
	settled := plan.Settle(planned, measured)
	if settled < planned && now-t.high < lowerAfter {
		return planned
	}
	t.high = now
	return settled
}

// Govern keeps the orders in step with the fleet.
func (m *Manager) Govern() {
	if err := m.resume(); err != nil {
		if m.Ctx.Err() == nil {
			m.Log.Error("cannot give orders", "error", err)
		}
		return
	}
	m.discovery.awaited.Store(m.orders.Load().topology == nil)
	close(m.planned)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(contain.Keep(m.Ctx, "the search for the cabling", m.discoverCabling))
	if m.LookUp != nil && m.orders.Load().enrols() {
		helpers.Go(contain.Keep(m.Ctx, "the naming of switches", m.lookUpSwitches))
	}
	helpers.Go(contain.Keep(m.Ctx, "the saving of hosts' claims", m.saveClaims))
	helpers.Go(contain.Keep(m.Ctx, "the testing of drained links", m.testUndrained))
	helpers.Go(contain.Keep(m.Ctx, "the check of the topology", m.keepCorrected))
	helpers.Go(contain.Keep(m.Ctx, "the planning", m.keepPlanned))
}

// keepPlanned amends the settings as agents come and go.
func (m *Manager) keepPlanned() {
	background := peakHold{clock.Mono()}
	for before := clock.Mono(); clock.Wait(m.Ctx, governPeriod, m.replan); before = clock.Mono() {
		now := clock.Mono()
		if now-before > governPeriod+ingest.Stall {
			m.registry.forgive(now)
		}
		err := m.amend(func(s *settings) {
			o, found := m.orders.Load(), m.analysis.Latest()
			if hosts := m.registry.presences(o, found.CutOff, now); !maps.Equal(hosts, s.Hosts) {
				s.Hosts = hosts
			}
			s.Leaving = m.registry.leaving(o, s.Hosts)
			if m.spreading.Load() == 0 {
				s.Settled = s.Pauses
			}
			if found.Warm {
				s.Background = background.follow(s.Background, found.Background, now)
			}
			if len(m.laggards(o, now)) == 0 {
				s.Keys = s.Keys.next()
			}
			s.Keys = m.replaceExposed(s.Keys)
		})
		if err != nil && m.Ctx.Err() == nil {
			m.Log.Warn("keeping the present plan", "error", err)
		}
		clock.Wait(m.Ctx, max(eagerInterval/2, 2*(clock.Mono()-now)), nil) // lets arrivals gather
	}
}
