package settle

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// tracing counts, by sender, the rotation's losses that needed a trace, and those that had none.
type tracing struct {
	all, untraced []int
	unasked       []float32 // by sender: the share of its latest losses that it had no trace left for
	since         api.Instant
	starved       float64 // as of the last whole count
	// elsewhere is the share of the losses without a trace, between hosts that no settled link can be between.
	// A heavy fault uses up the answers of its own switches, so its share is far higher.
	elsewhere float64
}

func newTracing(senders int) tracing {
	return tracing{all: make([]int, senders), untraced: make([]int, senders), unasked: make([]float32, senders)}
}

func (t *tracing) add(h *pool.Hit) {
	if hasChoice := len(h.Route.Prior.Links) >= h.Route.Prior.Switches; h.Retest || !hasChoice {
		return
	}
	t.all[h.Route.Src] += h.Count()
	t.untraced[h.Route.Src] += h.Count()
	if h.Route.Traced() {
		t.untraced[h.Route.Src]--
	}
}

// noteAsked takes a loss that its sender would have traced if it could.
func (t *tracing) noteAsked(h *pool.Hit) {
	const weight = 1.0 / 32
	if h.Retest || h.Count() > 1 || h.Route.Prior.Switches <= 1 {
		return
	}
	if t.unasked[h.Route.Src] *= 1 - weight; h.Path == nil {
		t.unasked[h.Route.Src] += weight
	}
}

// asks returns the chance that a sender traces a loss.
func (t *tracing) asks(sender route.EndID) float64 { return 1 - float64(t.unasked[sender]) }

func (t *tracing) addHealthy(h *pool.Hit) {
	const weight = 1.0 / 64
	if hasChoice := len(h.Route.Prior.Links) >= h.Route.Prior.Switches; h.Retest || !hasChoice {
		return
	}
	if t.elsewhere *= 1 - weight; !h.Route.Traced() {
		t.elsewhere += weight
	}
}

// turn ends the count if it has gone on for long enough.
func (t *tracing) turn(now api.Instant) {
	const countFor, many = 4 * time.Second, 20
	if t.since == 0 {
		t.since = now
	}
	if now.Sub(t.since) < countFor {
		return
	}
	starved := 0
	for sender, n := range t.all {
		if n >= many && 2*t.untraced[sender] > n {
			starved++
		}
	}
	t.since, t.starved = now, float64(starved)/float64(len(t.all))
	clear(t.all)
	clear(t.untraced)
}

// Starved returns the share of the senders that have lately had no trace for most of their many settled losses.
func (l *Ledger) Starved() float64 { return l.tracing.starved }
