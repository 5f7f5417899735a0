package locate

import (
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
)

// A pool holds one channel's hits that no fault explains yet, and watches for sites that collect too many.
type pool struct {
	background
	channel   channel
	queue     []*hit          // in order of arrival; some have left the pool since
	lists     [][]entry       // by site, in time order
	touched   map[site]window // the times of each site's new hits
	backlog   map[site]window // the same for hits that came overdue, which may hold several faults
	delivered api.Instant     // when the last of those came
	held      []*hit
	merged    []window // of the latest merged hits
	leads     map[site]*lead
}

type entry struct {
	at     api.Instant
	weight float32
	hit    *hit
}

const (
	poolSize  = 300_000
	poolAge   = 30 * time.Minute
	maxMerged = 256
)

func newPool(f *fabric, c channel) *pool {
	ceiling := maxBackground
	if c == hole {
		ceiling = maxHoles
	}
	return &pool{
		background: background{fabric: f, ceiling: ceiling, buckets: map[int64]*tiered{}, singles: map[int64]float64{}},
		channel:    c,
		lists:      make([][]entry, f.sites()),
		touched:    map[site]window{},
		backlog:    map[site]window{},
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
			widen(p.touched, c.site, window{h.At, h.At})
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
		if w, ok := p.backlog[c.site]; ok { // a weaker fault may stand out now
			widen(p.touched, c.site, w)
		}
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
