package locate

import (
	"math/bits"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey"
)

const (
	// A warning lapses if no report has followed it in this time.
	warningLasts = 4 * time.Second
	maxHeard     = 32
)

// Report takes in a saved report. Reports must come in Seq order, and must not be changed afterwards.
func (l *Locator) Report(r *api.SavedReport) {
	if l.Busy() {
		l.slow.queued += seam.Size(r.Hits...)
	}
	l.inTurn(func() { l.report(r) })
}

func (l *Locator) report(r *api.SavedReport) {
	l.advance(r.Saved)
	if l.first == 0 {
		l.first = r.Seq
		l.findings.Reread(r.Seq)
	}
	l.publisher.Seq, l.publisher.Saved = r.Seq, r.Saved
	l.retireUnlisted(r.Agent)
	if l.hosts.Report(r); l.fabric == nil && !r.Guessed {
		l.vouched.take(r.Tallies)
	}
	if host, ok := l.host(r.Agent); ok && !r.Guessed { // all of this is compared with other hosts' times
		l.meter.Tallies(host, r.Tallies, r.Saved)
		for i := range r.Surveys {
			l.survey(&r.Surveys[i])
		}
		l.unanswered.report(r)
		l.testsLost(r)
		l.tracedTowards(r)
	} else if l.fabric == nil && !r.Guessed {
		l.unanswered.listening.take(r.Tallies, r.Saved)
		l.unanswered.report(r)
	}
	for _, reported := range r.Hits {
		for _, hit := range l.stuck.byCause(reported) {
			h := &pool.Hit{Hit: hit, Agent: r.Agent, Seq: r.Seq, Arrived: r.Saved}
			if l.receive(h, l.lay); len(r.Tallies) == 0 && h.Mapped() && h.Arrived.Sub(h.At) > 2*warningLasts { // it has waited in a spool
				l.untallied.Hit(l.meter, h.Route, h.During())
			}
		}
	}
	for _, recall := range r.Recalls {
		l.recall(recall)
	}
}

// Heartbeat takes in a heartbeat of the named agent.
func (l *Locator) Heartbeat(agent string, hb *api.Heartbeat, now api.Instant) {
	l.hear(&seam.Heard{Agent: agent, Heartbeat: hb, At: now})
}

// hear takes in at once what tests need, and the rest in its turn.
func (l *Locator) hear(h *seam.Heard) {
	l.inTurn(func() { l.asOf(h, func() { l.account(h.Agent, h.Heartbeat, h.At) }) })
	host, ok := l.host(h.Agent)
	if !ok {
		return
	}
	l.offer(host, h.Heartbeat, h.At)
	if l.shedsWarnings() {
		return
	}
	for _, w := range h.Heartbeat.Warnings[:min(len(h.Heartbeat.Warnings), api.MaxWarnings)] {
		if w.Kind == api.Loss && h.At.Sub(w.At) < warningLasts {
			l.warn(h, &pool.Hit{Hit: w, Agent: h.Agent, Arrived: h.At})
		}
	}
}

// warn takes in a warning. During a weighing it gets its route at once, and teaches the fabric and the meter afterwards.
func (l *Locator) warn(in *seam.Heard, h *pool.Hit) {
	if !l.Busy() {
		l.asOf(in, func() { l.receive(h, l.lay) })
		return
	}
	l.receive(h, func(h *pool.Hit) {
		if t, ok := l.fabric.Trace(h.Tuple, h.Path); ok && !l.superseded(t, h.At) {
			h.Route, h.Earlier, h.Conflict = t.Route, t.Untraced(), t.Conflict != nil || t.Stranger.IsValid()
		}
		l.inTurn(func() {
			if !h.Removed() {
				l.asOf(in, func() { l.lay(h) })
				l.pools[0].Update(h)
				l.findings.Changed(h)
			}
		})
	})
}

// account takes in what a heartbeat says of its host and its traffic.
func (l *Locator) account(agent string, hb *api.Heartbeat, now api.Instant) {
	l.hosts.Heartbeat(agent, hb, now)
	l.retireUnlisted(agent)
	l.roll.answer(agent, now)
	host, ok := l.host(agent)
	if l.fabric == nil {
		l.unanswered.listening.take(hb.Tallies, now)
		l.vouched.take(hb.Tallies)
	} else if !ok {
		return
	}
	l.unanswered.unheard(hb.Unheard)
	if l.unanswered.channels.take(hb.Tallies); !ok {
		return
	}
	if l.meter.Heartbeat(host, hb, now); hb.Spooled == 0 && len(hb.Tallies) > 0 {
		l.untallied.Delivered(l.meter, host)
	}
	l.hosts.Reached(agent, l.meter.ToOtherRacks(host, hb), now)
	l.traces.heartbeat(l.fabric, host, hb, now)
	l.fabric.SetIdleLeg(host, hb.IdleLeg)
	for i := range hb.Surveys {
		if s := &hb.Surveys[i]; !l.shedsSurvey(s) {
			l.survey(s)
		}
	}
	for _, peer := range hb.Heard[:min(len(hb.Heard), maxHeard)] {
		if id, ok := l.fabric.End(peer); ok {
			l.meter.Sending(id, now.Add(-time.Second))
			l.hosts.Probing(l.fabric.Devices[l.fabric.Ends[id].Host].Name, now)
		}
	}
}

// survey takes in the trace of a five-tuple that was not known to be harmed.
func (l *Locator) survey(s *api.Survey) {
	t, ok := l.trace(s.Tuple, &s.Path, !s.Path.Pieced)
	// A retrace's controls all go between hosts that have had losses, whose routes may differ from the rest.
	drawn := s.Lost == nil
	if drawn {
		l.lessons.surveys = keepLatest(l.lessons.surveys, *s, keptSurveys)
	}
	if !ok || t.Conflict != nil {
		return
	}
	if s.Before != nil {
		if earlier, _ := l.fabric.Trace(s.Tuple, s.Before); earlier.Traced() && t.Traced() {
			at, forks := l.fabric.Fork(earlier.Route, t.Route)
			between := interval.Of(s.Before.At, min(s.Path.At, l.now))
			if l.traces.retraced(at, forks, between); forks && !l.traces.unstable {
				l.meter.Moved(earlier.Route, t.Route, between)
			}
		}
	}
	if l.fabric.Sampled(&s.Path); drawn {
		l.meter.Survey(t, l.now)
		l.meter.Passed(t.Route, min(s.Path.At, l.now))
	}
	l.surveys.Add(&survey.Path{Tuple: s.Tuple, Trace: s.Path, Route: t.Route, Chosen: !drawn})
	l.retraced(s, t.Route)
}

// trace lays a trace over the topology, and learns what it shows. A calm one cannot have straddled a route change.
func (l *Locator) trace(tuple api.Tuple, path *api.Path, calm bool) (route.Trace, bool) {
	t, ok := l.fabric.Trace(tuple, path)
	if ok && path != nil {
		if l.superseded(t, path.At) {
			return t, false
		}
		if calm && l.fabric.LearnDetour(t) {
			l.lessons.detours = keepLatest(l.lessons.detours, api.Survey{Tuple: tuple, Path: *path}, keptDetours)
			l.meter.Rerouted()
			t, _ = l.fabric.Trace(tuple, path)
		}
		l.traces.note(l.fabric, t, tuple, path, calm, l.now)
		if t.Conflict == nil {
			l.fabric.Learn(t, path)
			l.meter.Cross(t, min(path.At, l.now), path.Pieced)
		}
	}
	return t, ok
}

// receive takes in a hit, and has lay give it its routes if it is new.
func (l *Locator) receive(h *pool.Hit, lay func(*pool.Hit)) {
	i := slices.IndexFunc(l.pools, func(w *weighing) bool { return w.Kind == h.Kind })
	if i < 0 || h.Harmed < 0 || h.Kind == api.Corruption && len(h.Flips) == 0 || h.Kind != api.Corruption && h.Harmed == 0 { // the second half of a hit may have only flips
		return
	}
	// Nothing is harmed after it is reported. Believing so would hold a finding open.
	const year = 365 * 24 * time.Hour
	latest := h.Arrived.Add(time.Second)
	h.At, h.Until, h.Sent = min(max(h.At, h.Arrived.Add(-year), 1), latest), min(h.Until, latest), max(h.Sent, h.Harmed)
	if h.Kind == api.Loss && l.unanswered.covers(h) {
		return
	}
	warning := l.recent.find(h)
	if warning != nil && h.Pending() {
		return
	}
	if warning != nil && warning.Pending() {
		if h.Trains <= 1 {
			l.confirm(warning, h)
			return
		}
		l.drop(warning) // it was about the first of those trains only
	}
	if l.followsInVain(h) {
		return
	}
	if l.settledLoss(h) {
		l.racks.add(h)
		return
	}
	if lay(h); h.Pending() && !h.Mapped() { // its report will be lodged
		return
	}
	if !l.pools[i].Wants(h) {
		return
	}
	l.pools[i].Add(h)
	if l.lessons.harmed = true; h.Kind == api.Loss {
		l.flood.losses++
	}
	l.recent.add(h)
	l.count(h)
	if !l.findings.Arrived(h) {
		l.pools[i].Remove(h)
	}
	l.racks.add(h)
}

// confirm puts a reported hit in the place of its warning.
func (l *Locator) confirm(warning, h *pool.Hit) {
	retraced := h.Path != nil && (warning.Path == nil || !slices.Equal(warning.Path.Hops, h.Path.Hops))
	warning.Seq, warning.Arrived, warning.Harmed, warning.Queue, warning.Wall = h.Seq, h.Arrived, h.Harmed, h.Queue, h.Wall
	if warning.Unconfirmed = h.Unconfirmed; retraced {
		warning.Path = h.Path
		l.lay(warning)
	}
	l.pools[0].Update(warning)
	l.findings.Changed(warning)
	l.racks.add(warning)
}

// lay gives a hit its routes.
func (l *Locator) lay(h *pool.Hit) {
	if l.fabric == nil {
		return
	}
	var t route.Trace
	var ok bool
	if h.Retest && h.Before == nil { // a follow-up repeats its first hit's trace, which has been taken in already
		t, ok = l.fabric.Trace(h.Tuple, h.Path)
	} else {
		t, ok = l.trace(h.Tuple, h.Path, !h.Whole())
	}
	if !ok || l.onlyListsHosts() || l.superseded(t, h.At) || h.Whole() && l.recabled(t.Untraced(), h.At) { // routes may have moved before that trace
		return
	}
	h.Route, h.Earlier, h.Conflict = t.Route, t.Untraced(), t.Conflict != nil && !h.Whole() || t.Stranger.IsValid()
	if h.Path != nil && t.Hidden == 0 && !t.Stretched {
		h.Reached, h.Dark = uint8(t.Reached), uint8(bits.OnesCount16(h.Path.Asked>>t.Reached))
	}
	if h.Before != nil {
		l.remember(h)
	}
	l.meter.Sending(t.Src, h.At)
	l.meter.Alive(t.Dst, h.At)
}

// remember adds what an earlier trace shows to a hit's routes.
func (l *Locator) remember(h *pool.Hit) {
	earlier, _ := l.fabric.Trace(h.Tuple, h.Before)
	if earlier.Conflict != nil || l.superseded(earlier, h.Before.At) {
		return
	}
	at, forks := l.fabric.Fork(earlier.Route, h.Route)
	if forks && !h.Whole() { // a dead link's routes move after the hit
		l.traces.noteMove(at, interval.Of(h.Before.At, h.At))
	}
	h.Earlier, h.Retraced = earlier.Route, forks || len(h.Route.Way.Links) <= len(earlier.Way.Links)
}

// outdated reports whether routes are known to have moved between a hit's earlier trace and the hit.
func (l *Locator) outdated(h *pool.Hit) bool {
	between := interval.Of(h.Before.At, h.At)
	return l.meter.Returned(h.Earlier, between) || slices.ContainsFunc(h.Earlier.Way.Links, func(c route.Crossing) bool {
		return c.P >= route.Certain && slices.ContainsFunc(l.traces.moves[l.fabric.Links[c.Link].From], func(move interval.Interval) bool {
			// A move that was seen only after a train was lost whole may be what ended the loss.
			return move.Until > between.From && move.From < between.Until && (!h.Whole() || move.Until <= between.Until)
		})
	})
}

func (l *Locator) drop(h *pool.Hit) {
	l.pools[0].Remove(h)
	l.recent.forget(h)
	l.findings.Changed(h)
}

// lapse drops the warnings whose probes must have come after all, and the hits that are echoes.
func (l *Locator) lapse() {
	for _, h := range l.findings.Echoes() {
		l.drop(h)
	}
	for w := &l.recent.warnings; len(*w) > 0 && l.now.Sub((*w)[0].Arrived) > warningLasts || len(*w) > 0 && !(*w)[0].Pending(); *w = (*w)[1:] {
		if (*w)[0].Pending() {
			l.drop((*w)[0])
		}
	}
}
