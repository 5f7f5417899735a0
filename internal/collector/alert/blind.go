package alert

import (
	"time"

	"dropsight/internal/api"
)

// A leader whose analysis has fallen behind, or is swamped by standing faults, raises no new findings.
// That looks like a healthy fabric, so it pages for that.
// The alert has an entry like any other, for a finding that is made up here and never saved.

const (
	blindID = "analysis"
	// blindAfter is how long the analysis must be seen to be late, with no break of settle, before it pages.
	// A new leader, or one that wakes from a pause, is late only for a moment.
	blindAfter = 45 * time.Second
)

// lateness adds up the time in which leaders have seen the analysis to be late.
// It is saved with the ledger, or leaders that each last under blindAfter would never page.
type lateness struct {
	Total time.Duration `json:"total"`
	Last  api.Instant   `json:"last"` // when it last was
}

// add notes that the analysis is late now, and reports whether that is worth saving.
func (l *lateness) add(now api.Instant) bool {
	const savedEvery = 2 * time.Second
	before := l.Total
	if since := now.Sub(l.Last); l.Total > 0 && since.Abs() < settle {
		l.Total += min(max(since, 0), time.Second) // A longer wait between rounds is an election or a pause.
	} else {
		l.Total = roundEvery
	}
	l.Last = now
	return l.Total/savedEvery != before/savedEvery
}

// followAnalysis opens, updates or closes the finding of the alert about a late analysis.
func (s *sender) followAnalysis() {
	why, lag := s.store.Blindness()
	e := s.ledger.Entries[blindID]
	if why == "" {
		if e != nil && e.finding.State == api.Open {
			e.update(s.blindFinding("", 0))
		}
		return
	}
	if s.ledger.Late.add(s.store.Now()) && e == nil {
		s.ledger.dirty = true
	}
	switch f := s.blindFinding(why, lag); {
	case e != nil:
		e.update(f)
		if e.Resolving != 0 && !e.BlindAgain && s.ledger.Late.Total >= blindAfter {
			e.BlindAgain, s.ledger.dirty = true, true
		}
	case s.ledger.Late.Total >= blindAfter:
		s.ledger.add(f)
	}
}

// blindFinding is closed if there is no reason for blindness.
func (s *sender) blindFinding(why string, lag time.Duration) *api.Finding {
	now, wall := s.store.Now(), s.wall()
	f := &api.Finding{
		ID: blindID, State: api.Closed, Kind: api.Unknown, Severity: api.Critical, Revision: uint64(now),
		From: now.Add(-lag), Until: now, Started: wall.Add(-lag), LastSeen: wall, Opened: wall,
		Why: "dropsight's analysis has caught up, but may have missed faults while it was behind",
	}
	if why != "" {
		f.State, f.Why = api.Open, why+", so dropsight pages late or never"
	}
	return f
}
