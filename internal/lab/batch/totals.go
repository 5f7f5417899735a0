// Package batch runs many labs side by side, and adds up their scores.
package batch

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"sync"

	"dropsight/internal/lab/score"
	"dropsight/internal/render"
)

// Totals adds up runs, and prints a line for each. It is safe for concurrent use.
type Totals struct {
	score.Pool
	Broken int // gave no score
	// Failed leaves out spoilt runs. Otherwise counts those of them that failed over anything but a due fault.
	Failed, Otherwise int
	// Misses counts the due faults, of runs that were not spoilt, that fell short other than by chance. Unseen are those of them that nothing reported.
	Misses, Unseen int

	mu  sync.Mutex
	out io.Writer
}

// add counts a run, which has a score or an error.
func (t *Totals) add(name string, s *score.Score, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.Broken++
		fmt.Fprintf(t.out, "%-18s BROKEN  %s\n", name, render.Inert(err.Error()))
		return
	}
	s.Name = name
	t.Add(s)
	verdict, failures := "ok", s.Failures
	switch {
	case s.Spoilt():
		verdict, failures = "SPOILT", append(slices.Clip(s.Grave), fmt.Sprintf("%d packets dropped, stalled for %.1f s", s.LabDrops, s.LabStalledSeconds))
	case !s.OK:
		verdict, t.Failed = "FAILED", t.Failed+1
		if len(s.Failures) > s.Misses {
			t.Otherwise++
		}
		t.Misses += max(s.Tally.Due-s.Tally.Placed()+s.Tally.Flawed-s.Tally.ByChance, 0)
		t.Unseen += count(s.Faults, func(f score.Fault) bool { return f.Binding && f.Outcome == score.Unreported && f.Chance == "" })
	}
	fmt.Fprintf(t.out, "%-18s %-6s  %d of %d placed in time\n", name, verdict, s.Tally.InTime, s.Tally.Due)
	for _, failure := range slices.CompactFunc(slices.Clone(failures), sameEvent) {
		fmt.Fprintf(t.out, "%-18s   - %s\n", name, render.Inert(failure))
	}
}

// sameEvent reports whether two failures are about ports of one switch or cable.
func sameEvent(a, b string) bool {
	return ofSeveral.MatchString(a) && ofSeveral.FindString(a) == ofSeveral.FindString(b)
}

var ofSeveral = regexp.MustCompile(`^fault [^ /]+/`)

func count[T any](all []T, is func(T) bool) int {
	return len(all) - len(slices.DeleteFunc(slices.Clone(all), is))
}

func (t *Totals) print() {
	fmt.Fprintln(t.out)
	t.Print(t.out)
	fmt.Fprintf(t.out, "Runs          %d: %d ok, %d failed, %d spoilt by lab overload, %d broken\n", t.Runs+t.Broken, t.Runs-t.Failed-t.Spoilt, t.Failed, t.Spoilt, t.Broken)
}

// unsound says why no batch could pass with these runs, beside their grave failures.
func (t *Totals) unsound() (reasons []string) {
	if t.Broken > 0 {
		reasons = append(reasons, fmt.Sprintf("%d runs gave no score", t.Broken))
	}
	if 10*t.Spoilt > t.Runs {
		reasons = append(reasons, "over a tenth of the runs were spoilt")
	}
	return reasons
}

// Passed reports whether nothing went wrong but that at most so many reported faults fell short.
func (t *Totals) Passed(misses int) bool {
	return len(t.unsound())+len(t.Grave)+t.Otherwise+t.Unseen == 0 && t.Misses <= misses
}

// Reached reports whether nothing grave went wrong, and that percentage of the due faults was placed in time. It prints what else it holds against the batch.
func (t *Totals) Reached(percent float64) bool {
	reasons := t.unsound()
	if 100*t.Share() < percent {
		reasons = append(reasons, fmt.Sprintf("under %g%% of the due faults were placed in time", percent))
	}
	for _, reason := range reasons {
		fmt.Fprintln(t.out, "FAILED:", reason)
	}
	return len(reasons)+len(t.Grave) == 0
}
