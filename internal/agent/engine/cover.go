package engine

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
)

// coverEvery is the least time between readings that are made only because probes are missing.
const coverEvery = 100 * time.Millisecond

// cover is how far the host's drop counters reach, and how far they are needed. A driver's may be seconds old.
type cover struct {
	until     api.Instant // every drop before then has been counted
	age       time.Duration
	dear      bool        // only a reading in each CheckEvery is whole
	discarded api.Instant // the end of the latest reading with drops that may be harmless

	first, last api.Instant // of the moments beyond until that are waited for
}

// checked takes a reading whose meaning is clear up to the given time.
func (c *cover) checked(r Check, decided api.Instant) {
	if c.age, c.dear = r.Age, c.dear || r.Partial; !r.Partial {
		c.until = max(c.until, min(r.Began.Add(-r.Age), decided))
		c.first = max(c.first, c.until)
	}
	if r.Discards+r.Throttled > 0 {
		c.discarded = r.Until
	}
}

func (c *cover) awaited() bool { return c.last >= c.until && c.last != 0 }

// want asks for the counters to reach past a moment.
func (c *cover) want(at api.Instant) {
	if !c.awaited() {
		c.first = at
	}
	c.first, c.last = max(min(c.first, at), c.until), max(c.last, at)
}

// reachable reports whether a whole reading would now cover a moment that is waited for.
func (c *cover) reachable(now api.Instant) bool { return c.awaited() && now.Add(-c.age) > c.first }

// due reports whether to read the counters now: at once for the first loss in a while, and then in each coverEvery.
func (c *cover) due(now, checked api.Instant) bool {
	news := c.first.Sub(c.until) >= coverEvery && checked.Add(-c.age) <= c.first
	return c.reachable(now) && (news || now.Sub(checked) >= coverEvery)
}

// wait is the longest that it takes to cover a moment.
func (c *cover) wait() time.Duration {
	if c.dear {
		return c.age + coverEvery + CheckEvery
	}
	return c.age + coverEvery
}

// AwaitsCounters reports whether a reading would now settle missing probes, if it took in the drivers' own counters.
func (e *Engine) AwaitsCounters() bool { return e.host.cover.reachable(e.now) }

// acksCovered is the time up to which visits may be given up: the counters must cover their acks.
func (e *Engine) acksCovered() api.Instant {
	return e.host.cover.until.Add(api.UnansweredAfter - e.sender.AckWait())
}

// Clean returns the latest span in which the host is known to have dropped nothing, either way, and to have had no other trouble.
// It is empty if until is not after since. Once a probe is missing, until passes that moment as soon as the counters allow:
// within about 100 ms if they are fresh. It is stricter than the ledger, which tells harmless discards from overflows in time.
func (e *Engine) Clean() (since, until api.Instant) { return e.cleanAt(netip.Addr{}) }

// cleanAt is the same for one of the host's addresses.
func (e *Engine) cleanAt(own netip.Addr) (since, until api.Instant) {
	c := &e.host.cover
	return max(e.ledger.Blind.Of(own).Last(), e.sender.Drops.Of(own).ToMost().Last(), e.gaps.Last(), c.discarded), c.until
}
