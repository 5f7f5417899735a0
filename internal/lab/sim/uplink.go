package sim

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/ledger"
	"dropsight/internal/api"
)

const (
	reportRate, reportBurst         = 4, 8
	backgroundRate, backgroundBurst = 1.5, 4 // for reports of nothing but a steady background of losses
	detailedHits                    = 64
	ratesEvery                      = 10 * time.Second
	tallyLead                       = 10 * time.Second // of a report, before its evidence
	// commitTime covers an agent's spool and a round of replication.
	commitTime = 10 * time.Millisecond
	heardPeers = 4
)

// outbox is what an agent has for its heartbeats and reports.
type outbox struct {
	unsent              api.Report
	unsaved             []*train // the losses in unsent
	reports, background *rate.Limiter
	held, heldSettled   bool // unsent waits for background, or because it is no news
	flushing            bool
	flushed             api.Instant

	warnings   []api.Hit
	warned     []*train // the same
	hurrying   bool     // a heartbeat is being brought forward for them
	warnLimit  *rate.Limiter
	warnGap    *rate.Limiter
	heartbeats uint64
	ratesSent  api.Instant
}

func newOutbox() outbox {
	return outbox{
		reports: rate.NewLimiter(reportRate, reportBurst), background: rate.NewLimiter(backgroundRate, backgroundBurst),
		warnLimit: rate.NewLimiter(api.WarningRate, api.WarningBurst), warnGap: rate.NewLimiter(rate.Every(api.WarningGap), 1),
	}
}

// directLine carries an agent's evidence to a simulated leader, at the pace of the real agent.
type directLine struct {
	*agent
	fleet *Fleet
}

func (a directLine) checkIn() { a.heartbeat() }

func (directLine) troubled(api.Cause, time.Duration) {}

// finished sends results at once, in a heartbeat that has nothing else.
func (a directLine) finished(results []api.TaskResult) {
	if a.fleet.Now() >= a.cutUntil {
		hb := &api.Heartbeat{Run: a.run, Roster: a.plan.Roster, Counters: a.counters(), Spare: a.spare(), Results: results}
		a.fleet.takeHeartbeat(a.name, hb)
	}
}

// heartbeat sends one, and schedules the next unless a warning comes first. Each pause is up to a tenth short.
func (a directLine) heartbeat(warnings ...api.Hit) {
	f, pause := a.fleet, time.Second
	if a.heartbeats++; f.Now() >= a.cutUntil {
		pause = f.interval
		hb := &api.Heartbeat{
			Run: a.run, Roster: a.plan.Roster, Counters: a.counters(), Spare: a.spare(),
			Surveys: a.routine, Warnings: warnings, Heard: a.peersHeard(), Unheard: slices.Clone(a.unheard),
			Tallies: a.tally(f.now.Add(-api.TallyMemory), func(t *train) bool { return t.told }),
		}
		if f.now.Sub(a.ratesSent) >= ratesEvery {
			hb.Tallies[0].Rates, a.ratesSent = f.traffic.racks[a.rack].rates, f.now
		}
		a.routine = nil
		f.takeHeartbeat(a.name, hb)
		a.settled = f.settled
	}
	sent := a.heartbeats
	a.atTick(pause-tick-f.random.within(pause/10), func() {
		if a.heartbeats == sent && a.hurrying {
			a.heartbeat()
		} else if a.heartbeats == sent {
			a.heartbeat(a.takeWarnings()...)
		}
	})
}

func (a directLine) counters() api.Counters {
	return api.Counters{Sent: a.heartbeats, Received: a.heartbeats}
}

func (a *agent) peersHeard() (peers []netip.Addr) {
	f := a.shard
	for range heardPeers {
		if peer := f.traffic.peer(f.random, a, false); peer.running() && f.reaches(peer.id, a.id) {
			peers = append(peers, peer.addr)
		}
	}
	return peers
}

// whenAllowed calls do as soon as a limit has room.
func (a directLine) whenAllowed(limit *rate.Limiter, do func()) {
	f, run := a.shard, a.run
	if wait := limit.ReserveN(f.now.Time(), 1).DelayFrom(f.now.Time()); wait > 0 {
		a.atTick(wait, do)
		return
	}
	f.after(0, func() { // with whatever else this tick finds
		if a.run == run {
			do()
		}
	})
}

func (a directLine) warn(t *train, hit api.Hit) {
	if a.warnings, a.warned = append(a.warnings, hit), append(a.warned, t); a.hurrying || !a.settled.Urgent(a.warnings) {
		return
	}
	a.hurrying = true
	send := func() {
		a.hurrying = false
		a.heartbeat(a.takeWarnings()...)
	}
	a.whenAllowed(a.warnLimit, func() { a.whenAllowed(a.warnGap, send) })
}

func (a directLine) takeWarnings() []api.Hit {
	n := min(len(a.warnings), api.MaxWarnings)
	for _, t := range a.warned[:n] {
		t.told = t.told || a.shard.Now() >= a.cutUntil
	}
	warnings := a.warnings[:n]
	a.warnings, a.warned = nil, nil
	return warnings
}

// flush reports the unsent evidence. A report waits in the spool while the agent is cut off, and outlives a kill.
func (a directLine) flush() {
	if a.flushing {
		return
	}
	if wait := a.flushed.Add(api.SettledWait).Sub(a.shard.now); wait > 0 && a.settled.MayWait(&a.unsent) {
		a.hold(&a.heldSettled, wait)
		return
	}
	if now := a.shard.now.Time(); evidence.Background(&a.unsent) && !a.background.AllowN(now, 1) {
		a.hold(&a.held, time.Duration((1-a.background.TokensAt(now))/backgroundRate*float64(time.Second)))
		return
	}
	a.flushing = true
	a.whenAllowed(a.reports, func() {
		f := a.fleet
		r, trains := a.takeEvidence()
		a.flushing, a.flushed = false, f.now
		r.ID.Run, r.Agent, r.At, r.Wall = a.run, a.name, f.now.Add(a.offset), a.wall(f.now)
		if len(r.Hits) > detailedHits {
			r.Hits = evidence.MergeHits(r.Hits, detailedHits)
		}
		f.after(commitTime+max(a.cutUntil-f.Now(), 0), func() {
			for _, t := range trains {
				t.told = true
			}
			f.save(r)
		})
	})
}

// hold has the unsent hits flushed after a while, unless they are held already.
func (a directLine) hold(held *bool, wait time.Duration) {
	if *held {
		return
	}
	*held = true
	a.atTick(wait, func() {
		if *held = false; len(a.unsent.Hits) > 0 {
			a.flush()
		}
	})
}

// takeEvidence returns what is unsent, with the tallies of its time, and the trains whose losses are in it.
func (a *agent) takeEvidence() (r api.Report, trains []*train) {
	r, trains = a.unsent, a.unsaved
	a.unsent, a.unsaved = api.Report{}, nil
	from := a.shard.now.Add(-ledger.Grace)
	for _, t := range trains {
		t.reported, from = true, min(from, t.sent)
	}
	for _, u := range r.Unanswered {
		from = min(from, u.At)
	}
	if len(r.Hits)+len(r.Unanswered)+len(r.Unheard) > 0 {
		r.Tallies = a.tally(from.Add(-tallyLead), func(t *train) bool { return t.reported })
	}
	return r, trains
}
