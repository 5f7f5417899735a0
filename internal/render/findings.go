package render

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// Findings writes a table with one row for each finding.
func Findings(w io.Writer, findings []api.Finding) error {
	p := newPage()
	if len(findings) == 0 {
		p.row("No findings.")
	} else {
		p.row(findingHeader()...)
	}
	for i := range findings {
		p.row(findingRow(&findings[i])...)
	}
	return p.writeTo(w)
}

// Ranking writes findings in the order given, with their marks.
func Ranking(w io.Writer, ranked []api.Ranked) error {
	if len(ranked) == 0 {
		return Findings(w, nil)
	}
	p := newPage()
	p.row(append([]any{"MARK"}, findingHeader()...)...)
	for _, r := range ranked {
		mark := cmp.Or(string(r.Mark), "-")
		if r.Taken {
			mark = "taken"
		}
		p.row(append([]any{mark}, findingRow(&r.Finding)...)...)
	}
	return p.writeTo(w)
}

func findingHeader() []any {
	return []any{"ID", "STATE", "SEVERITY", "KIND", "STARTED", "FOR", "WHERE", "WHAT"}
}

func findingRow(f *api.Finding) []any {
	return []any{f.ID, state(f), f.Graded(), f.Kind, seconds(f.Started), span(f.LastSeen.Sub(f.Started)), Where(f), What(f)}
}

// Feed writes one line whenever a finding appears, or changes in a way that matters to a reader.
type Feed struct {
	W     io.Writer
	shown map[string]string
}

// Show writes f, unless only its counts have changed since it was last shown.
func (feed *Feed) Show(f *api.Finding) error {
	gist := fmt.Sprintf("%-8s  %-12s  %-8s  %-10s  %s", f.ID, state(f), f.Graded(), f.Kind, Where(f))
	if n := len(f.Verified); n > 0 {
		gist += fmt.Sprintf(" (last test: %s)", f.Verified[n-1].Outcome)
	}
	if feed.shown[f.ID] == gist {
		return nil
	}
	if feed.shown == nil {
		feed.shown = map[string]string{}
	}
	feed.shown[f.ID] = gist
	when := f.LastSeen
	if f.State == api.Open {
		when = f.Started
	}
	_, err := fmt.Fprintln(feed.W, Inert(seconds(when)+"  "+gist+"  "+What(f)))
	return err
}

func state(f *api.Finding) string {
	text := string(f.State)
	if f.Ending == api.Drained {
		text += ",drained"
	}
	if f.Acknowledged != nil {
		text += ",acked"
	}
	return text
}

// Where names the link, the switch, the host or the shortlist of a finding.
func Where(f *api.Finding) string {
	switch links := f.Links(); {
	case f.Device != "" && f.Link == nil:
		return "switch " + Inert(f.Device)
	case f.Host != "" && f.LinkFault() && len(links) > 0:
		return Where(&api.Finding{Link: f.Link, Suspects: f.Suspects}) + " or inside " + Inert(f.Host)
	case f.Link != nil && !isCable(f):
		return Inert(f.Link.String())
	case f.Host != "":
		return Inert(f.Host)
	case isCable(f):
		l := links[0]
		return Inert(fmt.Sprintf("%s:%s <-> %s:%s", l.FromDevice, l.FromPort, l.ToDevice, l.ToPort))
	case len(f.Suspects) == 1:
		return Inert(f.Suspects[0].String()) + " (suspected)"
	case len(f.Suspects) > 1:
		return fmt.Sprintf("%s or %s", Inert(f.Suspects[0].String()), count(len(f.Suspects)-1, "other"))
	case len(f.Unreachable) > 0:
		return Inert(fmt.Sprintf("between %s and %s", f.Unreachable[0].From, f.Unreachable[0].To))
	case len(f.Tuples) > 0:
		return fmt.Sprintf("between %s and %s", f.Tuples[0].Src, f.Tuples[0].Dst)
	}
	return "-"
}

// isCable reports whether the suspects are the two directions of one cable.
func isCable(f *api.Finding) bool {
	return len(f.Suspects) == 2 && f.Suspects[1] == f.Suspects[0].Reverse()
}

// What says in a few words what happened.
func What(f *api.Finding) string {
	var parts []string
	if f.Cause != "" {
		parts = append(parts, Inert(string(f.Cause)))
	}
	switch {
	case len(f.Flips) > 0:
		parts = append(parts, flips(f.AllFlips()))
	case f.Kind == api.Harm:
		parts = append(parts, "lost or very late")
	case f.Kind == api.Corruption:
		parts = append(parts, "corrupted packets")
	case f.Kind == api.Delay:
		parts = append(parts, fmt.Sprintf("%.0f ms late", f.DelayMS))
	case f.LossRate > 0 && f.LossRatePeak > 2*f.LossRate:
		parts = append(parts, percent(f.LossRate)+" lost", "peak "+percent(f.LossRatePeak))
	case f.LossRate > 0:
		parts = append(parts, percent(f.LossRate)+" lost")
	}
	if f.BySize {
		parts = append(parts, "by packet size")
	}
	if n := len(f.Unreachable); n > 0 && (isCable(f) || f.Device != "") && f.Graded() == api.Warning {
		parts = append(parts, "until routes moved off it")
	} else if n > 0 {
		parts = append(parts, Inert(fmt.Sprintf("black hole from %s to %s", f.Unreachable[0].From, f.Unreachable[0].To))+andOthers(n-1, "other pair"))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

// flips names the commonest flip.
func flips(all []api.Flip) string {
	top := slices.MaxFunc(all, func(a, b api.Flip) int { return cmp.Compare(a.Count, b.Count) })
	return fmt.Sprintf("%s byte %d bit %d arrived as %d (%s)%s",
		Inert(top.Layer), top.Offset, top.Bit, top.Value, count(top.Count, "time"), andOthers(len(all)-1, "other flip"))
}

func andOthers(n int, noun string) string {
	if n == 0 {
		return ""
	}
	return " and " + count(n, noun)
}
