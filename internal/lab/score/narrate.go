package score

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/render"
)

// Narrate prints a judged run in order of time: the events with their true times and ports, and every version of each finding.
func Narrate(w io.Writer, r *Run, s *Score) {
	type line struct {
		at   time.Time
		text string
	}
	j := newJudge(r)
	span := func(s Span) string {
		return fmt.Sprintf("%.2f..%.2f", s.Start.Sub(r.Zero).Seconds(), earlier(s.End, r.End).Sub(r.Zero).Seconds())
	}
	var lines []line
	for _, e := range r.Events {
		text := fmt.Sprintf("EVENT %s %s %s %s", e.ID, e.Do, span(e.Span), strings.Join(e.words(), " "))
		for i, f := range j.faults {
			if v := s.Faults[i]; f.ID == e.ID && (f.Probes > 0 || v.Binding) {
				text += fmt.Sprintf("\n%14s%s: %d probes in %d trains", "", f.link, f.Probes, f.Trains)
				if f.Probes > 0 {
					text += " " + span(Span{f.First, f.Last})
				}
				text += fmt.Sprintf(", %d twins, due %t, %s %s", max(len(j.twins[f.link])-1, 0), v.Binding, v.Outcome, v.Finding)
			}
		}
		lines = append(lines, line{e.Start, text})
	}
	for _, h := range j.findings {
		for _, v := range h.versions {
			f := &v.Finding
			text := fmt.Sprintf("  %s %s %s %s %s %s", f.ID, f.State, f.Graded(), f.Kind, span(v.evidence), strings.TrimSpace(f.Host+" "+string(f.Cause)))
			lines = append(lines, line{v.At, text + claims(f)})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return a.at.Compare(b.at) })
	c := r.Scenario
	fmt.Fprintf(w, "  hosts %v, ecmp %d, agg_uplinks %d, parallel %d, %s hash, %s replies, background %g; zero is %s\n", c.Clos.Spec.Hosts, c.Clos.Spec.ECMP,
		c.Clos.Spec.AggUplinks, c.Clos.Spec.Parallel, cmp.Or(c.Hash, "crc"), cmp.Or(c.ReplyAddress, "egress"), c.Background, r.Zero.UTC().Format(time.RFC3339Nano))
	for _, l := range lines {
		fmt.Fprintf(w, "%7.2f %s\n", l.at.Sub(r.Zero).Seconds(), l.text)
	}
	for _, failure := range s.Failures {
		fmt.Fprintln(w, "  -", render.Inert(failure))
	}
	fmt.Fprintln(w)
}

// words gives what an event acts on, but for its links, and how.
func (e *Event) words() []string {
	words := slices.Concat(e.Hosts[:min(len(e.Hosts), 16)], e.Nodes)
	for _, field := range []struct {
		name  string
		value any
		set   bool
	}{
		{"switch", e.Switch, e.Switch != ""}, {"to", e.Victims, e.Victims != nil}, {"links", e.Links, e.Do == "drain" && e.Switch == ""},
		{"rate", e.Rate, e.Rate > 0}, {"per_bit", e.PerBit, e.PerBit > 0}, {"min_bytes", e.MinBytes, e.MinBytes > 0}, {"burst", e.Burst, e.Burst != nil},
		{"tuple_share", e.TupleShare, e.TupleShare > 0}, {"pair_share", e.PairShare, e.PairShare > 0}, {"load", e.Load, e.Load > 0},
		{"queue_ms", e.QueueMS, e.QueueMS > 0}, {"ms", e.MS, e.MS > 0}, {"converge_ms", e.ConvergeMS, e.ConvergeMS > 0}, {"rehash", e.Rehash, e.Rehash != ""},
	} {
		if field.set {
			words = append(words, fmt.Sprintf("%s=%v", field.name, field.value))
		}
	}
	return words
}

// where gives the switch or the first links of a finding.
func where(f *api.Finding) string {
	const most = 6
	switch links := f.Links(); {
	case f.Device != "":
		return "switch " + f.Device
	case len(links) > most:
		return fmt.Sprintf("%v (%d links)", links[:most], len(links))
	case len(links) > 0:
		return fmt.Sprint(links)
	}
	return "no place"
}

// claims gives what a finding says about the fabric.
func claims(f *api.Finding) (text string) {
	const most = 6
	if f.Device != "" || len(f.Links()) > 0 {
		text = where(f)
	}
	if f.Harmed > 0 {
		text += fmt.Sprintf(" %d probes in %d trains, rate %.2g (%.2g..%.2g)", f.Harmed, f.Hits, f.LossRate, f.LossRateLow, f.LossRateHigh)
	}
	if n := len(f.Unreachable); n > 0 {
		text += fmt.Sprintf(" unreachable %v (%d)", f.Unreachable[:min(n, most)], n)
	}
	return text
}
