package locate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// A lead is a window in which a site has more hits than the background explains.
type lead struct {
	site site
	window
	score float64
	fresh api.Instant // when it last grew
	due   api.Instant // when to look into it next
}

const (
	leadScore = 6
	leadLife  = 15 * time.Second
	// A site must show this many times the background. Less than that is unevenness.
	minExcess = 1.8
)

// widen makes the window of s cover w.
func widen(windows map[site]window, s site, w window) {
	if old, ok := windows[s]; ok {
		w = w.join(old)
	}
	windows[s] = w
}

// screen turns the sites that new hits have made stand out into leads.
// It returns the leads that are due, in the order in which to try them.
func (p *pool) screen(now api.Instant) []*lead {
	if now.Sub(p.delivered) > leadLife {
		clear(p.backlog)
	}
	for s, touched := range p.touched {
		old, ok := p.backlog[s]
		if now.Sub(touched.from) > overdue && (!ok || old.join(touched) != old) {
			widen(p.backlog, s, touched)
			p.delivered = now
		}
		if ok {
			touched = touched.join(old)
		}
		w, score := p.search(s, touched)
		if score < leadScore {
			continue
		}
		ld := p.leads[s]
		if ld == nil || !ld.meets(w) {
			ld = &lead{site: s}
			p.leads[s] = ld
		}
		ld.window, ld.score, ld.fresh, ld.due = w, score, now, min(ld.due, now)
	}
	clear(p.touched)
	var due []*lead
	for s, ld := range p.leads {
		switch {
		case now.Sub(ld.fresh) > leadLife || len(p.entries(s, ld.window)) < 2:
			delete(p.leads, s)
		case ld.due <= now:
			due = append(due, ld)
		}
	}
	slices.SortFunc(due, byScore)
	if p.channel == partial { // a switch's lead is usually the sum of some links', which are quicker to try
		slices.SortStableFunc(due, func(a, b *lead) int { return cmp.Compare(a.site/p.fabric.switchSite(0), b.site/p.fabric.switchSite(0)) })
	}
	return due
}

// hasten makes the leads that h is part of due now.
func (p *pool) hasten(h *hit) {
	for _, c := range h.likely {
		if ld := p.leads[c.site]; ld != nil && ld.holds(h.At) {
			ld.due = 0
		}
	}
}

// search finds the window in which s stands out most, among those that end during w.
func (p *pool) search(s site, w window) (best window, score float64) {
	list := p.lists[s]
	for at := w.until; at >= w.from; {
		found, got := p.scan(s, at)
		if got > score {
			best, score = found, got
		}
		if got >= leadScore {
			at = min(at, found.from)
		}
		earlier := after(list, at.Add(-time.Second))
		if earlier == 0 {
			break
		}
		at = list[earlier-1].at
	}
	return best, score
}

// scan finds the window, ending about at, in which s stands out most.
// It tries every length, so it sees a weak fault that lasts as well as a short strong one.
func (p *pool) scan(s site, at api.Instant) (best window, score float64) {
	const usualDepth, deepEvery = 160, 16
	list := p.lists[s]
	list = list[:after(list, at.Add(time.Second))]
	if len(list) < 2 {
		return best, 0
	}
	until := list[len(list)-1].at
	deep := until%deepEvery == 0 || len(list)%deepEvery == 0
	rate := max(p.standing[p.fabric.level(s)], p.latest/2)
	// These may prove dense. The former background goes only for as far back as they reach.
	heavy, reach := p.channel != hole && list[len(list)-1].hit.Harmed > 1 && list[len(list)-2].hit.Harmed > 1, until
	if heavy {
		rate = p.former[p.fabric.level(s)]
	}
	rate *= p.fabric.load(s, at)
	n, last := 0.0, len(list)-1 // the entry at which best starts
	for i, e := range slices.Backward(list) {
		if !deep && last-i > usualDepth || heavy && reach.Sub(e.at) > time.Second {
			break
		}
		if heavy && e.hit.Harmed > 1 {
			reach = e.at
		}
		n += float64(e.weight)
		expected := rate * (until.Sub(e.at) + grain).Seconds()
		if n < minExcess*expected || i == len(list)-1 || (n-expected)*(n-expected) < 2*expected*score {
			continue
		}
		if got := n*math.Log(n/expected) - n + expected; got > score {
			best, score, last = window{e.at, until}, got, i
		}
	}
	return best, score
}

func (p *pool) clues(ld *lead) []clue {
	entries := p.entries(ld.site, ld.window)
	clues := make([]clue, len(entries))
	for i, e := range entries {
		clues[i] = clue{hit: e.hit, weight: float64(e.weight)}
	}
	return clues
}

// gather returns x's hits, which are own's, and those of the leads that share some with it, in time order.
// Trials are dear, and one of too many hits gets only a sample. So a lead that is no rival joins only if it is
// a link that shares several hits, or one of the first, and there is room.
func (p *pool) gather(own *lead, x excess) (hits []*hit) {
	const firstHits = 2
	w := x.widen(time.Second)
	shared, early := map[*lead]int{}, map[*lead]bool{}
	for i, c := range x.clues {
		for _, cr := range c.likely {
			if ld := p.leads[cr.site]; ld != nil && ld.meets(w) {
				shared[ld], early[ld] = shared[ld]+1, early[ld] || i < firstHits
			}
		}
	}
	have := map[*hit]bool{}
	for _, ld := range slices.SortedFunc(maps.Keys(shared), func(a, b *lead) int { return cmp.Or(shared[b]-shared[a], byScore(a, b)) }) {
		entries := p.entries(ld.site, w)
		rival := 3*shared[ld] >= len(x.clues) && 2*ld.score >= own.score
		neighbour := !p.fabric.isSwitch(ld.site) && (early[ld] || 8*shared[ld] >= len(x.clues)) && len(hits)+len(entries) <= maxTrialHits
		if !rival && !neighbour && p.channel == partial && len(x.clues) < maxTrialHits {
			continue
		}
		for _, e := range entries {
			if !have[e.hit] {
				have[e.hit] = true
				hits = append(hits, e.hit)
			}
		}
	}
	if dense(x.hits()) {
		hits = append(hits, filter(p.alongside(&x, w), func(h *hit) bool { return !have[h] })...)
	}
	slices.SortStableFunc(hits, byTime)
	return hits
}

// alongside returns the hits of w that may have crossed a site which most of x's traced hits did.
// Few of a heavy fault's hits are traced, and the others are in no such site's list. Without them, its traffic would seem unharmed.
func (p *pool) alongside(x *excess, w window) []*hit {
	const tooMany = 30_000
	sample := filter(x.hits(), func(h *hit) bool { return h.pinned })
	if len(sample) < 4 {
		sample = x.hits()
	}
	crossed := map[site]int{}
	for _, h := range sample {
		for _, c := range h.likely {
			crossed[c.site]++
		}
	}
	maps.DeleteFunc(crossed, func(_ site, n int) bool { return 2*n <= len(sample) })
	sites := slices.Collect(maps.Keys(crossed))
	during := filter(p.queue, func(h *hit) bool { return h.pooled && !h.merged() && w.holds(h.At) })
	return filter(during, func(h *hit) bool {
		r := h.likely
		if !h.exact && len(during) < tooMany {
			r = p.fabric.routeOf(h.Tuple, h.Path)
		}
		return slices.ContainsFunc(r, func(c crossing) bool { return slices.Contains(sites, c.site) })
	})
}

func byScore(a, b *lead) int {
	return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.site, b.site))
}
