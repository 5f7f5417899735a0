package lab

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
	"dropsight/internal/render"
)

//go:embed demo.yaml
var demoScenario []byte

// Demo plays a small scenario and shows the findings beside the truth. With stay, the lab then stays up.
func Demo(ctx context.Context, stay bool, o Options) error {
	s, err := scenario.Parse(demoScenario)
	if err != nil {
		return err
	}
	l, err := start(ctx, s, o)
	if err != nil {
		return err
	}
	defer l.abandonAgents()
	page, err := l.servePage(ctx)
	if err != nil {
		return err
	}
	l.sayf("Watch at %s", page)
	l.sayf("Injecting three faults. Neither agents nor collectors are told.")
	run, err := l.play(ctx, afterglow/2)
	if err != nil {
		return err
	}
	if err := l.addRoutes(run); err != nil {
		return err
	}
	var result *score.Score
	l.record.inspect(func(*score.Run) { result = score.Judge(run) })
	if err := errors.Join(compare(o.Stdout, run, result), l.save(run, result)); err != nil {
		return err
	}
	if stay {
		return l.stayUp(ctx, DefaultName, page)
	}
	if !result.OK {
		return errors.New("the demo did not keep every promise")
	}
	l.sayf("To keep the lab and its page up, and inject faults of your own: dropsight demo --stay")
	return nil
}

// compare prints each event above the finding that it led to.
func compare(out io.Writer, run *score.Run, s *score.Score) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	show := func(match func(api.Finding) bool, seconds *float64) {
		i := slices.IndexFunc(run.Findings, match)
		if i < 0 {
			fmt.Fprint(w, "Found\tnothing\t\t\n")
			return
		}
		f := &run.Findings[i]
		fmt.Fprintf(w, "Found\t%s\t%s: %s\tsaved %s after it began\n", render.Where(f), f.Kind, render.What(f), figure(seconds, "s"))
	}
	for _, e := range run.Events {
		fmt.Fprintf(w, "\t\t\t\nTruth\t%s\t", target(&e.Action))
		if e.Target() == scenario.Agents {
			fmt.Fprintf(w, "frozen for %g s\t\n", e.For)
			h := s.HostEventsOneByOne[slices.IndexFunc(s.HostEventsOneByOne, func(h score.HostEvent) bool { return h.ID == e.ID })]
			show(func(f api.Finding) bool { return f.Host == h.Host && f.State != api.Withdrawn }, h.Seconds)
			continue
		}
		fault := s.Faults[slices.IndexFunc(s.Faults, func(f score.Fault) bool { return f.ID == e.ID })]
		if e.Do == "flip" {
			fmt.Fprintf(w, "payload byte %d bit %d stuck at 1\t%d packets changed\n", *e.Offset, e.Bit, s.FlipsDelivered)
		} else {
			fmt.Fprintf(w, "%.2f%% loss one way for %g s\t%d probes dropped\n", 100*e.Rate, e.For, fault.Hits)
		}
		show(func(f api.Finding) bool { return f.ID == fault.Finding }, fault.Seconds)
		if e.Do == "drop" && fault.Found {
			fmt.Fprintf(w, "\t\t\tfirst loss timed to %s\n", figure(fault.FirstLossErrorMS, "ms"))
		}
	}
	fmt.Fprintf(w, "\nLinks wrongly blamed: %d. Reports acknowledged: %d, lost: %d.\n", s.FalseBlames, s.ReportsAcked, s.ReportsLost)
	for _, failure := range s.Failures {
		fmt.Fprintln(w, "-", render.Inert(failure))
	}
	return w.Flush()
}
