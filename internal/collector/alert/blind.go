package alert

import (
	"fmt"
	"time"

	"dropsight/internal/api"
)

// A leader whose analysis has fallen behind raises no findings, which looks like a healthy fabric. So it pages for that.
// The alert has an entry like any other, for a finding that is made up here and never saved.

const (
	blindID = "analysis"
	// blindAfter is how long the analysis must be seen to be late, with no break of settle, before it pages.
	// A new leader, or one that wakes from a pause, is late only for a moment.
	blindAfter = 45 * time.Second
)

// lateness adds up the time in which a sender has seen the analysis to be late.
type lateness struct {
	total time.Duration
	last  time.Duration // when it last was, on the sender's monotonic clock
}

// followAnalysis opens, updates or closes the finding of the alert about a late analysis.
func (s *sender) followAnalysis() {
	lag, now, e := s.store.Lag(), s.mono(), s.ledger.Entries[blindID]
	if lag <= api.FoundWithin {
		if e != nil && e.finding.State == api.Open {
			e.update(s.blindFinding(api.Closed, 0))
		}
		return
	}
	if since := now - s.late.last; s.late.total > 0 && since < settle {
		s.late.total += min(since, time.Second) // A longer wait between rounds is a pause of the whole process.
	} else {
		s.late.total = roundEvery
	}
	s.late.last = now
	switch f := s.blindFinding(api.Open, lag); {
	case e != nil:
		e.update(f)
	case s.late.total >= blindAfter:
		s.ledger.add(f)
	}
}

func (s *sender) blindFinding(state api.State, lag time.Duration) *api.Finding {
	now, wall := s.store.Now(), s.wall()
	f := &api.Finding{
		ID: blindID, State: state, Kind: api.Unknown, Severity: api.Critical, Revision: uint64(now),
		From: now.Add(-lag), Until: now, Started: wall.Add(-lag), LastSeen: wall, Opened: wall,
		Why: "dropsight's analysis has caught up, but may have missed faults while it was behind",
	}
	if state == api.Open {
		f.Why = fmt.Sprintf("dropsight's analysis is %s behind, so faults page late or never", lag.Round(time.Second))
	}
	return f
}
