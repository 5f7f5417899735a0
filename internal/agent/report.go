package agent

import (
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/prober"
	"dropsight/internal/agent/settled"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
)

// Sparse evidence goes out at once. In a storm it is batched and merged, so reports stay few and small.
const (
	reportRate   = 4 // a second
	reportBurst  = 8
	detailedHits = 64
	// A collector pays for each request, so a steady background of losses waits a little longer.
	backgroundRate  = 1.5
	backgroundBurst = 4
	// slowEvery holds for reports of nothing but host trouble or tests' losses, and while the collectors have yet to save the last one.
	slowEvery = time.Second
	// sheddingEvery holds for all reports while the host or the collectors are short of CPU. Each costs it and three collectors an fsync.
	sheddingEvery = 5 * time.Second

	// These have an entry for each rack, so not every heartbeat carries them.
	ratesEvery        = 10 * time.Second
	roundTripsPerRack = 50 * time.Millisecond
)

// reporter passes what a prober finds to the uplink. Its times are on clock.Mono.
type reporter struct {
	uplink                        *uplink.Uplink
	reports, background, warnings *rate.Limiter
	flows                         *flows
	settled                       *settled.Links
	warned                        time.Time
	// When each was last sent.
	reported, rates, roundTrips time.Duration
	orders                      *uplink.Orders // that the last heartbeat was about
	assignment                  string         // that the agent has claimed to be probing
}

func newReporter(link *uplink.Uplink) *reporter {
	return &reporter{
		uplink: link, flows: newFlows(), reports: rate.NewLimiter(reportRate, reportBurst),
		background: rate.NewLimiter(backgroundRate, backgroundBurst), warnings: rate.NewLimiter(api.WarningRate, api.WarningBurst),
	}
}

// step ends a tick under the given orders. ready says that the prober has listened long enough to vouch.
func (r *reporter) step(p Source, orders *uplink.Orders, ready bool, now time.Duration) {
	at := time.Unix(0, int64(now))
	r.reportIfDue(p, now)
	p.ReportSmallMTU()
	tasks := r.uplink.ExchangeTasks(append(p.TaskResults(), r.flows.results()...))
	p.StartTasks(tasks)
	r.flows.start(tasks, orders.Assignment.Paused)
	if tracing, ok := p.(traceYielder); ok && r.flows.running > 0 {
		tracing.YieldTraces()
	}
	r.settled = p.Settle(r.uplink.Settled(), orders.Roster)
	changed := orders != r.orders
	if ready && r.assignment != orders.Assignment.Version {
		r.assignment, changed = orders.Assignment.Version, true
	}
	if changed {
		r.orders, r.rates = orders, 0
	}
	if changed || r.uplink.Due(now) || p.Warns() && !r.holdsBack(p) && at.Sub(r.warned) >= api.WarningGap && r.warnings.AllowN(at, 1) {
		if p.Warns() {
			r.warned = at
		}
		r.beat(p, now)
	}
}

// holdsBack reports whether the host or the collectors are short of CPU.
func (r *reporter) holdsBack(p Source) bool { return p.Shedding() || r.uplink.Strained() }

func (r *reporter) reportIfDue(p Source, now time.Duration) {
	rested := now-r.reported >= sheddingEvery || !r.holdsBack(p)
	if rested && r.due(p.Found(), now) && r.reports.AllowN(time.Unix(0, int64(now)), 1) {
		r.reported = now
		r.report(p)
	}
}

func (r *reporter) due(found *api.Report, now time.Duration) bool {
	if fabricEvidence(found) > 0 {
		if now-r.reported < api.SettledWait && r.settled.MayWait(found) {
			return false
		}
		if saved, _ := r.uplink.Delivered(); saved >= r.reported {
			return !evidence.Background(found) || r.background.AllowN(time.Unix(0, int64(now)), 1)
		}
	}
	return anyEvidence(found) && now-r.reported >= slowEvery
}

func anyEvidence(r *api.Report) bool { return fabricEvidence(r)+len(r.Host)+len(r.TestLosses) > 0 }

func fabricEvidence(r *api.Report) int {
	return len(r.Hits) + len(r.Recalls) + len(r.Surveys) + len(r.Unanswered) + len(r.Unheard)
}

func (r *reporter) report(p Source) {
	found := p.Evidence()
	if !anyEvidence(&found) {
		return
	}
	found.Hits = evidence.MergeHits(found.Hits, detailedHits)
	r.toFleetTime(&found)
	r.uplink.Submit(found)
}

func (r *reporter) beat(p Source, now time.Duration) {
	_, heardSince := r.uplink.Delivered()
	saved := r.uplink.Saved()
	withRates := r.rates == 0 || r.rates <= heardSince || now-r.rates >= ratesEvery
	if withRates {
		r.rates = now
	}
	delivered := engine.Delivered{Saved: api.Instant(0).Add(saved), WarnedSince: api.Instant(0).Add(heardSince)}
	timed := api.Report{Hits: p.Warnings(), Surveys: p.Surveys(), Unheard: p.Unheard(), Tallies: p.Tallies(delivered, withRates)}
	r.toFleetTime(&timed)
	status := api.Heartbeat{
		Roster: r.orders.Roster.Version, Assignment: r.assignment, Counters: p.Counters(), Behind: p.Behind(), Heard: p.Heard(), Unseen: p.Unseen(), IdleLeg: p.IdleLeg(), Spare: p.Spare(),
		Warnings: timed.Hits, Surveys: timed.Surveys, Unheard: timed.Unheard, Tallies: timed.Tallies,
		MTU: uint16(p.SmallMTU()),
	}
	if now-r.roundTrips >= time.Duration(len(r.orders.Roster.Racks))*roundTripsPerRack {
		r.roundTrips, status.RoundTrips = now, p.RoundTrips()
	}
	r.uplink.Beat(status, heardSince)
}

// toFleetTime moves a report from the host's monotonic clock to the fleet timeline.
func (r *reporter) toFleetTime(report *api.Report) {
	evidence.Retime(report, func(t api.Instant) api.Instant { return r.uplink.Instant(prober.Mono(t)) })
}
