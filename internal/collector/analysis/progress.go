package analysis

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// progress follows how far a term's locators have decided their evidence. Its lag grows with the clock,
// so a locator that is stuck, or busy with one decision, need not say so.
type progress struct {
	// decided is 0 before the analysis runs. It begins with the term, since what a new locator reads again
	// has mostly been decided before, or else where the last leader was behind.
	decided api.Instant
	// blind is the latest time in which evidence waited for over api.FoundWithin, or the locator was swamped.
	blind interval.Interval
}

// advance notes that the evidence up to some time has been decided, and its findings saved.
func (p *progress) advance(decided, now api.Instant) {
	p.lag(now)
	p.decided = min(max(p.decided, decided), now)
}

// lag returns how long the oldest undecided evidence may have waited.
func (p *progress) lag(now api.Instant) time.Duration {
	if p.decided == 0 {
		return 0
	}
	lag := max(now.Sub(p.decided), 0)
	if lag > api.FoundWithin {
		p.noteBlind(p.decided, now)
	}
	return lag
}

func (p *progress) noteBlind(from, now api.Instant) {
	if from > p.blind.Until {
		p.blind.From = from
	}
	p.blind = interval.Of(min(p.blind.From, from), now)
}

func (a *Analysis) advance(decided api.Instant) {
	now := a.Timeline.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progress.advance(decided, now)
}
