package sim

import (
	"context"
	"reflect"
	"time"

	realagent "dropsight/internal/agent"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
	hostclock "dropsight/internal/clock"
	"dropsight/internal/topology"
)

// A played fleet is a simulated one that keeps to clock.Mono, and talks to real collectors through the real agent's code.

const (
	// A message between two shards is late by up to a turn. Shards that are behind wait for each other less often.
	playedTurn, longestTurn = 2 * time.Millisecond, 10 * time.Millisecond
	// ordersEvery is how often racks take up new rates.
	ordersEvery = 500 * time.Millisecond
	tellEvery   = 5 * time.Second
	// firstShardStream keeps the shards' random numbers apart from those of faults and trouble.
	firstShardStream = 100
)

// Link connects a played agent to the collectors.
type Link interface {
	// Orders returns the latest. It is nil only until an agent that starts late has had its first.
	Orders() *uplink.Orders
	// Step ends one of the agent's ticks.
	Step(realagent.Source)
	// Interrupt pauses the agent's process, or ends it for api.Restarted. Without a cause, it only cuts it off.
	Interrupt(cause api.Cause, length time.Duration)
}

// Stage is where a campaign is played.
type Stage struct {
	Links  map[topology.DeviceID]Link // for every host
	Shards int
	// Watch returns each version of each finding that it sees until ctx ends. Their times, At too, are on clock.Mono.
	Watch func(ctx context.Context) []Version
	// Behind, if set, is told every tellEvery by how much the played agents are behind the clock.
	Behind func(time.Duration)
}

// Played is the result of a campaign in real time.
type Played struct {
	Result
	// LagSeconds is the most by which the played agents fell behind the clock. From about 1, the collectors had no fair trial.
	LagSeconds float64 `json:"lag_seconds"`
}

// Play runs one fleet of the campaign in real time.
func (c Campaign) Play(ctx context.Context, stage Stage) (*Played, error) {
	f, err := newPlayedFleet(c.Config, stage)
	if err != nil {
		return nil, err
	}
	if err := f.stand(c.Standing); err != nil {
		return nil, err
	}
	trials, last := c.inject(f, c.Faults)
	watching, stop := context.WithCancel(ctx)
	seen := make(chan []Version)
	go func() { seen <- stage.Watch(watching) }()
	if stage.Behind != nil {
		f.every(tellEvery, func() { stage.Behind(hostclock.Mono() - f.now.Sub(0)) })
	}
	lag := f.keepToClock(ctx, last+c.For+Deadline+c.Quiet)
	stop()
	for _, v := range <-seen {
		v.At -= f.began.Sub(0)
		v.From, v.Until = origin.Add(f.since(v.From)), origin.Add(f.since(v.Until))
		f.Saved = append(f.Saved, v)
	}
	if f.err != nil {
		return nil, f.err
	}
	for _, s := range f.shards {
		f.cost.add(s.cost)
	}
	f.cost.Seconds = f.Now().Seconds()
	return &Played{score(f, trials), lag.Seconds()}, ctx.Err()
}

func newPlayedFleet(cfg Config, stage Stage) (*Fleet, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	now := hostclock.Read()
	began := api.Instant(0).Add(now.Mono)
	w := &world{cfg: cfg, turn: playedTurn, wallOrigin: now.Wall}
	for i := range stage.Shards {
		s := w.newShard(began, firstShardStream+uint64(i))
		s.every(2*time.Second, s.forgetAskers)
		w.shards = append(w.shards, s)
	}
	f := newFleet(w.newShard(began, 0))
	for _, a := range f.hosts {
		a.carrier, a.offset = &source{agent: a, link: stage.Links[a.id]}, 0 // its uplink finds its place on the timeline
	}
	if f.followOrders(stage.Links); f.err != nil {
		return nil, f.err
	}
	f.every(ordersEvery, func() { f.followOrders(stage.Links) })
	f.start()
	return f, nil
}

// keepToClock takes each turn once its time has come, and returns the most by which one ended late.
func (f *Fleet) keepToClock(ctx context.Context, end time.Duration) (lag time.Duration) {
	for f.Now() < end && f.err == nil && ctx.Err() == nil {
		behind := hostclock.Mono() - f.now.Sub(0)
		next := f.now.Add(min(max(behind.Truncate(f.turn), f.turn), longestTurn))
		time.Sleep(next.Sub(0) - hostclock.Mono())
		f.runUntil(next)
		f.takeTurn(next)
		lag = max(lag, hostclock.Mono()-next.Sub(0))
	}
	return lag
}

// followOrders gives each rack the rates that the collectors have given its first host.
func (f *Fleet) followOrders(links map[topology.DeviceID]Link) {
	changed, before := f.traffic == nil, f.traffic
	for i := 0; !changed && i < len(before.racks); i++ {
		r := &before.racks[i]
		changed = changesRates(&r.assignment, links[r.hosts[0].id].Orders().Assignment)
	}
	if !changed {
		return
	}
	roster := links[f.hosts[0].id].Orders().Roster
	f.traffic, f.err = f.newTraffic(roster.Racks, func(host topology.DeviceID) api.Assignment {
		if next := links[host].Orders().Assignment; before == nil || changesRates(f.agents[host].plan, next) {
			return *next
		}
		return *f.agents[host].plan
	})
	for i := 0; f.err == nil && i < len(f.hosts); i++ {
		a := f.hosts[i]
		if next := &f.traffic.racks[a.rack].assignment; a.plan == nil || changesRates(a.plan, next) {
			a.assign(next)
		}
	}
}

// changesRates reports whether an assignment that can be played gives other rates than the one before.
func changesRates(before, next *api.Assignment) bool {
	playable := len(next.Sources) > 0 && len(next.Sources[0].Shares) > 0 && next.Roster == before.Roster
	return playable && !reflect.DeepEqual(next.Sources, before.Sources)
}
