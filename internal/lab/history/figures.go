package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Figures say how much a history tested, and how fast the collectors were.
type Figures struct {
	Seconds        float64        `json:"seconds"`
	Faults         map[string]int `json:"faults"` // by kind
	ReportsAcked   int            `json:"reports_acked"`
	ReportsRemoved int            `json:"reports_removed"` // by retention
	Resends        int            `json:"resends"`         // of single reports
	Answers        int            `json:"answers"`         // to queries
	Troubles       int            `json:"troubles"`
	Orders         int            `json:"orders"`     // to pause, resume or revoke
	Treatments     int            `json:"treatments"` // answers that were held against those

	// FailoverMS holds, by kind, the longest time without an acknowledgement in each survivable fault of the leader.
	FailoverMS map[string][]int64 `json:"failover_ms"`
	// Outages are all the times of a second or more without one, as start and length.
	OutagesMS         [][2]int64 `json:"outages_ms"`
	LongestGapMS      int64      `json:"longest_gap_ms"`
	SlowestRecoveryMS int64      `json:"slowest_recovery_ms"` // from a round's end until all nodes were well
	SlowestFindingMS  int64      `json:"slowest_finding_ms"`  // not counting outages of 2 s or more
	TimelineErrorMS   int64      `json:"timeline_error_ms"`   // the largest step that the fleet timeline is sure to have made
}

func (f *Figures) measure(h *History, gaps []Span) {
	f.Seconds = h.Load.Length().Round(time.Second / 10).Seconds()
	f.Answers, f.Troubles = len(h.ReportPages)+len(h.FindingPages), len(h.Troubles)
	for _, u := range h.Uploads {
		f.Resends += len(u.Reports)
	}
	for _, s := range h.sendings() {
		if f.Resends--; s.acked != nil {
			f.ReportsAcked++
		}
	}
	f.LongestGapMS = longest(gaps, h.Load).Milliseconds()
	for _, g := range gaps {
		if g.Length() >= time.Second {
			f.OutagesMS = append(f.OutagesMS, [2]int64{g.Start.Milliseconds(), g.Length().Milliseconds()})
		}
	}
	f.Faults, f.FailoverMS = map[string]int{}, map[string][]int64{}
	for _, r := range h.Rounds {
		f.SlowestRecoveryMS = max(f.SlowestRecoveryMS, (r.Well - r.End).Milliseconds())
		for _, fault := range r.Faults {
			f.Faults[fault.Kind]++
			if r.Survivable && fault.Leader {
				f.FailoverMS[fault.Kind] = append(f.FailoverMS[fault.Kind], longest(gaps, r.Span).Milliseconds())
			}
		}
	}
}

// longest returns the whole length of the longest gap that reaches into a span.
func longest(gaps []Span, during Span) (d time.Duration) {
	for _, g := range gaps {
		if g.overlap(during) > 0 {
			d = max(d, g.Length())
		}
	}
	return d
}

func (f Fault) String() string { return fmt.Sprintf("%s of nodes %v, %s", f.Kind, f.Nodes, f.Span) }

// Print writes the verdict for people.
func (v *Verdict) Print(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(v.Faults) > 0 {
		total, kinds := 0, []string{}
		for _, kind := range slices.Sorted(maps.Keys(v.Faults)) {
			total, kinds = total+v.Faults[kind], append(kinds, fmt.Sprint(v.Faults[kind], " ", kind))
		}
		fmt.Fprintf(t, "faults\t%d: %s\n", total, strings.Join(kinds, ", "))
		fmt.Fprintf(t, "slowest recovery\t%d ms\n", v.SlowestRecoveryMS)
	}
	fmt.Fprintf(t, "reports\t%d acknowledged in %.0f s, with %d resends; retention removed %d\n", v.ReportsAcked, v.Seconds, v.Resends, v.ReportsRemoved)
	fmt.Fprintf(t, "queries\t%d answered\n", v.Answers)
	fmt.Fprintf(t, "troubles\t%d, the slowest found after %d ms of service\n", v.Troubles, v.SlowestFindingMS)
	fmt.Fprintf(t, "pauses and revocations\t%d, with %d answers held against them\n", v.Orders, v.Treatments)
	fmt.Fprintf(t, "fleet timeline\tstepped by up to %d ms\n", v.TimelineErrorMS)
	fmt.Fprintf(t, "longest gap\t%d ms without an acknowledgement\n", v.LongestGapMS)
	for _, kind := range slices.Sorted(maps.Keys(v.FailoverMS)) {
		gaps := slices.Sorted(slices.Values(v.FailoverMS[kind]))
		fmt.Fprintf(t, "  %s of the leader\tmedian %d ms, longest %d ms, of %d\n", kind, gaps[len(gaps)/2], gaps[len(gaps)-1], len(gaps))
	}
	for _, example := range v.Examples {
		fmt.Fprintln(t, example)
	}
	if v.OK {
		fmt.Fprintln(t, "Every promise held.")
	} else {
		fmt.Fprintln(t, "Broken promises:", strings.TrimPrefix(fmt.Sprint(v.Violations), "map"))
	}
	return t.Flush()
}
