package locate

import (
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// A verdict is what a set of hits proves.
type verdict struct {
	excess
	leader   site
	suspects []site // the leader, and what it cannot be told from
	tied     []site // those of them that explain the hits just as well
	clear    bool   // the leader is so far ahead that more evidence is not worth waiting for
	// lasting: the evidence stands without its worst instant, so neither one congestion burst nor one route change made it.
	lasting bool
	robust  bool     // so do its suspects
	all     []*hit   // the leader's hits, also outside its excess
	others  []run    // the trial's other faults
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
	hits, stride := thin(hits, maxTrialHits)
	t := l.newTrial(p, hits, w, stride)
	c := t.contest(focus)
	if c == nil || len(c.clues) < 2 {
		return nil
	}
	l.doubtLoads(c, t.blind.behind || p.merges(w))
	v := &verdict{excess: p.assess(c.leader, c.clues, stride), leader: c.leader, suspects: c.suspects(finalMargin)}
	v.clear, v.tied = l.fabric.onePlace(c.suspects(clearMargin)), c.suspects(tieMargin)
	v.all, v.others = hitsOf(c.clues), c.others
	if _, ok := l.fabric.hostAt(v.leader); ok {
		v.surplus -= hostCaution
	}
	return v
}

// judge weighs hits, and then again without the bursts and the worst instant of the fault that it finds.
func (l *Locator) judge(p *pool, hits []*hit, focus func(*hit) bool) *verdict {
	v := l.weigh(p, hits, focus)
	if v == nil {
		return nil
	}
	shadowed := l.shadows(p.channel, v)
	if p.channel == flipped && !slices.ContainsFunc(v.hits(), shadowed) {
		v.lasting, v.robust = len(v.clues) >= l.flipsNeeded(v), true // congestion flips no bits
		return v
	}
	v.bursts = burstsIn(v.all)
	steady := func(h *hit) bool {
		return !slices.ContainsFunc(v.bursts, func(w window) bool { return w.widen(grain / 2).holds(h.At) }) && !l.excused(v.leader, h)
	}
	own := filter(v.all, steady)
	if len(own) < 4 || extent(own).length() < minLength {
		return v
	}
	telling := func(h *hit) bool { return h.likely.weight(v.leader) >= certain }
	doubtful := doubts(filter(hits, func(h *hit) bool { return steady(h) && (h.likely.weight(v.leader) > 0 || !h.exact) }), filter(own, telling))
	rest, stride := thin(filter(hits, func(h *hit) bool { return steady(h) && !doubtful(h) }), maxTrialHits)
	if len(rest) < 3 {
		return v
	}
	inFocus := setOf(own)
	again := l.newTrial(p, rest, extent(hits), stride).contest(func(h *hit) bool { return inFocus[h] })
	if again == nil || !slices.Contains(again.suspects(restMargin), v.leader) {
		return v
	}
	x := p.assess(again.leader, again.clues, stride)
	v.suspects = union(v.suspects, again.suspects(restMargin))
	v.clear = v.clear && l.fabric.onePlace(again.suspects(finalMargin))
	if alone := again.suspects(finalMargin); l.fabric.onePlace(alone) && len(rest) > maxTrialHits/4 {
		v.suspects = alone // only the doubtful hits spoke for the others
	}
	v.robust = true
	v.lasting = x.surplus > -instantOdds && v.length() >= minLength && l.witnessed(v.leader, own) && spread(p.channel, x.hits(), shadowed, telling)
	return v
}

// thin keeps an even sample of at most limit hits.
func thin(hits []*hit, limit int) (sample []*hit, stride float64) {
	if len(hits) <= limit {
		return hits, 1
	}
	stride = float64(len(hits)) / float64(limit)
	for i := range limit {
		sample = append(sample, hits[int(float64(i)*stride)])
	}
	return sample, stride
}

func (x *excess) hits() []*hit { return hitsOf(x.clues) }

func hitsOf(clues []clue) []*hit {
	hits := make([]*hit, len(clues))
	for i, c := range clues {
		hits[i] = c.hit
	}
	return hits
}

func setOf(hits []*hit) map[*hit]bool {
	set := make(map[*hit]bool, len(hits))
	for _, h := range hits {
		set[h] = true
	}
	return set
}

func subset(a, b []site) bool {
	return !slices.ContainsFunc(a, func(s site) bool { return !slices.Contains(b, s) })
}

func union(a, b []site) []site {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// shadows returns a test for hits that a heavier fault nearby could have caused, had routes moved before they were traced.
func (l *Locator) shadows(c channel, v *verdict) func(*hit) bool {
	var heavy []*episode
	if c != hole {
		heavy = filter(l.episodes.all, func(e *episode) bool {
			sp := e.spanNear(c, v.window, time.Second)
			return sp != nil && e.convicted && !slices.Contains(e.sites, v.leader) && (c == flipped || sp.rate() > v.rate/4 && sp.perSecond() > heavyPace/3)
		})
	}
	return func(h *hit) bool {
		if len(heavy) == 0 {
			return false
		}
		possible := l.fabric.routeOf(h.Tuple, nil)
		return slices.ContainsFunc(heavy, func(e *episode) bool {
			w := e.weight(possible)
			return w > 0 && w < certain
		})
	}
}

// spread reports whether hits fall on enough separate moments. Shadowed hits count only when
// they surely crossed the leader, and their moments come faster than routes can flap.
func spread(c channel, hits []*hit, shadowed, telling func(*hit) bool) bool {
	need, dense := 3, 5
	if c == delayed {
		need, dense = math.MaxInt, 8
	}
	times := moments(filter(hits, telling))
	for i := dense - 1; i < len(times); i++ {
		if times[i].Sub(times[i-dense+1]) <= 2*time.Second {
			return true
		}
	}
	return len(moments(filter(hits, func(h *hit) bool { return !shadowed(h) }))) >= need
}

// witnessed reports whether hits come from enough pairs of hosts that no one pair's trouble explains them.
func (l *Locator) witnessed(s site, hits []*hit) bool {
	pairs := map[[2]int32]bool{}
	for _, h := range hits {
		pairs[[2]int32{int32(h.src), int32(h.dst)}] = true
	}
	need := 2
	if _, ok := l.fabric.hostAt(s); ok {
		need = 3
	}
	return len(pairs) >= min(need, l.hostCount-1)
}

// excused reports whether trouble that a host has owned up to could look like h at s.
func (l *Locator) excused(s site, h *hit) bool {
	if h.channel == flipped || l.fabric.level(s) > 0 {
		return false
	}
	host, one := l.fabric.hostAt(s)
	return (!one || host == h.src) && l.hosts.troubled(l.fabric.Devices[h.src].Name, h.window(), api.Overload) ||
		(!one || host == h.dst) && l.hosts.troubled(l.fabric.Devices[h.dst].Name, h.window(), api.SendDrops)
}

// doubtLoads keeps a rival in the running if it carries only part of the leader's traffic, and yet nearly all
// the leader's hits crossed it. The leader is then ahead only because the rival's other traffic shows no harm.
// Against a host's link that proves nothing if the reports are patchy: it takes hits that were traced past the rival.
func (l *Locator) doubtLoads(c *contest, patchy bool) {
	_, hostLink := l.fabric.hostAt(c.leader)
	sample, _ := thin(hitsOf(c.clues), 100)
	traced, possible := make([]route, len(sample)), make([]route, len(sample))
	for i, h := range sample {
		traced[i], possible[i] = l.fabric.routeOf(h.Tuple, h.Path), l.fabric.routeOf(h.Tuple, nil)
	}
	rivals := slices.Collect(maps.Keys(c.rivals))
	for _, other := range c.others {
		rivals = append(rivals, other.sites...)
	}
	for _, rival := range rivals {
		surprise, narrower, avoided := 0.0, false, 0
		for i := range sample {
			weight, share := traced[i].weight(rival), possible[i].weight(rival)
			switch ratio := possible[i].weight(c.leader) / share; {
			case weight == 0:
				avoided++
			case ratio > 1 && weight >= certain:
				surprise += math.Log(ratio)
				fallthrough
			case ratio > 1:
				narrower = true
			}
		}
		if 5*avoided <= len(sample) && surprise-3*float64(avoided) > finalMargin || patchy && hostLink && narrower && avoided == 0 {
			c.contend(rival, 0)
		}
	}
}
