package locate

import (
	"slices"
	"time"
)

// A verdict is what a set of hits proves.
type verdict struct {
	excess
	leader   site
	suspects []site // the leader, and what it cannot be told from
	tied     []site // those of them that explain the hits just as well
	doubted  []site // those of them that only the loads rule out, where the loads cannot be trusted
	clear    bool   // the leader is so far ahead that more evidence is not worth waiting for
	// lasting: the evidence stands without its worst instant, so neither one congestion burst nor one route change made it.
	lasting bool
	banned  []site   // as in its contest
	robust  bool     // so do its suspects
	all     []*hit   // the leader's hits, also outside its excess
	others  []run    // the trial's other faults
	fitted  float64  // the leader's rate, with the hits that it shares with them
	bursts  []window // among its clues
}

const (
	maxTrialHits = 400
	minLength    = 300 * time.Millisecond
	// The evidence that is left without the worst instant may fall this far short of the thresholds,
	// since such an instant is itself rare.
	instantOdds = 7
	restMargin  = 2.5
	// hostCaution raises the thresholds for a host's link, the only one that host trouble can resemble.
	hostCaution = 2
)

// weigh tries hits, which are in time order, for the fault behind those in focus. It is nil if there is none.
func (l *Locator) weigh(p *pool, hits []*hit, focus func(*hit) bool) *verdict {
	w := extent(hits)
	hits, stride := l.fabric.sample(hits)
	t := l.newTrial(p, hits, w, stride)
	c := t.outcome(focus)
	if c == nil || len(c.clues) < 2 {
		return nil
	}
	doubted := l.doubtLoads(c, t.blind.behind || p.merges(w))
	doubted = slices.Concat(doubted, l.doubtLit(c), l.doubtListed(c, w))
	v := &verdict{excess: p.assessPart(c.leader, c.clues, stride, c.seen), leader: c.leader, suspects: c.suspects(finalMargin)}
	v.clear, v.tied = l.fabric.onePlace(c.suspects(clearMargin)), c.suspects(tieMargin)
	v.doubted, v.banned = doubted, c.banned
	v.all, v.others, v.fitted = hitsOf(c.clues), c.others, c.rate
	if _, ok := l.fabric.hostAt(v.leader); ok {
		v.surplus -= hostCaution
	}
	return v
}

// judge weighs hits, and then again without the bursts and the worst instant of the fault that it finds.
func (l *Locator) judge(p *pool, hits []*hit, focus func(*hit) bool) *verdict {
	if p.channel == partial && len(hits) > 0 && l.unripe(hits) {
		hits = filter(hits, func(h *hit) bool { return !h.warning })
	}
	if len(hits) == 0 {
		return nil
	}
	if p.channel == partial {
		hits = withoutScattered(hits, focus)
	}
	v := l.weigh(p, hits, focus)
	if v != nil && v.skewedByWarnings() {
		if hits = filter(hits, func(h *hit) bool { return !h.warning }); len(hits) == 0 {
			return nil
		}
		v = l.weigh(p, hits, focus)
	}
	if v == nil {
		return nil
	}
	shadowed := l.shadows(p.channel, v)
	if p.channel == flipped && !slices.ContainsFunc(v.hits(), shadowed) {
		v.lasting, v.robust = len(v.clues) >= l.flipsNeeded(v), true // congestion flips no bits
		return v
	}
	v.bursts = filter(burstsIn(v.all), func(w window) bool { return !l.wentOn(v.leader, w) })
	steady := func(h *hit) bool {
		return !slices.ContainsFunc(v.bursts, func(w window) bool { return w.widen(grain / 2).holds(h.At) }) && !l.excused(v.leader, h)
	}
	own := filter(v.all, steady)
	if len(own) < 4 || extent(own).length() < minLength {
		return v
	}
	telling := func(h *hit) bool { return h.likely.weight(v.leader) >= certain }
	possible := filter(hits, func(h *hit) bool { return steady(h) && (h.likely.weight(v.leader) > 0 || !h.exact) })
	doubtful := doubts(possible, filter(own, telling))
	rest, stride := l.fabric.sample(filter(hits, func(h *hit) bool { return steady(h) && !doubtful(h) }))
	if len(rest) < 3 {
		return v
	}
	inFocus := setOf(own)
	again := l.newTrial(p, rest, extent(hits), stride).ban(v.banned).contest(func(h *hit) bool { return inFocus[h] })
	if again == nil || !slices.Contains(again.suspects(restMargin), v.leader) {
		return v
	}
	for _, rival := range v.doubted {
		again.contend(rival, 0)
	}
	x := p.assessPart(again.leader, again.clues, stride, again.seen)
	v.confirm(l.fabric, again, len(rest))
	if l.wentOn(v.leader, x.window) {
		x.clues = again.clues
	}
	v.lasting = x.surplus > -instantOdds && v.length() >= minLength && !l.lesserPart(p.channel, v) && !l.fringe(p.channel, v) &&
		l.witnessed(v.leader, own) && spread(p.channel, x.hits(), shadowed, telling)
	return v
}

// lesserPart reports whether v may be the fringe of a fault that is about to be tried in the other channel of loss.
// A link that drops about half of all probes has hits in both, and the lesser part would misstate its rate and its start.
func (l *Locator) lesserPart(c channel, v *verdict) bool {
	other, ok := map[channel]channel{partial: hole, hole: partial}[c]
	if !ok {
		return false
	}
	lost := func(entries []entry) (probes int) {
		for _, e := range entries {
			if !e.hit.warning { // only one of the two channels has warnings
				probes += e.hit.Harmed
			}
		}
		return probes
	}
	own, others := l.pools[c].entries(v.leader, v.window), l.pools[other].entries(v.leader, v.window)
	return lost(others) > lost(own) && l.now.Sub(others[0].hit.arrived) < partialPatience
}

// confirm brings v's suspects into line with again, a contest among the hits that were left without the doubtful ones.
func (v *verdict) confirm(f *fabric, again *contest, hits int) {
	left := again.suspects(finalMargin)
	v.robust, v.clear = true, v.clear && f.onePlace(left)
	if f.onePlace(left) && hits > maxTrialHits/4 {
		v.suspects = left // only the doubtful hits spoke for the others
	} else {
		v.suspects = union(v.suspects, again.suspects(restMargin))
	}
}
