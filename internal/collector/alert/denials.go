package alert

import (
	"net/url"
	"time"

	"dropsight/internal/clock"
)

// deniedFor is how long at most a node counts a receiver that has turned it away as out of its reach.
// So one that turns every node away costs each a single turn in that time.
// Only a leader learns that a receiver is well again, so a denial counts only within the outage that it was part of.
const deniedFor = time.Hour

// dateFailures saves when the receiver's present outage began, which may have been under an earlier leader.
func (s *sender) dateFailures(due []Event) {
	l, now := s.ledger, s.store.Now()
	if len(due) == 0 {
		l.Failing, l.dirty = 0, l.dirty || l.Failing != 0
		s.failingSince.Store(nil)
		return
	}
	if l.Failing == 0 && len(s.outbox.retries) > 0 {
		l.Failing, l.dirty = now, true
	}
	since := clock.Mono()
	if l.Failing != 0 {
		since -= now.Sub(l.Failing).Abs()
	}
	s.failingSince.Store(&since)
}

// outages returns how long each receiver with events due has been failing, and a margin for asking a peer.
func (a *Alerter) outages() url.Values {
	outages := url.Values{}
	for _, r := range a.current.Load().receivers {
		if since := r.failingSince.Load(); since != nil {
			outages.Set(r.key, (clock.Mono() - *since + reachTimeout).String())
		}
	}
	return outages
}

func (r *receiver) deniedDuring(outages url.Values) bool {
	outage, err := time.ParseDuration(outages.Get(r.key))
	if err != nil {
		outage = deniedFor
	}
	at := r.deniedAt.Load()
	return at != nil && clock.Mono()-*at < min(outage, deniedFor)
}
