package ledger

import (
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// lulls are the times of Slow or more in which no probe came from anybody. Only the host and its own link are on
// every path, so a train that waited through one says nothing about the rest of the fabric.
type lulls struct {
	latest  unvouched.Stalls
	arrived api.Instant

	// The latest run of late trains that lulls account for. Those of one lull count once.
	run          int
	began, ended api.Instant
}

func (u *lulls) arrival(at api.Instant) {
	if at.Sub(u.arrived) >= Slow {
		u.latest.Add(u.arrived, at)
	}
	u.arrived = max(u.arrived, at)
}

// explain reports whether a lull accounts for an arrival's delay. Where probes are few, lulls are usual and explain nothing.
func (u *lulls) explain(at api.Instant, delay time.Duration) bool {
	const recent = time.Second
	due := at.Add(-delay)
	return delay-u.latest.Longest(due, at) < Slow && u.latest.Total(due.Add(-recent), due) < recent/4
}

// heldUp takes a late train that a lull accounts for. It returns the trouble to report, once chance is ruled out.
func (u *lulls) heldUp(due api.Instant, delay time.Duration) (unvouched.Span, bool) {
	const enough, apart = 8, 10 * time.Second
	if u.run == 0 || due.Sub(u.ended) > apart {
		u.run, u.began = 0, due
	}
	if due > u.ended {
		u.run, u.ended = u.run+1, due.Add(delay)
	}
	const detail = "probes from all peers are held up at once, as when the kernel is short of CPU or the link is paused"
	return unvouched.Span{From: u.began, Until: u.ended, Cause: api.Unlocated, Detail: detail}, u.run >= enough
}

// reportDelay takes a late window that both hosts vouch for.
func (l *Ledger) reportDelay(w *window) {
	if w.lateAlone {
		hit := l.hit(w, api.Delay, w.late, w.at)
		hit.Delay = w.delay
		l.out.Hits, l.lulls.run = append(l.out.Hits, hit), 0
		return
	}
	if span, ok := l.lulls.heldUp(w.at, w.delay); ok {
		l.out.Excuses = append(l.out.Excuses, span)
	}
}
