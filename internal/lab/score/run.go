// Package score judges a lab run. It works out what to expect from the events and the
// truth log, and compares that with what the product's public API showed. It does no I/O.
package score

import (
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
)

// Run is everything that the lab did and saw. All times are on the machine's own clock.
type Run struct {
	Scenario *scenario.Scenario
	Startup  time.Duration
	Zero     time.Time // when all agents were probing
	End      time.Time // when the lab stopped watching

	Events []Event
	Truth  *Truth
	Clocks map[string][]ClockSetting // by host, in order of time
	Routes []Routing
	Stalls []Span // when the machine ran nothing of the lab's, and so perhaps no agent
	// StallsAt has, for each host of a lab in parts, those of its own part. It is nil in a lab on one machine.
	StallsAt map[string][]Span

	Sightings []Sighting    // in order of time
	Findings  []api.Finding // at the end
	Notices   []string
	// Differences are those of `topology diff` at the end. They are nil if it was not asked.
	Differences []api.Difference

	Acked []api.ReportID // as the agents logged them
	Owed  []api.ReportID // on the disks of agents that had time to deliver them
	Saved []api.ReportID
	// SavedInPart says that the listing of Saved broke off, so a report that it lacks may well be there.
	SavedInPart bool

	Counts   fabric.Counts     // from Zero to End, but Drops from the very start
	Minutes  []fabric.Coverage // one for each full minute
	Paths    int
	PeakICMP int // the most replies by one switch in a second
	Usage    []Usage

	Problems []string // what went wrong in running it, such as a crash
}

// stallsAt returns the stalls that may have held up a host.
func (r *Run) stallsAt(host string) []Span {
	if r.StallsAt == nil {
		return r.Stalls
	}
	return r.StallsAt[host]
}

// SkewsCollectors reports whether any collector's wall clock was set wrong.
func (r *Run) SkewsCollectors() bool {
	return slices.ContainsFunc(r.Events, func(e Event) bool { return strings.HasPrefix(e.Do, "collector_clock_") })
}

// Span is a stretch of time.
type Span struct{ Start, End time.Time }

func (s Span) holds(t time.Time) bool { return !t.Before(s.Start) && !t.After(s.End) }

func (s Span) overlaps(o Span) bool { return !s.End.Before(o.Start) && !o.End.Before(s.Start) }

func (s Span) widened(before, after time.Duration) Span {
	return Span{s.Start.Add(-before), s.End.Add(after)}
}

// Event is an action as it happened.
type Event struct {
	scenario.Action
	Span
	Nodes []string // the collectors that it hit
}

// Converged returns when routes moved off the cables of a link_down or a drain, or would have.
func (e *Event) Converged() time.Time { return e.Start.Add(fabric.Millis(e.ConvergeMS)) }

// steady reports whether the event is a clock that is off by the same amount throughout.
func (e *Event) steady() bool { return e.SetsClock() && e.BeforeStart && e.DriftPPM == 0 && e.Lasts() }

// Sighting is one version of a finding, and when the API first showed it.
type Sighting struct {
	At      time.Time
	Finding api.Finding
}

// Latest returns the last version of each finding.
func Latest(sightings []Sighting) (findings []api.Finding) {
	index := map[string]int{}
	for _, s := range sightings {
		if _, known := index[s.Finding.ID]; !known {
			index[s.Finding.ID], findings = len(findings), append(findings, s.Finding)
		}
		findings[index[s.Finding.ID]] = s.Finding
	}
	return findings
}

// ClockSetting is how a host's wall clock differed from the machine's, from one moment to the next setting.
type ClockSetting struct {
	From     time.Time
	Offset   time.Duration
	DriftPPM float64
}

func (c ClockSetting) reads(t time.Time) time.Time {
	return t.Add(c.Offset + time.Duration(float64(t.Sub(c.From))*c.DriftPPM/1e6))
}

// Routing holds the routes of the findings' and the Truth's five-tuples during a time in which none moved.
type Routing struct {
	Span
	Routes map[api.Tuple][]api.Link
}

// Usage is what one agent cost.
type Usage struct {
	CPUPercent, RSSMB float64
}
