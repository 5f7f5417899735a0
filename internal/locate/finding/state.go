package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

//	(unpublished) --publishable--> open <--harm returns / watched and quiet--> closed
//	either of those --its hits are taken back or move--> withdrawn

const (
	// reportLag is how long a loss takes to be reported, when all is well.
	reportLag = 3 * time.Second
	// shortlistWait is how long a finding that names nothing waits to be published, in case it soon does.
	shortlistWait = 2 * time.Second
	// harmFor is how long a finding may say that it is too soon to tell loss from delay.
	harmFor = 8 * time.Second
	// leastMoments is at how many moments partial loss without a place must have come.
	leastMoments = 4
)

// stands reports whether a finding has been published, and not withdrawn.
func (f *finding) stands() bool { return f.Published == api.Open || f.Published == api.Closed }

// stateOf returns what a finding should be now. That is empty while there is nothing to publish.
func (b *Book) stateOf(f *finding, p *publish.Publisher) api.State {
	switch groundless := b.groundless(f); {
	case !f.stands() && (groundless || !b.publishable(f, p)):
		return ""
	case groundless:
		return api.Withdrawn
	case f.isHarm():
		return api.Open
	case f.Published == api.Closed && f.brief.during.Until <= f.shown.Until:
		return api.Closed
	case p.Quiet(&f.Record, f.brief.during.Until, f.quietToClose()) && (f.Published != api.Open || f.watched()):
		return api.Closed
	}
	return api.Open
}

// groundless reports whether a finding has too little left to rest on.
func (b *Book) groundless(f *finding) bool {
	const nearlyAll = 9 // to one
	if f.inherited != nil && b.now.Sub(f.since) < harmFor {
		return false // the warnings that it rested on went to the former leader
	}
	if f.isHarm() {
		awaited := f.takenBack == 0 && f.brief.pending.Hits > 0 // its receivers may be cut off
		return f.brief.trains == 0 && f.takenBack == 0 || !f.lost && !awaited && b.now.Sub(f.since) > harmFor
	}
	late := f.takenBack >= nearlyAll*(f.brief.trains-f.brief.pending.Hits) && f.takenBack > 0
	return f.brief.trains == 0 || late && !f.decidedOnReports() || b.slowHost(f) != ""
}

// publishable reports whether a finding is ready for its first version.
func (b *Book) publishable(f *finding, p *publish.Publisher) bool {
	waited := b.now.Sub(f.since)
	switch {
	case f.kind == api.Corruption:
		takenOver := slices.ContainsFunc(f.hits, func(e *entry) bool { return e.saved })
		return f.where.Sharp || waited >= shortlistWait/2 || takenOver
	case f.kind == api.Delay && b.queueing(f):
		return false
	case f.isHarm():
		return f.brief.trains > 0 && f.namesLossyLink() && !p.NoHarm && f.Published == "" && !f.congested &&
			f.rate.PerProbe >= b.critical && b.beside(f, api.Delay, (*finding).stands) == nil
	case len(f.where.Links) == 0:
		return waited >= shortlistWait && (f.brief.mostlyWhole() || moments(f.tidy(), interval.Grain) >= leastMoments)
	}
	return f.where.Final || waited >= shortlistWait
}

// beside returns a finding of some kind that shares a link and a time with f, and that passes a test.
func (b *Book) beside(f *finding, kind api.Kind, passes func(*finding) bool) *finding {
	for _, other := range b.at(f.where.Links) {
		if other != f && other.kind == kind && other.span(reportLag).Meets(f.brief.during) && passes(other) {
			return other
		}
	}
	return nil
}

// quietToClose returns the time without harm that shows a fault to be gone. A weak one needs longer.
func (f *finding) quietToClose() time.Duration {
	const gaps = 15
	enough := max(publish.CloseAfter, gaps*f.brief.during.Length()/time.Duration(max(f.brief.trains, gaps)))
	if len(f.hits) > 0 && f.hits[len(f.hits)-1].Unanswered {
		enough += api.UnansweredAtLast // those are reported that much later
	}
	return min(enough, f.reopenWithin())
}

// quiet is the watch on an open finding's place since its last harm. No news is not good news: only time in which
// hosts that it harmed went on probing counts.
type quiet struct {
	after    api.Instant // that harm
	watched  time.Duration
	trains   float64     // that crossed the place meanwhile
	hits     float64     // those of them that were harmed, and that no finding has
	bypassed bool        // no route used the place in the latest of that time
	blind    api.Instant // the latest moment at which nothing could be said, whatever harm has come since
}

// watchQuiet goes on with the watches, once a second.
func (b *Book) watchQuiet() {
	until := b.now.Add(-reportLag - time.Second)
	during := interval.Of(max(b.watchedUntil, until.Add(-2*time.Second)), until)
	if during.Length() < time.Second {
		return
	}
	b.watchedUntil = until
	for _, f := range b.all {
		q := &f.quiet
		if last := f.brief.during.Until; last != q.after {
			*q = quiet{after: last, blind: q.blind}
		}
		switch {
		case f.Published == api.Closed && f.shown.Ending == "" && b.now.Sub(q.after) < publish.ReopenWithin:
			f.Changed = f.Changed || b.ending(f) == api.Drained // a drain can take longer to show than a close
		case f.Published != api.Open || during.From < q.after:
		case b.probed(f, during):
			load := b.load(f)
			q.watched, q.bypassed = q.watched+during.Length(), load == 0
			q.trains += load * during.Length().Seconds()
		case f.brief.mostlyWhole(): // the visits that went unanswered just before are never reported
			*q = quiet{after: q.after, blind: b.now}
		default:
			q.blind = b.now
		}
	}
}

// disturb notes a hit that no finding has on the watches along its way. Their faults may yet be found to go on.
func (b *Book) disturb(e *entry) {
	for _, f := range b.along(&e.Path) {
		if f.kind == e.Kind && e.At > f.quiet.after {
			f.quiet.hits += crossing(&e.Path, f.where.Links) * float64(e.trains())
		}
	}
}

// probed reports whether some hosts that a finding's fault has harmed were probing each other.
func (b *Book) probed(f *finding, during interval.Interval) bool {
	awaited := filter(f.shown.Tuples, func(t api.Tuple) bool {
		if b.topology == nil { // no load can remove hosts that are gone for good
			return during.From.Sub(f.quiet.after) < publish.Memory
		}
		return len(b.topology.Owners(t.Src)) > 0 && len(b.topology.Owners(t.Dst)) > 0
	})
	return len(awaited) == 0 ||
		slices.ContainsFunc(awaited, func(t api.Tuple) bool { return b.fleet.Probed(t, during) })
}

// load returns how many trains a second cross the busiest of a finding's links.
func (b *Book) load(f *finding) (most float64) {
	for _, l := range f.where.Links {
		most = max(most, b.fleet.Rows.Load(l))
	}
	return most
}

// watched reports whether an open finding's fault would have shown again by now, had it gone on.
func (f *finding) watched() bool {
	const convincing = 7 // hits that did not come
	q := &f.quiet
	due := q.trains * f.rate.PerTrain
	expected := due * (0.5 + f.rate.Usual/max(f.rate.PerSecond, 1e-9)) // with half of the fault
	gone := due >= min(convincing, float64(f.brief.trains)/2) && q.hits < expected
	spared := q.bypassed || f.rate.PerTrain == 0 || gone
	enough := q.watched >= publish.CloseAfter/2 && (spared || q.watched > f.reopenWithin())
	return enough && q.after == f.brief.during.Until || f.displaced()
}

// ending says whether probes went on crossing a named link after its harm stopped, if that was measured.
func (b *Book) ending(f *finding) api.Ending {
	last := f.brief.during.Until
	if was := f.shown; was != nil && was.Ending != "" && last.Sub(was.Until) < time.Second {
		return was.Ending // what comes later does not change why the harm stopped
	}
	if !f.namesLink() {
		return ""
	}
	// The losses just before a host stops are never reported, so what crossed the link then shows nothing.
	after, l := interval.Of(max(last.Add(reportLag), f.quiet.blind), b.now), f.where.Links[0]
	switch used := b.load(f) > 0; {
	case used && (!b.hasDetour(l) || b.tracedAcross(l, after) > 0):
		return api.UnderTraffic
	case !used && b.hasDetour(l) && f.shown != nil && b.probed(f, interval.At(b.watchedUntil).Widen(time.Second/2)):
		return api.Drained
	}
	return ""
}

// tracedAcross returns how many five-tuples were last seen to cross a link in an interval.
func (b *Book) tracedAcross(l topology.LinkID, during interval.Interval) int {
	return count(b.fleet.Rows.Across(nil, l, during.Widen(reportLag)), func(r *row.Row) bool {
		return !r.Question && during.Holds(r.Traced) && slices.Contains(r.Path.Certain, l)
	})
}
