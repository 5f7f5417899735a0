package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// An episode is one fault's life in one place, and the source of one finding.
type episode struct {
	record
	tally
	kind  api.Kind
	sites []site // where it may be, in order
	// claiming are the sites whose hits it takes. A switch that is only a rival of some link would take too many.
	claiming []site
	spans    []*span
	hits     []*hit // the first and the latest
	trimmed  int    // how many the last trim left

	convicted bool // the harm is proven; otherwise it is only bursts, or a few flips
	named     bool // and so is its one site
	path      bool // flips that prove no more than the path they took
	clouded   bool // the topology is too doubtful there to say where
	final     bool // no trial can shorten its shortlist
	reason    string
	bursts    int
	silent    []*silence

	channel  channel     // of its latest evidence
	since    api.Instant // when it was opened or convicted
	grew     api.Instant // when evidence last arrived
	judged   api.Instant
	unjudged bool

	before *api.Finding // as a former leader left it
}

const (
	keptFirst, keptHits = 200, 800
	maxSpans            = 64
)

// claim is the rate at which sp produces hits like h, or 0 if h should not be put down to it.
func (e *episode) claim(sp *span, h *hit, weight float64) float64 {
	if weight == 0 || sp.channel != h.channel || sp.rate()*weight < sp.usual && weight < 0.5 {
		return 0
	}
	near := window{sp.from.Add(-grain / 2), sp.until.Add(grain / 2)}
	if e.convicted {
		near.until = sp.until.Add(spanSlack)
		if sp != e.spans[0] { // only the first span's start has to be exact
			near = sp.widen(spanSlack)
		}
	}
	switch {
	case h.warning && sp.perSecond() < heavyPace:
		return 0 // it may be late, or the start of another fault. That will be known by the time that it is reported
	case h.channel == flipped && !e.resembles(h) && (weight < certain || !sp.holds(h.At) || e.trains >= 8):
		return 0
	case h.channel == flipped && sp.widen(e.gap()).holds(h.At), near.meets(h.window()):
	case e.before != nil && !h.warning && h.seq <= e.before.Through:
		return 0 // a former leader saw it, and left it out
	case !e.convicted || sp.cost(h.At) > sp.support(weight) || h.At < sp.from && weight*float64(len(e.claiming)) < certain:
		return 0
	case e.fringe(sp.channel) && !e.window().widen(spanSlack).meets(h.window()):
		return 0 // so slow a pace would allow any gap
	}
	return sp.rate() * weight
}

// fringe reports whether few of e's hits, or none, are in the channel c.
func (e *episode) fringe(c channel) bool {
	own, all := 0.0, 0.0
	for _, sp := range e.spans {
		if all += sp.trains; sp.channel == c {
			own += sp.trains
		}
	}
	return 4*own <= all
}

// weight is how well a fault at one of e's sites explains a hit with route r.
func (e *episode) weight(r route) (mean float64) {
	for _, c := range r {
		if _, ok := slices.BinarySearch(e.claiming, c.site); ok {
			mean += float64(c.weight) / float64(len(e.claiming))
		}
	}
	return mean
}

// addSpan adds sp, or joins it to a span that it follows closely.
func (e *episode) addSpan(sp span) *span {
	if near := e.spanNear(sp.channel, sp.window, 2*burstLength); near != nil {
		near.window = near.join(sp.window)
		return near
	}
	if len(e.spans) == maxSpans { // keep the first for the onset
		e.spans = slices.Delete(e.spans, 1, 2)
	}
	e.spans = append(e.spans, &sp)
	return &sp
}

func (e *episode) spanNear(c channel, w window, slack time.Duration) *span {
	for _, sp := range slices.Backward(e.spans) {
		if sp.channel == c && sp.widen(slack).meets(w) {
			return sp
		}
	}
	return nil
}

// window runs from the fault's first harm to its last.
func (e *episode) window() window {
	if len(e.spans) == 0 {
		return window{e.since, e.since}
	}
	w := e.spans[0].window
	for _, sp := range e.spans[1:] {
		w = w.join(sp.window)
	}
	return w
}

// gap is the longest quiet after which harm still belongs to e. A port that has flapped for long gets longer.
func (e *episode) gap() time.Duration {
	return min(max(episodeGap, e.window().length()), 15*time.Minute)
}

func (e *episode) add(h *hit, now api.Instant) {
	if !h.tallied && (e.before == nil || h.warning || e.kind == api.Corruption || h.seq > e.before.Through) {
		e.count(h, 1)
		e.changed = true
	}
	h.owner, h.tallied = e, false
	e.grew, e.unjudged = max(e.grew, now), true
	i := len(e.hits)
	for i > 0 && e.hits[i-1].At > h.At {
		i--
	}
	e.hits = slices.Insert(e.hits, i, h)
	if len(e.hits) > e.trimmed+keptHits && len(e.hits) > 2*keptHits {
		e.trim()
	}
}

// trim drops the hits between the first and the latest. A shortlist keeps those whose route is known:
// they may be another fault's, and go back to the pool when it narrows.
func (e *episode) trim() {
	const mostKept = 8 * keptHits
	latest := len(e.hits) - keptHits
	var between []*hit
	if !e.named && len(e.sites) > 1 {
		between, _ = thin(filter(e.hits[keptFirst:latest], (*hit).located), mostKept)
	}
	e.hits = slices.Replace(e.hits, keptFirst, latest, between...)
	e.trimmed = len(e.hits)
}

// latest returns e's kept hits since the last hole in them.
func (e *episode) latest() []*hit {
	if len(e.hits) > keptHits {
		return e.hits[len(e.hits)-keptHits:]
	}
	return e.hits
}

// disown takes h out of its episode's counts. If it was the first or the last hit, the episode shrinks.
func (h *hit) disown() {
	e := h.owner
	if e == nil {
		return
	}
	i := e.release(h)
	sp := e.spanNear(h.channel, h.window(), 0)
	switch {
	case sp == nil || len(e.hits) == 0:
	case i == 0 && sp.from == h.At:
		sp.from = min(e.hits[0].At, sp.until)
	case i == len(e.hits) && sp.until == h.At:
		sp.until = max(e.hits[i-1].At, sp.from)
	}
}

// release takes h out of e's counts, and returns the index that it had among the kept hits, or -1.
func (e *episode) release(h *hit) int {
	h.owner, e.changed = nil, true
	e.count(h, -1)
	i := slices.Index(e.hits, h)
	if i >= 0 {
		e.hits = slices.Delete(e.hits, i, i+1)
	}
	return i
}
