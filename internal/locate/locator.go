// Package locate turns agents' reports into findings. It does no I/O and reads no clock.
//
// A hit is a harmed train. Its trace gives it a route: how likely it is to have crossed each site,
// a site being a link or a whole switch. A hit that no known fault explains waits in a pool, which
// measures the background and notices sites that stand out from it. Such a lead goes to trial against
// every other account of its hits. A verdict that stands without its worst instant opens an episode,
// which explains the hits that follow and is published as one finding.
//
// Trouble on hosts takes a separate way, from heartbeats and from what agents say about themselves.
package locate

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

const (
	// Replay is how much of the saved reports a new leader feeds to its Locator before the first Step.
	Replay = 90 * time.Second
	// Memory is how long a closed finding can still take in late reports.
	Memory = 2 * time.Hour
)

// Locator is not safe for concurrent use.
type Locator struct {
	fabric    *fabric // nil without a topology, and so are seen and the pools
	hostCount int
	seen      *sightings
	pools     [channels]*pool
	episodes  episodes
	recent    recent
	warnings  warnings
	hosts     hosts
	silences  silences
	stale     staleness
	racks     rackLosses
	cuts      cuts
	contacts  contacts
	returns   returns

	now      api.Instant
	wall     time.Time
	began    api.Instant // the first sign of the fleet probing
	took     api.Instant // the first Step
	measured api.Instant
	awaited  api.Instant // when a verdict last waited for hosts that were behind
	seq      uint64      // of the last report
	// flipsThrough is the last report whose flips a former leader has put in findings.
	flipsThrough uint64
	opened       int // findings
	effort       int // spent on trials in this Step
}

// NewPlanned returns a Locator that carries on the known findings: the open ones, and those closed within Memory.
// Without a topology, t and p are nil or flat, and findings give only five-tuples and hops.
func NewPlanned(t *topology.Topology, p *plan.Plan, known []api.Finding) *Locator {
	l := &Locator{}
	if t != nil && !flat(t) {
		l.fabric, l.seen = newFabric(t, p), newSightings(t)
		l.warnings = warnings{byTuple: map[api.Tuple]*hit{}, lapsed: map[site]*fading{}, heeded: true}
		l.cuts = newCuts(l.fabric)
		l.contacts = contacts{inside: map[topology.DeviceID]api.Instant{}, lists: map[string]*api.Heartbeat{}}
		l.episodes = episodes{firstSwitch: l.fabric.switchSite(0), bySite: make([][]*episode, l.fabric.sites())}
		for c := range channels {
			l.pools[c] = newPool(l.fabric, c)
		}
		l.hostCount = len(filter(t.Devices, func(d topology.Device) bool { return d.Host }))
	}
	for _, f := range known {
		l.restore(&f)
	}
	return l
}

// flat reports whether t is only a list of hosts, around one switch that stands for an unknown fabric.
func flat(t *topology.Topology) bool {
	switches := filter(t.Devices, func(d topology.Device) bool { return !d.Host })
	return len(switches) == 1 && len(switches[0].Addrs) == 0
}

// SetPlan tells the Locator that agents follow p from now on.
func (l *Locator) SetPlan(p *plan.Plan, now api.Instant) {
	if l.fabric != nil {
		l.fabric.setPlan(p, now)
	}
}

// Report takes in a saved report. Reports must come in Seq order, and must not be changed afterwards.
func (l *Locator) Report(r *api.SavedReport) {
	l.seq, l.now = r.Seq, max(l.now, r.Saved)
	l.hosts.report(r)
	l.returns.note(r)
	for i := range r.Surveys {
		l.survey(&r.Surveys[i])
	}
	for i := range r.Hits {
		l.receive(r, &r.Hits[i])
	}
	for _, recall := range r.Recalls {
		l.recall(recall, r.Seq)
	}
	for _, s := range r.Silences {
		l.silences.note(r, s)
	}
}

// Heartbeat takes in a heartbeat of the named agent.
func (l *Locator) Heartbeat(agent string, hb *api.Heartbeat, now api.Instant) {
	l.now = max(l.now, now)
	l.hosts.heartbeat(agent, hb, now)
	if hb.Counters.Sent > 0 && l.began == 0 {
		l.began = now
	}
	for _, s := range hb.Surveys {
		l.survey(&s)
	}
	if l.fabric != nil {
		l.glimpse(hb.Heard, now)
		l.noteContacts(agent, hb, now)
		for i := range min(len(hb.Warnings), api.MaxWarnings) {
			l.warn(agent, &hb.Warnings[i], now)
		}
	}
}

// Step returns the findings that are new or have changed. Call it about every 50 ms,
// and commit what it returns, all or nothing, before the next call.
func (l *Locator) Step(now api.Instant, wall time.Time) []api.Finding {
	l.now, l.wall = max(l.now, now), wall
	if l.took == 0 {
		l.took = l.now
	}
	slow := l.measured == 0 || l.now.Sub(l.measured) >= 250*time.Millisecond
	if slow {
		l.keepHouse()
	}
	if l.fabric != nil {
		l.reviewWarnings()
		l.judgeCuts()
		for _, p := range l.pools {
			if slow || p.channel != delayed {
				l.investigate(p)
			}
		}
		l.judgeSilences()
		for _, e := range l.episodes.all {
			l.releaseStrays(e)
			l.reconsider(e)
		}
	}
	return slices.Concat(l.faultFindings(), l.hostFindings(), l.staleFindings())
}

func (l *Locator) keepHouse() {
	l.measured = l.now
	l.episodes.forget(l.now)
	l.recent.forget(l.now)
	if l.fabric == nil {
		return
	}
	l.countAbsentees()
	l.judgeIsolation()
	for _, p := range l.pools {
		p.expire(l.now)
		p.measure(l.began, l.now)
	}
}

// Background is the measured loss per path, faults left out. Losses in one train count once.
// While many hosts are unheard it is the planned one: they would not follow a new plan, and its loads would be wrong.
func (l *Locator) Background() float64 {
	if l.fabric == nil {
		return 0
	}
	if l.fabric.unheard(l.now) > 0.1 {
		return l.fabric.epochAt(l.now).plan.Options.Background
	}
	return l.pools[partial].measured
}

// Notices says what an operator should know that is not a finding.
func (l *Locator) Notices() []string {
	return slices.Concat(l.stale.notices(), l.unexplained(), l.hosts.notices(l.now))
}

// unexplained tells of heavy loss that has had time to convict a site, and has not.
func (l *Locator) unexplained() []string {
	const many, decided = 500, 5 * time.Second
	if l.fabric == nil {
		return nil
	}
	hits := filter(l.pools[hole].queue, func(h *hit) bool {
		return h.pooled && l.now.Sub(h.arrived) > decided && l.now.Sub(h.arrived) < episodeGap
	})
	trains, byReceiver, worst := 0, map[string]int{}, ""
	for _, h := range hits {
		trains += max(h.Trains, 1)
		if byReceiver[h.receiver] += max(h.Trains, 1); byReceiver[h.receiver] > byReceiver[worst] {
			worst = h.receiver
		}
	}
	if trains < many {
		return nil
	}
	return []string{fmt.Sprintf("%d whole trains were lost in the last minute that no port explains, %d of them on the way to %s.", trains, byReceiver[worst], worst)}
}
