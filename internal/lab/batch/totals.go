// Package batch runs many labs side by side, and adds up their scores.
package batch

import (
	"fmt"
	"io"
	"strings"
	"sync"

	"dropsight/internal/lab/score"
	"dropsight/internal/render"
)

// Totals adds up runs, and prints a line for each. It is safe for concurrent use.
type Totals struct {
	Runs, Failed int
	Broken       int // gave no score
	// Spoilt runs count for nothing below but SpoiltBlames.
	Spoilt, SpoiltBlames int
	score.Tally
	FalseBlames, Misgraded int // runs with any
	// Otherwise counts the runs that failed over anything but a due fault.
	Otherwise int

	mu  sync.Mutex
	out io.Writer
}

// add counts a run, which has a score or an error. detail follows its line.
func (t *Totals) add(name string, s *score.Score, err error, detail string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer fmt.Fprint(t.out, detail)
	if t.Runs++; err != nil {
		t.Broken++
		fmt.Fprintf(t.out, "%-18s BROKEN  %s\n", name, render.Inert(err.Error()))
		return
	}
	verdict, why := "ok", ""
	if !s.OK {
		verdict, why = "FAILED", "  "+worst(s.Failures)
	}
	if s.Spoilt() {
		verdict, why = "SPOILT", fmt.Sprintf("  %d packets dropped, stalled for %.1f s", s.LabDrops, s.LabStalledSeconds)
		t.Spoilt, t.SpoiltBlames = t.Spoilt+1, t.SpoiltBlames+min(s.FalseBlames, 1)
	} else {
		t.Add(s.Tally)
		t.Failed, t.FalseBlames, t.Misgraded = t.Failed+min(len(s.Failures), 1), t.FalseBlames+min(s.FalseBlames, 1), t.Misgraded+min(s.Misgraded, 1)
		if len(s.Failures) > s.Misses {
			t.Otherwise++
		}
	}
	fmt.Fprintf(t.out, "%-18s %-6s  %d of %d placed%s\n", name, verdict, s.Tally.Placed(), s.Tally.Due, render.Inert(why))
}

// worst returns the first false blame, or else the first failure.
func worst(failures []string) string {
	first := failures[0]
	for _, f := range failures {
		if strings.HasPrefix(f, "false blame") {
			first = f
			break
		}
	}
	if more := len(failures) - 1; more > 0 {
		return fmt.Sprintf("%s (and %d more)", first, more)
	}
	return first
}

func (t *Totals) print() {
	fmt.Fprintf(t.out, "\nRuns          %d: %d ok, %d failed, %d spoilt by lab overload, %d broken\n", t.Runs, t.Runs-t.Failed-t.Spoilt-t.Broken, t.Failed, t.Spoilt, t.Broken)
	fmt.Fprintf(t.out, "Faults        %d due: %s\n", t.Due, t.Tally)
	fmt.Fprintf(t.out, "Placed        %.2f%% in the first three; %d of those late or wrong in a detail\n", 100*float64(t.Placed())/float64(max(t.Due, 1)), t.Flawed)
	fmt.Fprintf(t.out, "False blames  %d runs, and %d spoilt ones\n", t.FalseBlames, t.SpoiltBlames)
	fmt.Fprintf(t.out, "Misgraded     %d runs with a wrong severity, or a finding about nothing\n", t.Misgraded)
	fmt.Fprintf(t.out, "Loss ranges   %d of %d held the true rate\n", t.RangesHeld, t.Ranges)
}

// Passed reports whether nothing went wrong but that at most so many reported faults fell short.
// Up to a tenth of the runs may be spoilt.
func (t *Totals) Passed(misses int) bool {
	return t.Broken+t.Otherwise+t.Unreported == 0 && t.OtherShortlist+t.Unlocated+t.Flawed <= misses && 10*t.Spoilt <= t.Runs
}
