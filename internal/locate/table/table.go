// Package table turns heartbeats and reports into hits and rows. It does no I/O.
//
// Every five-tuple that is mapped, or that has been harmed, has an entry. Its rows follow from three things:
//
//	traces.go, changes.go, legs.go  where it went, and when that is known
//	vouch.go                        when its two hosts vouch, and have told all
//	news.go, hits.go, visits.go     what was sent on it, and what was harmed
package table

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

const (
	// horizon is how far back rows go. Hits that come later than that are kept for lateFor.
	horizon, lateFor = 90 * time.Second, 30 * time.Second
	// Every entry is looked at for expiry once in so many steps.
	sweepSteps = 200
	noHost     = topology.DeviceID(-1)
)

// Hooks are how the table passes news on. Only Hit must be set.
type Hooks struct {
	// Hit gets each hit that is new, has changed, or has entered a row. It is called from Advance.
	Hit func(*row.Hit)
	// Filtered hears of two hosts that got each other's probes, and not their messages.
	Filtered func(a, b string, during interval.Interval)
	// Conflict gets each trace that contradicts the topology.
	Conflict func(route.Trace, api.Tuple, *api.Path)
}

// Table is a row.Source and a row.Map. Several goroutines may read it between Advance and the next input.
type Table struct {
	fabric *route.Fabric // nil without a topology
	hooks  Hooks
	now    api.Instant

	entries []*entry // by slot; nil where free
	free    []int32
	byTuple map[api.Tuple]*entry
	links   []link
	ends    map[netip.Addr]*end
	senders map[string]*sender

	stale   []*entry   // whose legs have to be worked out again
	changed []*row.Hit // since the last Advance
	waiting []waiting
	swept   int // the slot that was last looked at for expiry

	changes   changes
	stability stability
	cabling   cabling
	visits    visits
	stuck     stuckBits
	wheels    wheels
}

// New returns an empty table. Without a topology the fabric is nil, and hits have no paths.
func New(fabric *route.Fabric, hooks Hooks) *Table {
	t := &Table{
		fabric: fabric, hooks: hooks, visits: newVisits(), stuck: stuckBits{}, changes: newChanges(),
		byTuple: map[api.Tuple]*entry{}, ends: map[netip.Addr]*end{}, senders: map[string]*sender{},
	}
	if fabric != nil {
		t.links = newLinks(fabric.Topology)
	}
	return t
}

// Heartbeat takes in an agent's heartbeat, and reports whether that agent has to tell its whole map again.
func (t *Table) Heartbeat(agent string, hb *api.Heartbeat, now api.Instant) (retell bool) {
	t.now = max(t.now, now)
	t.takeTallies(hb.Tallies, now)
	for _, tally := range hb.Tallies {
		t.end(tally.Addr).beat(&tally, hb.Spooled == 0, now)
	}
	for _, peer := range hb.Heard {
		if sending := t.ends[peer]; sending != nil {
			sending.seenSending(now.Add(-time.Second))
		}
	}
	if t.fabric != nil {
		if host, ok := t.fabric.Named(agent); ok {
			t.fabric.SetIdleLeg(host, hb.IdleLeg)
		}
	}
	t.visits.takeUnheard(hb.Unheard, agent)
	retell = t.takeNews(agent, hb.Run, hb.Mapped)
	for _, warning := range hb.Warnings[:min(len(hb.Warnings), api.MaxWarnings)] {
		t.warn(&row.Hit{Hit: warning, Receiver: agent}, now)
	}
	return retell
}

// Report takes in a saved report. Reports must come in order, and must not be changed afterwards.
func (t *Table) Report(r *api.SavedReport) {
	t.now = max(t.now, r.Saved)
	if !r.Guessed { // these are compared with other hosts' times
		t.takeTallies(r.Tallies, r.Saved)
		t.visits.take(r)
	}
	for _, reported := range r.Hits {
		for _, hit := range t.stuck.byCause(reported) {
			t.confirm(&row.Hit{Hit: hit, Receiver: r.Agent, Seq: r.Seq, State: row.Final}, r.Saved)
		}
	}
	for _, recall := range r.Recalls {
		t.recall(recall)
	}
}

// Advance brings the rows up to date. It returns the slots whose paths a route change has put in doubt.
func (t *Table) Advance(now api.Instant) (doubted []int32) {
	t.now = max(t.now, now)
	t.judgeVisits(now)
	t.expire(now)
	if t.stability.review(now) {
		for _, e := range t.entries {
			t.markStale(e)
		}
	}
	doubted = t.refresh()
	t.reviewWaiting(now)
	for _, h := range t.changed {
		t.hooks.Hit(h)
	}
	clear(t.changed)
	t.changed = t.changed[:0]
	return doubted
}

// refresh finds the route changes that new traces show, and then the legs of every entry that either affects.
func (t *Table) refresh() (doubted []int32) {
	for _, e := range t.stale {
		t.noteMoves(e)
	}
	for _, d := range t.changes.review(t.now) {
		for _, l := range t.fabric.Devices[d].In {
			for _, slot := range t.links[l].slots {
				t.markStale(t.entries[slot])
			}
		}
	}
	for _, e := range t.stale {
		e.stale = false
		t.setLegs(e)
		if e.needsTrace() {
			e.doubted = e.traced()
			doubted = append(doubted, e.slot)
		}
	}
	clear(t.stale)
	t.stale = t.stale[:0]
	return doubted
}

func (t *Table) markStale(e *entry) {
	if e != nil && !e.stale && e.routed {
		e.stale = true
		t.stale = append(t.stale, e)
	}
}
