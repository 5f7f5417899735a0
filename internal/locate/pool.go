package locate

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
)

// A pool holds one channel's hits that no fault explains yet, and watches for sites that collect too many.
type pool struct {
	background
	channel channel
	queue   []*hit               // in order of arrival; some have left the pool since
	lists   [][]entry            // by site, in time order
	touched map[site]api.Instant // sites with new hits, and the latest of those
	held    []*hit
	merged  []window // of the latest merged hits
	leads   map[site]*lead
}

type entry struct {
	at     api.Instant
	weight float32
	hit    *hit
}

// A lead is a window in which a site has more hits than the background explains.
type lead struct {
	site site
	window
	score float64
	fresh api.Instant // when it last grew
	due   api.Instant // when to look into it next
	firm  api.Instant // when it was first beyond doubt, or 0
}

const (
	poolSize  = 300_000
	poolAge   = 30 * time.Minute
	maxMerged = 256
	leadScore = 6
	leadLife  = 15 * time.Second
	// A site must show this many times the background. Less than that is unevenness.
	minExcess = 1.8
)

func newPool(f *fabric, c channel) *pool {
	ceiling := maxBackground
	if c == hole {
		ceiling = maxHoles
	}
	return &pool{
		background: background{fabric: f, ceiling: ceiling, buckets: map[int64]*tiered{}},
		channel:    c,
		lists:      make([][]entry, f.sites()),
		touched:    map[site]api.Instant{},
		leads:      map[site]*lead{},
	}
}

// after is the index of the first entry later than t.
func after(list []entry, t api.Instant) int {
	if len(list) == 0 || list[len(list)-1].at <= t {
		return len(list)
	}
	return sort.Search(len(list), func(i int) bool { return list[i].at > t })
}

func (p *pool) add(h *hit) {
	h.pooled = true
	p.queue = append(p.queue, h)
	p.setLoose(h, true)
	if h.merged() {
		p.merged = appendBounded(p.merged, h.window(), maxMerged)
	} else {
		for _, c := range h.likely {
			list := p.lists[c.site]
			p.lists[c.site] = slices.Insert(list, after(list, h.At), entry{h.At, c.weight, h})
			if at, ok := p.touched[c.site]; !ok || at < h.At {
				p.touched[c.site] = h.At
			}
		}
	}
	if len(p.queue) > poolSize {
		p.dropOldest()
	}
}

// remove takes h out of the pool because it is explained or recalled.
func (p *pool) remove(h *hit) {
	p.setLoose(h, false)
	p.unlist(h)
}

func (p *pool) unlist(h *hit) {
	if !h.pooled {
		return
	}
	h.pooled = false
	if h.merged() {
		return
	}
	for _, c := range h.likely {
		list := p.lists[c.site]
		i := after(list, h.At) - 1
		for list[i].hit != h {
			i--
		}
		if i < len(list)/2 {
			copy(list[1:], list[:i])
			list[0] = entry{}
			p.lists[c.site] = list[1:]
		} else {
			p.lists[c.site] = slices.Delete(list, i, i+1)
		}
	}
}

func (p *pool) dropOldest() {
	p.unlist(p.queue[0])
	p.queue[0] = nil
	p.queue = p.queue[1:]
}

func (p *pool) expire(now api.Instant) {
	for len(p.queue) > 0 && (!p.queue[0].pooled || now.Sub(p.queue[0].arrived) > poolAge) {
		p.dropOldest()
	}
	p.release(now)
	p.forget(now.Add(-poolAge))
}

// merges reports whether agents have merged some of the hits of w, so that the pool holds only a sample.
func (p *pool) merges(w window) bool { return slices.ContainsFunc(p.merged, w.meets) }

// entries returns the part of s's list that falls in w.
func (p *pool) entries(s site, w window) []entry {
	list := p.lists[s]
	return list[after(list, w.from-1):after(list, w.until)]
}

// screen turns the sites that new hits have made stand out into leads.
// It returns the leads that are due, strongest first.
func (p *pool) screen(now api.Instant) []*lead {
	for s, at := range p.touched {
		w, score := p.scan(s, at)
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
	slices.SortFunc(due, func(a, b *lead) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.site, b.site)) })
	return due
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
	if len(list) > usualDepth && until%deepEvery != 0 && len(list)%deepEvery != 0 {
		list = list[len(list)-usualDepth:]
	}
	rate := max(p.standing[p.fabric.level(s)], p.latest/2) * p.fabric.load(s, at)
	n := 0.0
	for i, e := range slices.Backward(list) {
		n += float64(e.weight)
		expected := rate * (until.Sub(e.at) + grain).Seconds()
		if n < minExcess*expected || i == len(list)-1 || (n-expected)*(n-expected) < 2*expected*score {
			continue
		}
		if got := n*math.Log(n/expected) - n + expected; got > score {
			best, score = window{e.at, until}, got
		}
	}
	return best, score
}
