package lab

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"dropsight/internal/lab/score"
	"dropsight/internal/render"
)

// shown is how many faults and failures the summary lists. score.json has them all.
const shown = 20

func summarize(out io.Writer, s *score.Score) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if n := len(s.Faults); n > 0 && n <= shown {
		fmt.Fprintln(w, "\nFAULT\tDO\tLINK\tHITS\tFOUND AFTER\tFIRST LOSS OFF BY")
		for _, f := range s.Faults {
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%s\n", render.Inert(f.ID), f.Do, f.Link, f.Hits, figure(f.Seconds, "s"), figure(f.FirstLossErrorMS, "ms"))
		}
	}
	fmt.Fprintf(w, "\nFaults\t%d of %d due were named in full (%d misses allowed); median %s, p99 %s\n",
		s.FaultsBinding-s.Misses, s.FaultsBinding, s.MissesAllowed, figure(s.SecondsP50, "s"), figure(s.SecondsP99, "s"))
	if t := s.Tally; t.Due > t.Named {
		fmt.Fprintf(w, "\t%s\n", t)
	}
	if s.FirstLossExcused > 0 {
		fmt.Fprintf(w, "\t%d first losses are over 50 ms off, on a shared path or a host in trouble\n", s.FirstLossExcused)
	}
	fmt.Fprintf(w, "False blames\t%d links, %d healthy hosts\n", s.FalseBlames, s.HealthyHostsBlamed)
	fmt.Fprintf(w, "Host events\t%d of %d labelled\n", s.HostEventsLabelled, s.HostEvents)
	fmt.Fprintf(w, "Flips\t%d injected, %d delivered, %d reported, %d invented\n", s.FlipsInjected, s.FlipsDelivered, s.FlipsReported, s.FlipsInvented)
	fmt.Fprintf(w, "Reports\t%d acknowledged, %d lost, %d duplicated\n", s.ReportsAcked, s.ReportsLost, s.ReportsDuplicated)
	if s.FullMinutes > 0 {
		fmt.Fprintf(w, "Coverage\t%d of %d paths and %d pairs missed in the worst minute\n", s.PathsMissed, s.PathsTotal, s.PairsMissed)
	}
	fmt.Fprintf(w, "Fabric\t%.0f probes/s, %.0f on the thinnest port; %d dropped by accident\n", s.ProbesPerSecond, s.ThinnestPortPPS, s.LabDrops)
	if s.ThinnestUntroubledPPS > s.ThinnestPortPPS {
		fmt.Fprintf(w, "\t%.0f on the thinnest port without a host in trouble\n", s.ThinnestUntroubledPPS)
	}
	fmt.Fprintf(w, "Median agent\t%.2f%% of a core, %.1f MB\n\n", s.AgentCPUPercent, s.AgentRSSMB)
	for _, failure := range s.Failures[:min(len(s.Failures), shown)] {
		fmt.Fprintln(w, "-", render.Inert(failure))
	}
	if more := len(s.Failures) - shown; more > 0 {
		fmt.Fprintf(w, "- and %d more\n", more)
	}
	verdict := "FAILED"
	if s.OK {
		verdict = "OK"
	}
	fmt.Fprintln(w, strings.TrimSpace(verdict+" "+render.Inert(s.Name)))
	return w.Flush()
}

func figure(v *float64, unit string) string {
	if v == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f %s", *v, unit)
}
