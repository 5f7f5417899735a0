package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// No news is not good news. An open finding closes only once its place has been watched for long enough without harm,
// and until then any later harm there is more of the same fault.

// A vigil is the watch on an open finding's place since its last harm.
// It counts only time that is vouched for as it passes. A backlog's tallies would come before its hits are weighed.
type vigil struct {
	after    api.Instant // that harm
	watched  time.Duration
	trains   float64
	bypassed bool        // in the latest of that time
	since    api.Instant // when the latest unbroken watch began, or 0
	blind    api.Instant // the latest moment at which nothing could be said, whatever harm has come since
}

// Watch goes on with the vigils. Call it about once a second. Heartbeats come every period.
func (t *Tracker) Watch(now api.Instant, period time.Duration) {
	const longest = 2 * time.Second
	until := now.Add(-reportLag - period)
	v := interval.Of(max(t.watchedUntil, until.Add(-longest)), until)
	if v.Length() <= 0 {
		return
	}
	stalled := t.watchedUntil < v.From
	t.watchedUntil = until
	for _, f := range t.all {
		if f.Published != api.Open || f.displaced || f.beingCredited(now) {
			continue
		}
		w := &f.vigil
		if last := f.recount().during.Until; last > w.after {
			*w = vigil{after: last, blind: w.blind}
		}
		if stalled {
			w.blind = now
		}
		if v.From < w.after {
			continue
		}
		sight := t.sight(f, v)
		if sight == (exposure.Sight{}) {
			t.unwatched(f, v.From, now)
			if w.since = 0; f.total.hole() { // the visits that went unanswered just before are never reported
				w.watched, w.trains = 0, 0
			}
			continue
		}
		if w.since == 0 {
			w.since = v.From
		}
		w.watched, w.trains, w.bypassed = w.watched+v.Length(), w.trains+sight.Trains, sight.Bypassed
	}
}

// sight says what is known of a finding's place during v. Of a list, that is nothing unless all of the likeliest were watched.
func (t *Tracker) sight(f *finding, v interval.Interval) (first exposure.Sight) {
	const likeliest = 4
	if t.Meter == nil { // no load could remove hosts that are gone for good, so they are awaited only for a while
		if len(f.shown.Tuples) == 0 || v.From.Sub(f.total.during.Until) > publish.Memory || slices.ContainsFunc(f.shown.Tuples, func(tuple api.Tuple) bool { return t.Vouched(tuple, v) }) {
			first.Trains = 1
		}
		return first
	}
	if !t.pairWatched(f.shown.Tuples, v) { // it may pick its victims
		return exposure.Sight{}
	}
	if len(f.sites) == 0 {
		return t.Meter.Watch(route.Site{Kind: route.Everywhere}, v)
	}
	for _, s := range slices.Backward(f.sites[:min(len(f.sites), likeliest)]) {
		if first = t.Meter.Watch(s, v); first == (exposure.Sight{}) {
			break
		}
	}
	return first
}

// pairWatched reports whether the hosts of some five-tuple probed during v, or the topology has none of them.
func (t *Tracker) pairWatched(tuples []api.Tuple, v interval.Interval) bool {
	listed := false
	for _, tuple := range tuples {
		src, hasSrc := t.Fabric.End(tuple.Src)
		dst, hasDst := t.Fabric.End(tuple.Dst)
		if listed = listed || hasSrc && hasDst; hasSrc && hasDst && t.Meter.Heard(src, dst, v) {
			return true
		}
	}
	return !listed
}

// watched reports whether an open finding's fault would have shown again by now, had it gone on.
func (t *Tracker) watched(f *finding) bool {
	const convincing = 7 // hits that did not come
	if f.Published != api.Open || f.displaced || t.Meter != nil && !t.Meter.Measures() {
		return true
	}
	w := &f.vigil
	spared := w.bypassed || t.Meter == nil || f.perTrain == 0 || w.trains*f.perTrain >= min(convincing, float64(f.total.trains)/2)
	return w.after >= f.total.during.Until && w.watched >= publish.CloseAfter/2 && (spared || w.watched > f.reopenWithin())
}

// span returns the time in which harm is more of a finding's fault: that of its hits, and of any since in which its place was not watched, widened by d.
func (f *finding) span(d time.Duration) interval.Interval {
	v := f.recount().during
	v.Until = max(v.Until, f.vigil.blind)
	if v = v.Widen(d); f.succeeded != 0 {
		v.Until = min(v.Until, f.succeeded)
	}
	return v
}

// ending says whether probes went on crossing a finding's link after its harm stopped. It is empty unless that was measured.
func (t *Tracker) ending(f *finding) api.Ending {
	last := f.total.during.Until
	if was := f.shown; was != nil && was.Ending != "" && last.Sub(was.Until) < time.Second {
		return was.Ending // what comes later does not change why the harm stopped
	}
	if f.form != oneLink && f.form != oneCable {
		return ""
	}
	// The losses just before a host stops are never reported, so what crossed the link then shows nothing.
	l, after := f.links[0], max(last.Add(reportLag), f.vigil.since)
	carried := func() bool {
		return t.Meter.Watch(route.LinkSite(l), interval.Of(after, after.Add(publish.CloseAfter/2))).Trains > 0
	}
	crossed := func(l topology.LinkID) bool { return t.Meter.LastCrossed(l) > after }
	switch {
	case t.Meter.LegUnusedSince(l, after):
		return api.Drained
	case t.Fabric.HostLink(l):
		if carried() && !t.hasDetour(route.LinkSite(l)) {
			return api.UnderTraffic
		}
	case slices.ContainsFunc(f.links, crossed):
		if carried() {
			return api.UnderTraffic
		}
	case t.Meter.Avoided(l):
		return api.Drained
	}
	return ""
}

// drainedSince reports whether a closed finding that lacks an ending can now have one. Surveys may take longer to show a drain than it takes to close.
func (t *Tracker) drainedSince(f *finding) bool {
	return f.Published == api.Closed && f.shown.Ending == "" && (f.form == oneLink || f.form == oneCable) && (t.Fabric.Weight(f.links[0]) == 0 || t.Meter.LegUnused(f.links[0])) &&
		t.ending(f) == api.Drained
}
