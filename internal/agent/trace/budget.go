package trace

import (
	"math/bits"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Surveys rank below every wire.Urgency.
const (
	surveying = wire.Whole + 1 + iota
	sampling
)

// A Linux router gives each asker a burst of 6 replies, then 1 a second.
const (
	askerRate  = 1
	askerBurst = 6
	ownRack    = -1
)

type budget struct {
	replies *rate.Limiter
	full    *rate.Limiter // traces of every hop where fewer would do
	// The first and the last switch are the same for many five-tuples, so their limits bite first.
	// Asking beyond them would make a healthy path look dark.
	racks map[int]*rate.Limiter
}

func newBudget() budget {
	return budget{replies: rate.NewLimiter(0, 0), full: rate.NewLimiter(0.05, 3), racks: map[int]*rate.Limiter{}}
}

// SetBudget limits the replies asked for to burst at once, and perSecond in the long run.
func (tr *Tracer) SetBudget(perSecond float64, burst int) {
	if l := tr.budget.replies; l.Limit() != rate.Limit(perSecond) || l.Burst() != burst {
		tr.budget.replies = rate.NewLimiter(rate.Limit(perSecond), burst)
	}
}

func (b *budget) quiet(now api.Instant) bool { return b.full.AllowN(now.Time(), 1) }

// take pays for as many of the hops as may be asked, and returns those.
// Faint losses may empty the budget. Everything else leaves some for them.
func (b *budget) take(t *Trace, hops uint16, now api.Instant) uint16 {
	at := now.Time()
	spare := b.replies.TokensAt(at)
	switch {
	case t.urgency == sampling && t.rounds == 0 && b.replies.Limit() > 0:
		spare += float64(bits.OnesCount16(hops)) // on credit, which later traces pay off
	case t.urgency == wire.Whole:
		// A black hole is named by the surveys that get past it, more than by yet another trace that dies in it.
		spare -= float64(b.replies.Burst()) / 2
	case t.urgency != wire.Faint:
		spare -= min(4, float64(b.replies.Burst())/4)
	}
	if spare < float64(bits.OnesCount16(hops)) {
		if hops &= t.route.KeyHops; t.urgency >= wire.Whole || spare < float64(bits.OnesCount16(hops)) {
			return 0
		}
	}
	if hops&1 != 0 && !b.allowRack(ownRack, t.urgency, at) {
		hops &^= 1
	}
	if last := t.route.all() &^ (t.route.all() >> 1); last > 1 && hops&last != 0 && !b.allowRack(t.route.Rack, t.urgency, at) {
		hops &^= last
	}
	b.replies.ReserveN(at, bits.OnesCount16(hops))
	return hops
}

func (b *budget) allowRack(rack int, urgency wire.Urgency, at time.Time) bool {
	l := b.racks[rack]
	if l == nil {
		l = rate.NewLimiter(askerRate*0.9, askerBurst-1)
		b.racks[rack] = l
	}
	return (urgency < surveying || l.TokensAt(at) > askerBurst/2) && l.AllowN(at, 1)
}
