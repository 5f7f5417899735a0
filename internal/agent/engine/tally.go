package engine

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

const (
	// checkWhileMissing is how often the host's counters are read while acks are late.
	checkWhileMissing = 200 * time.Millisecond
	// A report's tallies begin this long before its evidence.
	tallyLead = 10 * time.Second
)

// told is what the collector has yet to learn. Heard spans stop short of it.
type told struct {
	found   ledger.Harm // in the evidence not yet taken
	reports []taken     // not yet saved, oldest first
	// unwarned is the latest warning that had to be dropped.
	unwarned api.Instant
	beat     api.Instant // when Tallies was last called
}

type taken struct {
	at   api.Instant
	harm ledger.Harm
}

// Delivered says how much has reached the collectors' present leader.
type Delivered struct {
	Saved       api.Instant // all evidence that was taken by then
	WarnedSince api.Instant // all warnings that were taken since then
}

// watchGaps notes the times in which the host neither sent nor listened as it should.
func (e *Engine) watchGaps() {
	heard := e.lastHeard()
	if e.resting(e.now) {
		e.ledger.Blind.Add(unvouched.Span{From: max(e.last, e.listenUntil), Until: e.now})
	}
	switch {
	case e.plan.Paused, e.host.woke == e.now, e.sender.Meter.Held >= e.last:
		e.gaps.Add(unvouched.Span{From: e.last, Until: e.now})
	case e.host.stray.Sub(heard) > e.sender.AckWait() && e.now.Sub(e.host.stray) < time.Second:
		// Nothing but strays: the link works, and it is a key or a format that differs.
		e.gaps.Add(unvouched.Span{From: heard, Until: e.now})
	}
	if e.sender.Missed() > e.host.checked.Add(-e.sender.AckWait()) && e.now.Sub(e.host.checked) >= checkWhileMissing {
		e.answers.latest = e.now
	}
	if missed := e.sender.Missed(); missed != 0 {
		e.host.cover.want(missed.Add(e.sender.AckWait()))
	}
}

// vouchedUntil is as far as spans can go. A train that is lost whole shows only after its visit and a closer.
// Trains that arrive and acks that come speak for themselves. Missing ones may be the host's doing, until its counters say otherwise.
func (e *Engine) vouchedUntil() api.Instant {
	until := min(e.now.Add(-e.sender.AckWait()-time.Duration(e.plan.Visit+1)*e.plan.Tick), e.host.known())
	if e.sender.Missed() > e.host.checked {
		return min(until, e.host.checked)
	}
	return until
}

// Tallies returns a heartbeat's tallies. That heartbeat must also carry Unheard, and all Warnings so far.
func (e *Engine) Tallies(d Delivered, rates bool) []api.Tally {
	t := &e.told
	t.beat, t.reports = e.now, slices.DeleteFunc(t.reports, func(r taken) bool { return r.at <= max(d.Saved, e.now.Add(-api.TallyMemory)) })
	since := max(d.WarnedSince, t.unwarned)
	until := e.vouchedUntil()
	heard := t.found.Limit(until, since)
	for _, r := range t.reports {
		heard = r.harm.Limit(heard, since)
	}
	tallies := e.tallies(e.now.Add(-api.TallyMemory), until, heard, since)
	for i := 0; rates && i < len(tallies); i++ {
		tallies[i].Rates = e.sender.Rates(tallies[i].Addr)
	}
	return tallies
}

func (e *Engine) tallies(from, sentUntil, heardUntil, warnedSince api.Instant) (tallies []api.Tally) {
	for _, a := range e.local {
		tallies = append(tallies, api.Tally{
			Addr:     a.addr,
			Sent:     e.sender.Spans(a.addr, from, sentUntil, e.gaps.Widened(nil, 0, 0)),
			Heard:    e.ledger.Heard(a.addr, from, heardUntil, warnedSince, e.gaps.Widened(nil, 0, 0)),
			Channels: e.channels.during(from, e.now),
		})
	}
	return tallies
}

// Evidence returns what has been found since the last call, with the tallies of its time. Wall times are not filled in.
func (e *Engine) Evidence() api.Report {
	const mostTaken = 1024
	from := api.Instant(math.MaxInt64)
	for _, h := range e.found.Hits {
		from = min(from, h.At)
	}
	for _, u := range e.found.Unanswered {
		from = min(from, u.At)
	}
	if from <= e.now || len(e.found.Unheard) > 0 {
		e.flushUnheard()
		// Reports are saved in order, and outlive warnings.
		until := e.vouchedUntil()
		e.found.Tallies = e.tallies(min(from, e.now.Add(-ledger.Grace)).Add(-tallyLead), until, until, math.MaxInt64)
	}
	if t := &e.told; t.found != (ledger.Harm{}) {
		if n := len(t.reports); n == mostTaken {
			t.found.Join(t.reports[n-1].harm)
			t.reports = t.reports[:n-1]
		}
		t.reports, t.found = append(t.reports, taken{e.now, t.found}), ledger.Harm{}
	}
	found := e.found
	e.found = api.Report{}
	return found
}

// RoundTrips returns what has become of the visits to each rack since the last call.
func (e *Engine) RoundTrips() []api.RoundTrips { return e.sender.RoundTrips() }
