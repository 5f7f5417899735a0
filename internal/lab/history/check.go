package history

import (
	"fmt"
	"time"
)

// Violation is a way to break a promise.
type Violation string

// The violations that Check finds.
const (
	Lost        Violation = "lost"        // acknowledged, and not there at the end
	Repeated    Violation = "repeated"    // saved or counted twice
	Gone        Violation = "gone"        // seen, and not there at the end
	Changed     Violation = "changed"     // shown otherwise than it was sent or seen
	Invented    Violation = "invented"    // shown although no client had sent it
	Stale       Violation = "stale"       // missing from an answer that began after it was acknowledged or seen
	Misordered  Violation = "misordered"  // numbered against the order of events
	Split       Violation = "split"       // one trouble with several findings
	Missed      Violation = "missed"      // a trouble without a finding in time, or with too few flips
	Disobeyed   Violation = "disobeyed"   // an answer went against a pause or a revocation that had been confirmed
	Timeline    Violation = "timeline"    // the fleet timeline went back, or leapt
	Unavailable Violation = "unavailable" // no service with a healthy majority, or no recovery
	Untested    Violation = "untested"    // the history is too empty to show anything
)

const examplesEach = 5

// Verdict is the outcome of a check.
type Verdict struct {
	OK         bool              `json:"ok"`
	Violations map[Violation]int `json:"violations"`
	Examples   []string          `json:"examples,omitempty"` // the first few of each violation
	Figures
}

// Check judges a history.
func Check(h *History) *Verdict {
	v := &Verdict{Violations: map[Violation]int{}}
	gaps := h.gaps()
	v.measure(h, gaps)
	v.checkService(h)
	v.checkTimeline(h.Readings)
	v.checkOrders(h)
	if len(h.Final) > 0 {
		v.checkReports(h)
		v.checkFindings(h)
		v.checkLoads(h)
		v.checkTroubles(h, gaps)
	}
	if v.ReportsAcked == 0 || len(h.ReportPages) == 0 {
		v.fail(Untested, "%d reports were acknowledged, and %d queries answered", v.ReportsAcked, len(h.ReportPages))
	}
	v.OK = len(v.Violations) == 0
	return v
}

func (v *Verdict) fail(what Violation, format string, args ...any) {
	if v.Violations[what]++; v.Violations[what] <= examplesEach {
		v.Examples = append(v.Examples, string(what)+": "+fmt.Sprintf(format, args...))
	}
}

func (c Call) String() string { return fmt.Sprintf("node %d, %s", c.Node, c.Span) }

func (s Span) String() string {
	return fmt.Sprintf("%s to %s", s.Start.Round(time.Millisecond), s.End.Round(time.Millisecond))
}
