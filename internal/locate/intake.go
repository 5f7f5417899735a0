package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// survey takes in the trace of a five-tuple that was not harmed.
func (l *Locator) survey(s *api.Survey) {
	if l.fabric == nil {
		return
	}
	if r, c := l.fabric.trace(s.Tuple, &s.Path); r != nil {
		l.seen.note(l.fabric, r, &s.Path, s, false)
	} else if c != nil {
		l.stale.note(l.fabric, s.Tuple, &s.Path, c, !s.Path.Pieced, l.now)
	}
}

func (l *Locator) receive(r *api.SavedReport, reported *api.Hit) {
	c, ok := channelOf(reported)
	if !ok {
		return
	}
	h := &hit{Hit: *reported, channel: c, receiver: r.Agent, seq: r.Seq, arrived: r.Saved}
	h.tallied = c == flipped && r.Seq <= l.flipsThrough
	// Nothing is harmed after it is reported. Believing so would hold a finding open.
	latest := r.Saved.Add(time.Second)
	h.At, h.Until = min(max(h.At, r.Saved.Add(-12*month)), latest), min(h.Until, latest)
	if first := max(h.At, r.Saved.Add(-2*reportLag)); l.began == 0 || first < l.began {
		l.began = first
	}
	if l.confirm(h) {
		return
	}
	if h.Kind == api.Loss {
		l.recent.add(h)
	}
	if l.fabric == nil {
		l.unlocated(h)
		return
	}
	l.admit(h, l.resolve(h))
	l.racks.add(l.fabric, h)
	l.cuts.note(l.fabric, h)
}

// resolve lays h over the topology, and returns the route by which it is weighed.
func (l *Locator) resolve(h *hit) route {
	r, c := l.fabric.trace(h.Tuple, h.Path)
	if c != nil {
		l.stale.note(l.fabric, h.Tuple, h.Path, c, h.channel != hole, l.now)
	}
	if r == nil {
		return nil
	}
	h.src, _ = l.fabric.Owner(h.Tuple.Src)
	h.dst, _ = l.fabric.Owner(h.Tuple.Dst)
	if l.stale.misplaced(h.src) || l.stale.misplaced(h.dst) {
		return nil
	}
	if h.traced() {
		l.seen.note(l.fabric, r, h.Path, nil, h.channel == hole)
	}
	h.mapped, h.level = true, min((l.fabric.hops(r)+1)/2, l.fabric.tiers)-1
	h.likely = r
	if h.exact = !slices.ContainsFunc(r, func(c crossing) bool { return c.weight < fair }); !h.exact {
		h.likely = filter(r, func(c crossing) bool { return c.weight >= fair })
	}
	h.pinned = !slices.ContainsFunc(r, func(c crossing) bool { return l.fabric.isSwitch(c.site) && c.weight < certain })
	if h.channel == hole && h.traced() {
		return l.holeRoute(h)
	}
	return r
}

// admit gives h to the fault that explains it, or else to the pool.
func (l *Locator) admit(h *hit, r route) {
	if l.attribute(h, r) {
		return
	}
	if h.mapped {
		l.pools[h.channel].add(h)
	}
	if h.channel == flipped {
		l.lodge(h, r)
	}
}

// attribute gives h to the known fault that explains it best, if any does.
func (l *Locator) attribute(h *hit, r route) bool {
	claims := l.episodes.claims(h, r)
	if len(claims) == 0 {
		return false
	}
	total := 0.0
	for _, c := range claims {
		total += c.rate
	}
	// It counts in one finding, but each fault's rate gets its likely share.
	for _, c := range claims {
		c.span.trains += float64(max(h.Trains, 1)) * c.rate / total
	}
	best := claims[0]
	if best.episode.convicted {
		best.span.extend(h, best.weight, best.weight*float64(len(best.episode.claiming)) >= certain)
	}
	best.episode.add(h, l.now)
	return true
}

// unlocated gathers hits into one finding of each kind when there is no topology.
func (l *Locator) unlocated(h *hit) {
	if h.tallied {
		return
	}
	i := slices.IndexFunc(l.episodes.all, func(e *episode) bool {
		return e.kind == h.Kind && e.state != api.Withdrawn && e.window().widen(closeAfter).meets(h.window())
	})
	if i < 0 {
		i = len(l.episodes.all)
		l.episodes.open(h.Kind, l.now)
	}
	e := l.episodes.all[i]
	e.stretchTo(h)
	e.add(h, l.now)
	e.path = e.path || h.channel == flipped || len(moments(e.hits)) > 3
}

// recent finds the losses that a recall may take back.
type recent struct {
	hits  map[api.Tuple]*hit
	queue []*hit
}

const (
	recallAge  = 2 * time.Minute
	maxRecalls = 100_000
)

func (r *recent) add(h *hit) {
	if r.hits == nil {
		r.hits = map[api.Tuple]*hit{}
	}
	r.hits[h.Tuple] = h
	r.queue = append(r.queue, h)
}

func (r *recent) forget(now api.Instant) {
	for len(r.queue) > maxRecalls || len(r.queue) > 0 && now.Sub(r.queue[0].arrived) > recallAge {
		if h := r.queue[0]; r.hits[h.Tuple] == h {
			delete(r.hits, h.Tuple)
		}
		r.queue[0], r.queue = nil, r.queue[1:]
	}
}

// recall takes back probes that have arrived after all.
func (l *Locator) recall(r api.Recall, seq uint64) {
	h := l.recent.hits[r.Tuple]
	if h == nil || !h.window().widen(spanSlack).holds(r.At) || h.Harmed == 0 || r.Count <= 0 {
		return
	}
	e := h.owner
	if e != nil && e.before != nil && seq <= e.before.Through {
		e = nil // its counts allow for this already
	}
	if r.Count < h.Harmed {
		h.Harmed -= r.Count
		if e != nil {
			e.harmed, e.changed = e.harmed-r.Count, true
		}
		return
	}
	if h.pooled {
		l.pools[h.channel].remove(h)
	}
	if e != nil {
		e.recalled += max(h.Trains, 1)
		h.disown()
	}
	h.Harmed = 0
}
