package locate

import (
	"math"
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
)

// Congestion drops many trains at one instant, and is no fault. Bursts in different places must never
// add up against a link that they share, so each is tried alone and set aside in an episode that is not
// published. Only bursts that keep coming in one place make a finding.

// burstLength is the longest congestion burst, plus the error in agents' timing.
const burstLength = 80 * time.Millisecond

// moments returns times, more than a burst apart, at which hits fell. Hits are in time order.
func moments(hits []*hit) []api.Instant {
	var times []api.Instant
	for _, h := range hits {
		if len(times) == 0 || h.At.Sub(times[len(times)-1]) > burstLength {
			times = append(times, h.At)
		}
	}
	return times
}

// burstsIn finds the short, dense runs among hits, which are in time order.
func burstsIn(hits []*hit) (bursts []window) {
	const leastHits, longest, odds = 5, 250 * time.Millisecond, 9
	var runs [][]*hit
	gaps, quiet := 0, time.Duration(0)
	for rest := hits; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].At.Sub(rest[n-1].At) < burstLength/2 {
			n++
		}
		if n >= leastHits && extent(rest[:n]).length() <= longest {
			runs = append(runs, rest[:n])
		}
		if n < len(rest) {
			gaps, quiet = gaps+1, quiet+rest[n].At.Sub(rest[n-1].At)-burstLength/2
		}
		rest = rest[n:]
	}
	// A steady fault has its dense runs too. The gaps between runs show its pace, and a burst is a run that the pace cannot explain.
	pace := 1.0
	if gaps > 0 {
		pace = float64(gaps) / (quiet + time.Millisecond).Seconds()
	}
	for _, run := range runs {
		n, expected := float64(len(run)), pace*(extent(run).length()+burstLength/2).Seconds()
		if n > expected && n*math.Log(n/expected)-n+expected > odds {
			bursts = append(bursts, extent(run))
		}
	}
	return bursts
}

// worstInstant finds the instant that could have made or misplaced most of hits, and returns a test for those that it touches.
// A congestion burst touches the hits just before it ends. A route change touches those that were lost before it and traced after.
func worstInstant(hits []*hit) func(*hit) bool {
	reach := func(h *hit) window {
		w := window{h.At, h.At.Add(burstLength)}
		if h.traced() && h.channel != hole {
			w.until = max(w.until, h.Path.At)
		}
		return w
	}
	var worst api.Instant
	most := 0
	untils := make([]api.Instant, len(hits))
	for i, h := range hits {
		untils[i] = reach(h).until
	}
	slices.Sort(untils)
	for i, h := range hits {
		over, _ := slices.BinarySearch(untils, h.At)
		if n := i + 1 - over; n > most {
			worst, most = h.At, n
		}
	}
	return func(h *hit) bool { return reach(h).holds(worst) }
}

// doubts returns a test for the hits that a verdict must stand without. own are those that may have crossed its site, and sure those among them that were traced through it.
func doubts(own, sure []*hit) func(*hit) bool {
	if len(sure) == 0 {
		return worstInstant(own)
	}
	worst := worstInstant(sure)
	const dense = 50 // hits a second, which leave no gap as long as a burst
	if 2*len(sure) > len(own) || float64(len(own)) < dense*burstLength.Seconds()*float64(len(moments(own))) {
		return worst
	}
	// A few traces decide. If routes had moved away from the fault before one was taken, the harm would have stopped.
	ends := make([]api.Instant, len(own)) // of the unbroken harm that each is part of
	for i := len(own) - 1; i >= 0; i-- {
		if ends[i] = own[i].At; i+1 < len(own) && own[i+1].At.Sub(own[i].At) <= burstLength {
			ends[i] = ends[i+1]
		}
	}
	return func(h *hit) bool {
		if !h.traced() || h.channel == hole {
			return worst(h)
		}
		last := h.At
		if i := sort.Search(len(own), func(i int) bool { return own[i].At > h.At }); i < len(own) && own[i].At.Sub(h.At) <= burstLength {
			last = ends[i]
		}
		return worst(h) || last < h.Path.At.Add(grain/2)
	}
}

// setAside tries the burst that the hits in focus had during w, once all of it has arrived, and files it.
func (l *Locator) setAside(p *pool, hits []*hit, focus map[*hit]bool, w window) {
	const arrival = 600 * time.Millisecond
	hits = filter(hits, func(h *hit) bool { return h.pooled && w.widen(grain/2).holds(h.At) })
	fresh := func(h *hit) bool {
		return focus[h] && (h.warning || l.now.Sub(max(h.arrived, h.At.Add(reportLag))) < arrival)
	}
	if len(hits) < 2 || slices.ContainsFunc(hits, fresh) {
		return
	}
	v := l.weigh(p, hits, func(h *hit) bool { return focus[h] })
	if v == nil || v.standing < holdScore {
		return
	}
	v.surplus = max(v.surplus, 0) // other bursts at the same time are no reason to leave this one be
	if e, clues, _ := l.resumedBy(p.channel, v); e != nil {
		l.adopt(p, e, v, clues)
		return
	}
	e := l.continuedBy(p.channel, v)
	if e == nil {
		e = l.episodes.open(p.channel.kind(), l.now)
		l.episodes.place(e, v.suspects)
	}
	again := slices.ContainsFunc(e.spans, func(sp *span) bool { return sp.widen(burstLength).meets(v.window) })
	l.adopt(p, e, v, v.clues)
	if shadowed := l.shadows(p.channel, v); again || e.convicted || !slices.ContainsFunc(v.hits(), func(h *hit) bool { return !shadowed(h) }) {
		return
	}
	e.bursts++
	l.episodes.place(e, filter(e.sites, func(s site) bool { return slices.Contains(v.suspects, s) }))
	if l.recurring(e) && l.witnessed(v.leader, e.hits) {
		e.convicted, e.since = true, l.now
		l.name(e)
		l.backdate(e) // to bursts that were too small to tell
	}
}

// recurring reports whether e has had more bursts than the fabric's recent congestion would put in one place once a year.
func (l *Locator) recurring(e *episode) bool {
	others := 0.1
	for _, other := range l.episodes.all {
		if other != e && !other.convicted && l.now.Sub(other.grew) < episodeGap {
			others += float64(other.bursts)
		}
	}
	perSecond := others / min(max(l.now.Sub(l.began), closeAfter), episodeGap).Seconds()
	again := perSecond * float64(len(e.sites)) / float64(len(l.fabric.Links)) * e.window().length().Seconds()
	ways, _ := math.Lgamma(float64(e.bursts))
	return e.kind == api.Loss && e.bursts > 1 && math.Log(12*month.Seconds()*perSecond)+float64(e.bursts-1)*math.Log(again)-ways < 0
}
