package render

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"dropsight/internal/api"
)

// Findings writes a table with one row for each finding.
func Findings(w io.Writer, findings []api.Finding) error {
	p := newPage()
	if len(findings) == 0 {
		p.row("No findings.")
	} else {
		p.row("ID", "STATE", "KIND", "STARTED", "FOR", "WHERE", "WHAT")
	}
	for i := range findings {
		f := &findings[i]
		p.row(f.ID, state(f), f.Kind, seconds(f.Started), span(f.LastSeen.Sub(f.Started)), Where(f), What(f))
	}
	return p.writeTo(w)
}

// Feed writes one line whenever a finding appears, or changes in a way that matters to a reader.
type Feed struct {
	W     io.Writer
	shown map[string]string
}

// Show writes f, unless only its counts have changed since it was last shown.
func (feed *Feed) Show(f *api.Finding) error {
	gist := fmt.Sprintf("%-8s  %-12s  %-10s  %s", f.ID, state(f), f.Kind, Where(f))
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
	if f.Acknowledged != nil {
		return string(f.State) + ",acked"
	}
	return string(f.State)
}

// Where names the link, the switch, the host or the shortlist of a finding.
func Where(f *api.Finding) string {
	switch {
	case f.Link != nil:
		return Inert(f.Link.String())
	case f.Device != "":
		return "switch " + Inert(f.Device)
	case f.Host != "":
		return Inert(f.Host)
	case len(f.Suspects) == 1:
		return Inert(f.Suspects[0].String()) + " (suspected)"
	case len(f.Suspects) > 1:
		return fmt.Sprintf("%s or %s", Inert(f.Suspects[0].String()), count(len(f.Suspects)-1, "other"))
	case len(f.Tuples) > 0:
		return fmt.Sprintf("between %s and %s", f.Tuples[0].Src, f.Tuples[0].Dst)
	}
	return "-"
}

// What says in a few words what happened.
func What(f *api.Finding) string {
	var parts []string
	if f.Cause != "" {
		parts = append(parts, Inert(string(f.Cause)))
	}
	switch {
	case len(f.Flips) > 0:
		parts = append(parts, flips(f.Flips))
	case f.Kind == api.Delay:
		parts = append(parts, fmt.Sprintf("%.0f ms late", f.DelayMS))
	case f.LossRate > 0:
		parts = append(parts, percent(f.LossRate)+" lost")
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

// flips names the commonest flipped bit.
func flips(all []api.Flip) string {
	type place struct {
		layer       string
		offset, bit int
	}
	counts := map[place]int{}
	var top place
	for _, f := range all {
		at := place{f.Layer, f.Offset, int(f.Bit)}
		if counts[at] += f.Count; len(counts) == 1 || counts[at] > counts[top] {
			top = at
		}
	}
	text := fmt.Sprintf("%s byte %d bit %d (%s)", Inert(top.layer), top.offset, top.bit, count(counts[top], "flip"))
	if len(counts) > 1 {
		text += " and " + count(len(counts)-1, "other bit")
	}
	return text
}
