package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
)

const (
	// shortlistWait is how long a finding that names nothing waits to be published, in case it soon does.
	shortlistWait = 2 * time.Second
	// A finding without a verdict needs harm at this many moments.
	leastMoments = 4
)

// Due returns the findings about the fabric that have changed. They must be saved together.
func (t *Tracker) Due(p *publish.Publisher) (findings []api.Finding) {
	t.sortFormer(p.Began, p.Now)
	t.lodgeLoose(p.Now)
	for _, f := range t.all {
		t.partNewcomers(f, p.Now)
	}
	publish := func(f *finding, state api.State) { findings = append(findings, t.publish(f, state, p)) }
	for _, f := range t.all {
		if n := len(f.departed); n > 0 && f.departed[n-1].old(p.Saved) {
			f.trimDeparted(p.Saved)
		}
		if f.displaced {
			if state := t.stateOf(f, p); p.Due(&f.Record, state) {
				publish(f, state)
			}
			continue
		}
		t.await(f, p.Now)
		if f.early && !t.testedLate(f) {
			t.conclude(f, p.Now)
		}
		t.vet(f, p.Now)
		state := t.stateOf(f, p)
		if !f.Changed && (state == api.Open && t.canClearMore(f) || t.drainedSince(f)) {
			f.Changed = true
		}
		if state != "" {
			t.inheritHarm(f)
		}
		if !f.early && (state == api.Open || state != f.Published || f.doubted != 0 || state == api.Closed && f.Changed) {
			t.regrade(f, p.Now)
		}
		if state != "" && (p.Due(&f.Record, state) || f.slipping(p)) && t.takeTurn(f, state, p.Now) {
			publish(f, state)
		}
	}
	// No hit may be in two published findings at once.
	for _, f := range t.all {
		if f.robbed && f.Published != "" && len(findings) > 0 { // harm that has become delay has no state left
			publish(f, t.stateOf(f, p))
		}
	}
	t.forget(p.Now)
	return findings
}

// Early returns the findings that tests have opened since the last call or Due. It may come in the middle of a weighing.
func (t *Tracker) Early(p *publish.Publisher) (findings []api.Finding) {
	for _, f := range t.all {
		if f.early && f.Published == "" && t.stateOf(f, p) == api.Open && p.Due(&f.Record, api.Open) {
			findings = append(findings, t.publish(f, api.Open, p))
		}
	}
	return findings
}

func (t *Tracker) publish(f *finding, state api.State, p *publish.Publisher) api.Finding {
	// Harm waits to become loss or congestion as long as a new finding would.
	_, echoes := t.echo(f, p.Now)
	undecided := f.shown != nil && f.shown.Kind == api.Harm && (echoes || state == api.Open && f.congested && !f.critical && !f.queueShown(p.Now))
	f.trimDeparted(p.Saved)
	proposed := f.place
	if f.place = t.withoutLoneBridge(t.gated(f, f.vetting.public, p.Now)); f.kind == api.Delay {
		f.place = t.withUncleared(t.withSlowHosts(f, f.place), f.hits)
	}
	last := f.shown
	f.shown, f.unsent, f.robbed = t.describe(f, state, p), 0, false
	f.shown.Confirmed = state != api.Withdrawn && t.confirm(f, p.Now)
	if f.place, f.Changed = proposed, undecided; f.early || undecided {
		f.shown.Kind, f.shown.Severity = api.Harm, api.Warning
	}
	if last != nil && last.Continues != "" && !t.partsFrom(last, f.shown) {
		f.shown.Continues = last.Continues
	} else if state == api.Open && !f.displaced {
		f.shown.Continues = t.continued(f, f.shown)
	}
	f.shown.Checkpoint = t.checkpoint(f)
	return *f.shown
}

// stateOf says what a finding should be now. It is empty while there should be none.
func (t *Tracker) stateOf(f *finding, p *publish.Publisher) api.State {
	total := f.recount()
	// A finding that is left with one in so many of its verdict's hits has lost its grounds.
	leftover := 20.0
	if f.named() {
		leftover = 100
	}
	empty := total.trains == 0 && (!f.early || f.Published == "") || f.early && (p.Now.Sub(f.since) > harmFor || t.onlyLate(f, p.Now)) ||
		f.kind == api.Loss && !f.early && leftover*float64(total.trains) < f.n || f.recalled >= 9*total.trains && f.recalled > 0 || t.mayBeItsNIC(f)
	echo, mayEcho := t.echo(f, p.Now)
	switch {
	case f.Published == api.Withdrawn:
		return f.Published
	case f.Published == "" && (empty || mayEcho || !t.ripe(f, p.Now)):
		return ""
	case empty || echo || mayEcho && p.Now.Sub(f.unsaved) > harmFor:
		return api.Withdrawn
	case !f.early && !f.inLedger(p.Now) && t.quiet(f, p) && t.watched(f):
		return api.Closed
	}
	return api.Open
}

// quiet reports whether a finding has had no hits for long enough to be closed.
// Only time that was weighed counts, also for one that is published for the first time.
func (t *Tracker) quiet(f *finding, p *publish.Publisher) bool {
	weighed := *p
	if t.WeighedAsOf != nil {
		weighed.Now = t.WeighedAsOf(f.kind)
	}
	return weighed.Quiet(&f.Record, f.total.during.Until, f.quietToClose()) && !t.stillLoses(f, weighed.Now)
}

// ripe reports whether a finding is ready to be published for the first time.
func (t *Tracker) ripe(f *finding, now api.Instant) bool {
	switch {
	case f.kind != api.Corruption && (f.form == atHost || f.vetting.covered), t.mayBeSlowHosts(f), t.formerBackground(f), t.retraced(f), t.queueing(f, now):
		return false
	case now.Sub(f.since) < shortlistWait && t.beganEarlier(f), t.placedElsewhere(f), t.mayBeBaseline(f, now):
		return false
	case f.kind == api.Loss && 4*float64(f.total.trains) < f.n: // its verdict rests on hits that other faults explain better
		return false
	case f.congested && !f.critical:
		return f.queueShown(now)
	case t.pinned(&f.vetting.public):
		return true
	case f.n == 0 && f.kind != api.Corruption && !f.total.hole():
		moments, last := 0, api.Instant(0)
		for _, h := range f.hits {
			if h.At.Sub(last) > interval.Grain {
				moments, last = moments+min(h.Count(), 1+int(h.During().Length()/interval.Grain)), h.At
			}
		}
		return moments >= leastMoments
	}
	return now.Sub(f.since) >= shortlistWait
}

// beganEarlier reports whether a backlog has hits over a finding's place, just before its own, that have yet to be weighed.
// A long backlog is weighed in parts, the latest first.
func (t *Tracker) beganEarlier(f *finding) bool {
	from := f.total.during.From
	return f.pool != nil && !f.early && slices.ContainsFunc(f.pool.During(interval.Of(from.Add(-time.Second), from)), func(h *pool.Hit) bool {
		return h.Owner == 0 && h.Arrived.Sub(h.At) > 2*reportLag && h.Mapped() && f.pool.Unweighed(h) && t.crosses(&f.place, h.Taken()) > 0
	})
}

// quietToClose is the time without harm that shows a fault to be gone. A weak one needs longer.
func (f *finding) quietToClose() time.Duration {
	const paces = 15
	quiet := max(publish.CloseAfter, paces*f.total.during.Length()/time.Duration(max(f.total.trains, paces)))
	if len(f.hits) > 0 && f.hits[len(f.hits)-1].Unanswered {
		quiet += api.UnansweredAtLast // those are reported that much later
	}
	return min(quiet, f.reopenWithin())
}

// forget drops the findings that can take no more hits.
func (t *Tracker) forget(now api.Instant) {
	gone := func(f *finding) bool {
		justNamed := f.early && f.Published == "" && now.Sub(f.since) < harmFor // other findings may hold all of its warnings
		// A backlog makes a closed finding hours after its harm, and a new leader does not know when it closed.
		closed := max(f.total.during.Until, f.BornAt, f.since)
		return len(f.hits) == 0 && !justNamed && (f.Published == "" || f.Published == api.Withdrawn || f.Published == api.Closed && now.Sub(closed) > publish.Memory)
	}
	t.unlisted = slices.DeleteFunc(t.unlisted, func(f *finding) bool { return f.past.trains == 0 || gone(f) })
	t.all = slices.DeleteFunc(t.all, func(f *finding) bool {
		if gone(f) {
			delete(t.byNumber, f.number)
		}
		return gone(f)
	})
}
