package render

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// ReportList writes saved reports one at a time, so that a list of any length takes little memory.
type ReportList struct {
	W      io.Writer
	AsJSON bool
	n      int
}

const reportRow = "%-8v  %-23v  %-14v  %-27v  %v\n"

// Add writes one report.
func (l *ReportList) Add(r *api.SavedReport) error {
	var out bytes.Buffer
	if l.n++; l.AsJSON {
		if l.n == 1 {
			out.WriteString("[\n")
		} else {
			out.WriteString(",\n")
		}
		if err := JSONLine(&out, r); err != nil {
			return err
		}
		out.Truncate(out.Len() - 1)
	} else {
		if l.n == 1 {
			fmt.Fprintf(&out, reportRow, "SEQ", "ID", "AGENT", "MADE (AGENT'S CLOCK)", "EVIDENCE")
		}
		fmt.Fprintf(&out, reportRow, r.Seq, r.ID, Inert(r.Agent), millis(r.Wall), Inert(contents(&r.Report)))
	}
	_, err := out.WriteTo(l.W)
	return err
}

// End completes the list.
func (l *ReportList) End() error {
	var end string
	switch {
	case l.AsJSON && l.n == 0:
		end = "[]\n"
	case l.AsJSON:
		end = "\n]\n"
	case l.n == 0:
		end = "No reports.\n"
	}
	_, err := io.WriteString(l.W, end)
	return err
}

func contents(r *api.Report) string {
	var parts []string
	note := func(n int, text string) {
		if n > 0 && !slices.Contains(parts, text) {
			parts = append(parts, text)
		}
	}
	harmed, traced := map[api.Kind]int{}, 0
	for _, h := range r.Hits {
		harmed[h.Kind] += h.Harmed
		if h.Path != nil {
			traced++
		}
	}
	note(harmed[api.Loss], fmt.Sprint(harmed[api.Loss], " lost"))
	note(harmed[api.Corruption], fmt.Sprint(harmed[api.Corruption], " corrupt"))
	note(harmed[api.Delay], fmt.Sprint(harmed[api.Delay], " late"))
	note(traced, count(traced, "path"))
	note(len(r.Recalls), count(len(r.Recalls), "recall"))
	note(len(r.Silences), "total loss")
	note(len(r.Unanswered)+len(r.Unheard), "unanswered peers")
	note(len(r.TestLosses), "lost in tests")
	note(len(r.Tallies), "counts")
	note(len(r.Surveys), count(len(r.Surveys), "survey"))
	for _, e := range r.Host {
		note(1, string(e.Cause))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}
