package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// convict gives v an episode: the one that it continues, or a new one.
func (l *Locator) convict(p *pool, v *verdict) {
	if p.channel == hole && len(v.suspects) == 1 {
		if sites := l.cableOrToR(v.leader, v.window); sites != nil {
			v.suspects, v.tied = sites, sites
		} else if !l.borneOut(v.leader, v.all) {
			v.suspects = union(v.suspects, l.possible(v.all))
		}
	}
	e := l.continuedBy(p.channel, v)
	if e == nil && p.channel == flipped {
		e = pathFindingOf(v)
	}
	if e == nil {
		e = l.episodes.open(p.channel.kind(), l.now)
	}
	if !e.convicted {
		l.episodes.place(e, v.suspects)
		e.convicted, e.since = true, l.now
	}
	l.adopt(p, e, v, v.clues)
	l.narrow(e, v)
}

// adopt adds the time of clues to e, with every pooled hit of that time that e explains.
func (l *Locator) adopt(p *pool, e *episode, v *verdict, clues []clue) {
	hits := hitsOf(clues)
	if e.convicted && len(clues) == len(v.clues) {
		hits = l.fromStart(p, run{[]site{v.leader}, hits, v.fitted}, v.others)
	}
	w := extent(hits)
	sp := e.addSpan(span{window: w, channel: p.channel, load: l.meanLoad(e.claiming, w.until), usual: p.usual(l.fabric.level(v.leader), hits)})
	sp.least = v.rate
	for _, h := range slices.Backward(hits) { // the latest first, so that a former owner's end moves back with them
		l.take(p, e, sp, h)
	}
	for swept := (window{}); swept != sp.window; { // merged hits can carry the span further
		swept = sp.window
		l.sweep(p, e, sp)
	}
	sp.least = 0
	e.channel, e.unjudged = p.channel, true
}

// sweep takes the pooled hits that sp explains.
func (l *Locator) sweep(p *pool, e *episode, sp *span) {
	reach := sp.widen(spanSlack)
	if p.channel == flipped {
		reach = sp.widen(e.gap())
	}
	hits := p.queue
	if sp.rate()*fair < sp.usual { // it can claim only hits that are listed under its sites
		hits = nil
		for _, s := range e.sites {
			for _, listed := range p.entries(s, reach) {
				hits = append(hits, listed.hit)
			}
		}
	}
	for _, h := range hits {
		if h.pooled && h.window().meets(reach) && (!h.exact || h.channel == hole || e.weight(h.likely) > 0) &&
			e.claim(sp, h, e.weight(l.evidence(h))) > 0 {
			l.take(p, e, sp, h)
		}
	}
}

// take moves h from the pool into e.
func (l *Locator) take(p *pool, e *episode, sp *span, h *hit) {
	p.remove(h)
	sp.trains += float64(max(h.Trains, 1))
	if h.merged() && e.convicted {
		sp.until = max(sp.until, h.Until)
	}
	if h.channel == flipped {
		sp.window = sp.join(h.window())
	}
	if h.owner != e {
		h.disown()
		e.add(h, l.now)
	}
}

func (l *Locator) meanLoad(sites []site, at api.Instant) (load float64) {
	for _, s := range sites {
		load += l.fabric.load(s, at) / float64(len(sites))
	}
	return load
}

// reconsider tries an episode's own hits again, if it is not yet a finding about one site and has something new.
func (l *Locator) reconsider(e *episode) {
	waiting := l.now.Sub(e.grew) < leadLife // for surveys, and for hosts that have yet to report
	if !e.convicted || e.named || e.final || len(e.sites) == 0 || !e.unjudged && !waiting ||
		l.now.Sub(e.judged) < min(max(l.now.Sub(e.since)/8, l.now.Sub(e.grew)/4, 2*retry), 10*time.Second) {
		return
	}
	hits, _ := l.fabric.sample(e.hitsIn(e.channel, e.window().widen(spanSlack)))
	if e.judged = l.now; e.channel == hole && l.surfacing(hits) {
		return
	}
	e.unjudged = false
	var v *verdict
	// A former leader knew better which hosts were away, so only new hits are grounds for another trial.
	fresh := e.before == nil || slices.ContainsFunc(hits, func(h *hit) bool { return h.warning || h.seq > e.before.Through })
	if len(hits) > 1 && len(e.sites) > 1 && fresh {
		v = l.judge(l.pools[e.channel], hits, func(*hit) bool { return true })
	}
	l.narrow(e, v)
}

// narrow cuts e's suspects down to those that v, which may be nil, and other traces leave. It names the last one.
func (l *Locator) narrow(e *episode, v *verdict) {
	if e.named || e.final {
		return
	}
	left := e.sites
	if v != nil && v.robust && subset(v.suspects, left) {
		left = v.suspects
	}
	if len(left) > 1 {
		left = l.eliminate(e, left)
	}
	if longest := e.longestHole(); longest != nil && len(left) == 1 && len(e.sites) > 1 {
		if sites := l.cableOrToR(left[0], longest.window); sites != nil {
			left, e.reason = sites, aloneInRack
		} else if len(e.silent) > 0 && e.trains == 0 && !l.sightedAny(e.sites, longest.widen(-2*grain)) {
			return // traces that came after the silence say nothing about it
		}
	}
	if s, dead := l.deadSwitch(e, left); dead && l.absorbed(e, s) {
		return
	} else if dead {
		left = []site{s}
	} else if len(left) == 1 && len(e.sites) > 1 && !l.borneOut(left[0], e.hitsIn(e.channel, e.window())) {
		left = e.sites
	}
	if !slices.Equal(left, e.sites) {
		l.episodes.place(e, left)
		for _, h := range filter(e.hits, func(h *hit) bool { return h.mapped && e.weight(l.evidence(h)) == 0 }) {
			h.disown()
			l.admit(h, l.evidence(h))
		}
		l.backdate(e)
	}
	l.name(e)
}

// name makes e a finding about its site if it has only one, unless even clear evidence cannot prove that.
func (l *Locator) name(e *episode) {
	e.clouded = slices.ContainsFunc(e.sites, func(s site) bool { return l.stale.clouds(l.fabric, s, e.hits) })
	if host, ok := l.delayedAtHost(e); ok {
		if len(e.sites) == 1 {
			l.hosts.suffer(l.hosts.host(l.fabric.Devices[host].Name), api.Unlocated, e.window(), "", 0)
		}
	} else if !e.clouded && len(e.sites) == 1 {
		e.named, e.urgent = true, true
	}
}

// delayedAtHost reports whether e is delay that a host's link could explain. A queue
// inside that host would look the same, so the host gets a label and no link a finding.
func (l *Locator) delayedAtHost(e *episode) (topology.DeviceID, bool) {
	for _, s := range e.sites {
		if host, ok := l.fabric.hostAt(s); ok && e.kind == api.Delay {
			return host, true
		}
	}
	return 0, false
}
