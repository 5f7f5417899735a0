package locate

import (
	"time"

	"dropsight/internal/api"
)

// convict gives v an episode: the one that it continues, or a new one.
func (l *Locator) convict(p *pool, v *verdict) {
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
	w := window{clues[0].At, clues[len(clues)-1].At}
	if e.convicted && len(clues) == len(v.clues) {
		w.from = l.firstLoss(p, v)
	}
	sp := e.addSpan(span{window: w, channel: p.channel, load: l.meanLoad(e.sites, w.until), usual: p.standing[l.fabric.level(v.leader)]})
	sp.least = v.rate
	for _, c := range clues {
		l.take(p, e, sp, c.hit)
	}
	reach := w
	if e.convicted {
		reach = w.widen(spanSlack)
	}
	for _, h := range p.queue {
		if h.pooled && h.window().meets(reach) && (!h.exact || h.channel == hole || e.weight(h.likely) > 0) {
			if e.claim(sp, h, e.weight(l.evidence(h))) > 0 {
				l.take(p, e, sp, h)
			}
		}
	}
	sp.least = 0
	e.channel, e.unjudged = p.channel, true
}

// take moves h from the pool into e.
func (l *Locator) take(p *pool, e *episode, sp *span, h *hit) {
	p.remove(h)
	sp.trains += float64(max(h.Trains, 1))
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
	waiting := l.now.Sub(e.grew) < 3*time.Second // for surveys
	if !e.convicted || e.named || len(e.sites) == 0 || !e.unjudged && !waiting ||
		l.now.Sub(e.judged) < min(max(l.now.Sub(e.since)/8, 2*retry), 10*time.Second) {
		return
	}
	e.judged, e.unjudged = l.now, false
	var v *verdict
	hits := filter(e.latest(), func(h *hit) bool { return h.channel == e.channel && !h.merged() && h.mapped })
	if len(hits) > 1 {
		v = l.judge(l.pools[e.channel], hits, func(*hit) bool { return true })
	}
	l.narrow(e, v)
}

// narrow cuts e's suspects down to those that v, which may be nil, and other traces leave. It names the last one.
func (l *Locator) narrow(e *episode, v *verdict) {
	if e.named {
		return
	}
	left := e.sites
	if v != nil && v.robust && subset(v.suspects, left) {
		left = v.suspects
	}
	if len(left) > 1 {
		left = l.eliminate(e, left)
	}
	if len(left) < len(e.sites) {
		l.episodes.place(e, left)
		for _, h := range filter(e.hits, func(h *hit) bool { return h.mapped && e.weight(l.evidence(h)) == 0 }) {
			h.disown()
			l.admit(h, l.evidence(h))
		}
	}
	l.name(e)
}

// name makes e a finding about its site if it has only one, unless even clear evidence cannot prove that.
func (l *Locator) name(e *episode) {
	if len(e.sites) != 1 {
		return
	}
	_, hostLink := l.fabric.hostAt(e.sites[0])
	switch {
	case hostLink && e.kind == api.Delay:
		e.reason = "A queue inside the host would look the same."
	case l.stale.clouds(l.fabric, e.sites[0], e.hits):
		e.reason = "The topology file is out of date here."
	default:
		e.named, e.urgent = true, true
	}
}
