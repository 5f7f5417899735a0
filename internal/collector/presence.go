package collector

import (
	"maps"
	"sync"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/plan"
)

// presence is what the plan takes a host to be.
type presence string

const (
	unseen  presence = ""        // no agent has checked in, but the fleet may still be starting
	present presence = "present" // its agent is running
	// The plan does not count on a silent host, but peers still probe it: it may come back without reaching the collectors.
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
	// stall is how late the leader's own timers may be before it doubts that it was listening.
	stall = time.Second
	// lowerAfter is how long the background must stay low before rates fall again.
	lowerAfter = 10 * time.Minute
)

// presences returns what each host now is. Unseen hosts are left out.
// cutOff are the hosts that go on probing, as their peers say, although they cannot reach the collectors.
func (f *fleet) presences(o *orders, cutOff map[string]bool, now time.Duration) map[string]presence {
	next := make(map[string]presence, len(o.Hosts))
	live := 0
	var fallen []string
	patience := o.patience()
	f.each(o, func(name string, a *agent) {
		p, quiet := o.Hosts[name], now-f.since
		if a != nil {
			quiet = now - max(a.heard, f.since)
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
		case a != nil && a.goodbye:
			p = stopped
		case p == present:
			fallen = append(fallen, name)
		case p == silent && quiet > goneAfterSilence:
			p = gone
		case p == unseen && len(f.agents) > 1 && min(quiet, now-f.arrivals) > startGrace:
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

// govern keeps the orders in step with the fleet.
func (l *Leader) govern() {
	l.fleet.tasks.Wake = l.wake
	if err := l.resume(); err != nil {
		if l.ctx.Err() == nil {
			l.cfg.Log.Error("cannot give orders", "error", err)
		}
		return
	}
	close(l.planned)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(l.saveClaims)
	helpers.Go(l.testUndrained)
	background := peakHold{clock.Mono()}
	for before := clock.Mono(); pause(l.ctx, governPeriod, l.replan); before = clock.Mono() {
		now := clock.Mono()
		if now-before > governPeriod+stall {
			l.fleet.forgive(now)
		}
		err := l.amend(func(s *settings) {
			o, found := l.orders.Load(), l.analysis.latest()
			if hosts := l.fleet.presences(o, found.cutOff, now); !maps.Equal(hosts, s.Hosts) {
				s.Hosts = hosts
			}
			s.Formats = l.fleet.formats(o, s.Hosts)
			if found.warm {
				s.Background = background.follow(s.Background, found.background, now)
			}
			if len(l.fleet.laggards(o, now)) == 0 {
				s.Keys = s.Keys.next()
			}
		})
		if err != nil && l.ctx.Err() == nil {
			l.cfg.Log.Warn("keeping the present plan", "error", err)
		}
		pause(l.ctx, max(eagerInterval/2, 2*(clock.Mono()-now)), nil) // lets arrivals gather
	}
}
