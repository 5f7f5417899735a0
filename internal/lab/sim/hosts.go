package sim

import (
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// health is a host's trouble.
type health struct {
	down                           bool
	downUntil, cutUntil, deafUntil time.Duration
	blind                          []span // when it could not vouch for arrivals
	troubles                       []span // those, and when it was cut off
}

func (a *agent) running() bool { return !a.down }

func (a *agent) wasBlind(s span) bool { return slices.ContainsFunc(a.blind, s.overlaps) }

// strained reports whether the host has lately been in trouble. It then sends no more than it must.
func (a *agent) strained() bool {
	return a.wasBlind(span{a.shard.Now() - 2*time.Second, a.shard.Now()})
}

// CutOff keeps a host's heartbeats and reports from the collector, from now until the given time.
func (f *Fleet) CutOff(host topology.DeviceID, until time.Duration) {
	a := f.agents[host]
	a.cutUntil, a.troubles = max(a.cutUntil, until), append(a.troubles, span{f.Now(), until})
	a.carrier.troubled("", until)
}

// Pause stops a host's agent from now until the given time, unless it is down already.
func (f *Fleet) Pause(host topology.DeviceID, until time.Duration) {
	f.stop(f.agents[host], api.Paused, until)
}

// Kill ends a host's agent now, unless it is down already, and starts another at the given time.
func (f *Fleet) Kill(host topology.DeviceID, until time.Duration) {
	f.stop(f.agents[host], api.Restarted, until)
}

// Overload has a host drop arrivals from now until the given time. Its agent knows, and goes on sending.
func (f *Fleet) Overload(host topology.DeviceID, until time.Duration) {
	f.agents[host].blindUntil(api.Overload, until)
}

func (f *Fleet) stop(a *agent, cause api.Cause, until time.Duration) {
	if a.down {
		return
	}
	a.down, a.downUntil = true, until
	f.traffic.count(a, -1)
	a.carrier.troubled(cause, until)
	f.loseAcks(f.network.Devices[a.id].In[0], until)
	if cause == api.Restarted {
		a.newProcess()
		a.assign(a.plan)
		a.start()
	}
	f.At(until, func() {
		a.down = false
		f.traffic.count(a, 1)
	})
	a.blindUntil(cause, until)
}

func (a *agent) blindUntil(cause api.Cause, until time.Duration) {
	f, from := a.shard, a.shard.now
	a.blind, a.troubles = append(a.blind, span{f.Now(), until}), append(a.troubles, span{f.Now(), until})
	a.heard.disown(from.Add(-ledger.Grace)) // losses just before the trouble are excused too
	a.setRates()
	a.atTick(until-f.Now(), func() {
		a.setRates()
		a.unsent.Host = append(a.unsent.Host, api.HostEvent{Cause: cause, At: from, Until: f.began.Add(until), Wall: a.wall(from)})
		a.carrier.flush()
	})
}
