package locate

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// A missing probe is reported only after 2 s, since it may be late. But its receiver warns of it at once.
// So by the time that a short fault's first hits are reported, all its others are known too, and can place it.
//
// A warning is a hit like any other until its report confirms it, or it lapses. It never proves loss by itself.

const (
	// warningLag is how soon after the harm a warning has arrived.
	warningLag = 700 * time.Millisecond
	// lapse is how long after the harm a warning waits for its report.
	lapse = reportLag + reportGap
	// leastConfirmed is on how many separate moments a verdict's hits must have been reported.
	leastConfirmed = 2
)

// warnings holds those that await their reports, and keeps their track record.
type warnings struct {
	byTuple map[api.Tuple]*hit
	queue   []*hit // in order of arrival
	// kept were followed by their report. missed counts those that were not, and reports that came unannounced.
	kept, missed fading
	lapsed       map[site]*fading
	heeded       bool
}

// fading is a count that forgets.
type fading struct {
	n  float64
	at api.Instant
}

func (f *fading) value(now api.Instant) float64 {
	const memory = 4 * time.Second
	return f.n * math.Exp(-float64(now.Sub(f.at))/float64(memory))
}

func (f *fading) add(now api.Instant) { f.n, f.at = f.value(now)+1, now }

// warn takes in a warning that arrived at the given time.
func (l *Locator) warn(agent string, reported *api.Hit, arrived api.Instant) {
	h := &hit{Hit: *reported, receiver: agent, arrived: arrived, warning: true}
	h.Until = 0
	age := arrived.Sub(h.At)
	if c, ok := channelOf(reported); !ok || c != partial || h.merged() || age < -time.Second || age > reportLag ||
		l.warnings.byTuple[h.Tuple] != nil || h.sameAs(l.recent.hits[h.Tuple]) || len(l.warnings.queue) == poolSize {
		return
	}
	l.warnings.byTuple[h.Tuple], l.warnings.queue = h, append(l.warnings.queue, h)
	if r := l.resolve(h); l.warnings.heeded {
		l.admit(h, r)
	}
}

// sameAs reports whether other, which may be nil, is about h's train.
func (h *hit) sameAs(other *hit) bool {
	return other != nil && !other.merged() && !h.merged() && h.window().widen(grain).holds(other.At)
}

// confirm turns the warning of a reported hit into that hit. It returns false if there was none.
func (l *Locator) confirm(reported *hit) bool {
	h := l.warnings.byTuple[reported.Tuple]
	if reported.channel != partial || !reported.sameAs(h) {
		if reported.channel == partial && l.took != 0 && reported.At > l.took.Add(warningLag) && reported.arrived.Sub(reported.At) < overdue {
			l.warnings.missed.add(l.now)
		}
		return false
	}
	delete(l.warnings.byTuple, h.Tuple)
	l.warnings.kept.add(l.now)
	if h.owner != nil {
		h.owner.count(h, -1)
	}
	// It keeps the time and the path by which it has been filed.
	reported.At, reported.Wall, reported.Path = h.At, reported.Wall.Add(h.At.Sub(reported.At)), h.Path
	h.Hit, h.seq, h.warning = reported.Hit, reported.seq, false
	l.recent.add(h)
	l.racks.add(l.fabric, h)
	l.cuts.note(l.fabric, h)
	switch e := h.owner; {
	case e != nil:
		e.count(h, 1)
		e.changed = true
	case !h.pooled:
		l.admit(h, l.evidence(h))
	case l.attribute(h, l.evidence(h)):
		l.pools[partial].remove(h)
	default:
		l.pools[partial].hasten(h)
	}
	return true
}

// reviewWarnings drops the warnings that no report has followed. While many do not match the reports, all are ignored:
// a trial needs every receiver's warnings or nobody's, and late probes would only be in its way.
func (l *Locator) reviewWarnings() {
	ws := &l.warnings
	for ; len(ws.queue) > 0 && (!ws.queue[0].warning || l.now.Sub(ws.queue[0].At) > lapse); ws.queue = ws.queue[1:] {
		if h := ws.queue[0]; h.warning {
			l.drop(h)
		}
		ws.queue[0] = nil
	}
	const few = 3
	heeded := ws.missed.value(l.now) < max(few, ws.kept.value(l.now)/4)
	if ws.heeded && !heeded {
		for _, h := range ws.queue {
			if h.warning {
				l.pools[partial].remove(h)
			}
		}
	}
	ws.heeded = heeded
}

func (l *Locator) drop(h *hit) {
	ws := &l.warnings
	delete(ws.byTuple, h.Tuple)
	ws.missed.add(l.now)
	for _, c := range h.likely {
		if ws.lapsed[c.site] == nil {
			ws.lapsed[c.site] = new(fading)
		}
		ws.lapsed[c.site].add(l.now)
	}
	l.pools[partial].remove(h)
	receiver := l.hosts.host(h.receiver)
	if h.owner != nil && (receiver.away != nil || l.hosts.troubled(h.receiver, window{h.At, l.now}, api.SendDrops)) {
		h.owner.release(h) // it could not be reported, so the fault keeps its start
	}
	h.disown()
}

// lag is how long after the harm the hits of a channel are known.
func (l *Locator) lag(c channel) time.Duration {
	if c == flipped || c == partial && l.warnings.heeded {
		return warningLag
	}
	return reportLag
}

// provesLoss reports whether v's warnings may be taken for loss. Its reported hits must be far likelier its own than
// a coincidence or one congestion burst, and each warning there that should have been confirmed by now counts against it.
func (l *Locator) provesLoss(v *verdict) bool {
	const needed, doubt = 9, 2.3 // logs of odds
	reported := confirmed(v.clues)
	if len(reported) == len(v.clues) {
		return true
	}
	steady := filter(reported, func(k clue) bool { return !slices.ContainsFunc(v.bursts, func(w window) bool { return w.holds(k.At) }) })
	times := moments(hitsOf(steady))
	// Dense hits fill a burst with several moments, but they also bring more of them at no cost in time.
	if len(times) < leastConfirmed+min(len(v.clues)/48, 3) || 16*len(reported) < len(v.clues) {
		return false
	}
	odds := 0.0
	for _, k := range v.clues {
		switch {
		case !k.warning && slices.Contains(times, k.At):
			odds += k.odds
		case k.warning && (l.now.Sub(k.At) > reportLag || k.At < reported[len(reported)-1].At.Add(-grain)):
			odds -= doubt
		}
	}
	if lapsed := l.warnings.lapsed[v.leader]; lapsed != nil {
		odds -= doubt * lapsed.value(l.now)
	}
	return odds >= needed
}

// vouched reports whether enough of x has been reported for a trial to be worth its time.
func (x *excess) vouched() bool {
	reported := confirmed(x.clues)
	return len(reported) == len(x.clues) || len(moments(hitsOf(reported))) >= leastConfirmed
}

func confirmed(clues []clue) []clue { return filter(clues, func(k clue) bool { return !k.warning }) }
