package alert

import (
	"errors"
	"time"
)

// An Alertmanager that restarts forgets its alerts, and may not have paged for them yet.
// So a hold counts only once a send at its end has shown that it had no break. After a break it begins again.

// maxDoubts bounds how often a failed send passes for a break, or an alert would never resolve behind a poor proxy.
const maxDoubts = 3

var errRestarted = errors.New("it has restarted, and another member holds the alert")

// custody is what is known of an Alertmanager's keeping of an alert, since that last fired.
type custody struct {
	Started int64 `cbor:"1,keyasint,omitempty"` // when the process that took it did, as in receiver.started
	Lapsed  bool  `cbor:"2,keyasint,omitempty"` // the latest send failed
	Doubts  int   `cbor:"3,keyasint,omitempty"`
	Served  bool  `cbor:"4,keyasint,omitempty"` // it has been kept for a whole hold
}

// recordCustody takes in how a send of the entry's alert went.
func (s *sender) recordCustody(e *entry, change Change, taken bool) {
	if e == nil || s.repeat == 0 || e.Events == 0 && !taken {
		return
	}
	c, started := e.Custody, s.started.Load()
	unsure := started == 0 || c.Started == 0
	switch now := s.now(); {
	case !taken:
	case change == Firing:
		c = custody{}
	case c.Served:
	case unsure && c.Lapsed && c.Doubts < maxDoubts:
		e.Fired, c.Doubts = now.UnixMilli(), c.Doubts+1
	case !unsure && started > c.Started:
		e.Fired = now.UnixMilli()
	default:
		c.Served = e.firedFor(now) >= s.holdFor()
	}
	if c.Lapsed = !taken; taken {
		c.Started = max(c.Started, started)
	}
	if c != e.Custody {
		e.Custody, s.ledger.dirty = c, true
	}
}

// firedFor allows for earlier versions, which saved Fired on a wall clock that may be ahead.
func (e *entry) firedFor(now time.Time) time.Duration { return now.Sub(time.UnixMilli(e.Fired)).Abs() }

// holdOf prolongs a hold until it is known to have been served, and asks for the repeat that will show that.
func (s *sender) holdOf(e *entry, hold time.Duration, now time.Time) time.Duration {
	if s.repeat == 0 || hold == 0 || e.Events == 0 || e.Copied || e.Custody.Served {
		return hold
	}
	if e.over() && e.firedFor(now) >= hold {
		s.standing[e.finding.ID] = true
	}
	return max(hold, staleFault)
}
