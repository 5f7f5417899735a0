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

// uplink sends an agent's heartbeats and reports.
type uplink struct {
	unsent              api.Report
	unsaved             []*train // the losses in unsent
	reports, background *rate.Limiter
	held                bool // unsent waits for background
	flushing            bool

	warnings   []api.Hit
	warned     []*train // the same
	warnLimit  *rate.Limiter
	warnGap    *rate.Limiter
	heartbeats uint64
	ratesSent  api.Instant
}

func newUplink() uplink {
	return uplink{
		reports: rate.NewLimiter(reportRate, reportBurst), background: rate.NewLimiter(backgroundRate, backgroundBurst),
		warnLimit: rate.NewLimiter(api.WarningRate, api.WarningBurst), warnGap: rate.NewLimiter(rate.Every(api.WarningGap), 1),
	}
}

// heartbeat sends one, and schedules the next unless a warning comes first. Each pause is up to a tenth short.
func (a *agent) heartbeat(warnings ...api.Hit) {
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
	}
	sent := a.heartbeats
	a.atTick(pause-tick-f.random.within(pause/10), func() {
		if a.heartbeats == sent {
			a.heartbeat()
		}
	})
}

func (a *agent) counters() api.Counters {
	return api.Counters{Sent: a.heartbeats, Received: a.heartbeats}
}

func (a *agent) peersHeard() (peers []netip.Addr) {
	f := a.fleet
	for range heardPeers {
		if peer := f.traffic.peer(f.random, a, false); peer.running() && f.reaches(peer.id, a.id) {
			peers = append(peers, peer.addr)
		}
	}
	return peers
}

// whenAllowed calls do as soon as a limit has room.
func (a *agent) whenAllowed(limit *rate.Limiter, do func()) {
	f, run := a.fleet, a.run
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

func (a *agent) warn(t *train, hit api.Hit) {
	if a.warnings, a.warned = append(a.warnings, hit), append(a.warned, t); len(a.warnings) > 1 {
		return
	}
	send := func() {
		n := min(len(a.warnings), api.MaxWarnings)
		for _, t := range a.warned[:n] {
			t.told = t.told || a.fleet.Now() >= a.cutUntil
		}
		a.heartbeat(a.warnings[:n]...)
		a.warnings, a.warned = nil, nil
	}
	a.whenAllowed(a.warnLimit, func() { a.whenAllowed(a.warnGap, send) })
}

// flush reports the unsent evidence. A report waits in the spool while the agent is cut off, and outlives a kill.
func (a *agent) flush() {
	if a.flushing {
		return
	}
	if now := a.fleet.now.Time(); evidence.Background(&a.unsent) && !a.background.AllowN(now, 1) {
		if !a.held {
			a.held = true
			a.atTick(time.Duration((1-a.background.TokensAt(now))/backgroundRate*float64(time.Second)), func() {
				if a.held = false; len(a.unsent.Hits) > 0 {
					a.flush()
				}
			})
		}
		return
	}
	a.flushing = true
	a.whenAllowed(a.reports, func() {
		f, r, trains := a.fleet, a.unsent, a.unsaved
		a.unsent, a.unsaved, a.flushing = api.Report{}, nil, false
		r.ID.Run, r.Agent, r.At, r.Wall = a.run, a.name, f.now.Add(a.offset), a.wall(f.now)
		from := f.now.Add(-ledger.Grace)
		for _, t := range trains {
			t.reported, from = true, min(from, t.sent)
		}
		for _, u := range r.Unanswered {
			from = min(from, u.At)
		}
		if len(r.Hits)+len(r.Unanswered)+len(r.Unheard) > 0 {
			r.Tallies = a.tally(from.Add(-tallyLead), func(t *train) bool { return t.reported })
		}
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
