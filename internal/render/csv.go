package render

import (
	"cmp"
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"dropsight/internal/api"
)

// FindingsCSV writes a header, and one row for each finding.
func FindingsCSV(w io.Writer, findings []api.Finding) error {
	rows := [][]string{{
		"id", "state", "severity", "kind", "started", "last_seen", "seconds", "where", "what",
		"from_device", "from_port", "to_device", "to_port", "suspects", "device", "host", "cause", "ending",
		"loss_rate", "harmed", "delay_ms", "acknowledged_by", "note", "why", "loss_rate_peak",
	}}
	moment := func(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
	number := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	for i := range findings {
		f := &findings[i]
		link, ack := cmp.Or(f.Link, &api.Link{}), cmp.Or(f.Acknowledged, &api.Acknowledgement{})
		var suspects []string
		for _, l := range f.Suspects {
			suspects = append(suspects, l.String())
		}
		rows = append(rows, []string{
			cell(f.ID), cell(f.State), cell(f.Graded()), cell(f.Kind), moment(f.Started), moment(f.LastSeen),
			number(float64(f.LastSeen.Sub(f.Started).Milliseconds()) / 1000), cell(Where(f)), cell(What(f)),
			cell(link.FromDevice), cell(link.FromPort), cell(link.ToDevice), cell(link.ToPort), cell(strings.Join(suspects, ", ")),
			cell(f.Device), cell(f.Host), cell(f.Cause), cell(f.Ending),
			number(f.LossRate), strconv.Itoa(f.Harmed), number(f.DelayMS), cell(ack.By), cell(ack.Note), cell(f.Why),
			number(f.LossRatePeak),
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}

var (
	// formula finds where one could begin: at the start, or after the semicolon at which some locales split a row.
	formula = regexp.MustCompile(`(^|;)([\s\pZ"]*[=+\-@＝＋－＠])`)
	// value is text that would turn into a number, a date or a truth value, such as the id 12e345678901 or the port 1/1.
	value = regexp.MustCompile(`(?i)^\s*([\d\s.,:/%$()-]+(e[+-]?\d+|[ap]m)?|true|false|(jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec)[\s/-]?\d+)\s*$`)
)

// cell returns text in a form that a spreadsheet leaves as it is, on one line.
func cell[T ~string](text T) string {
	s := formula.ReplaceAllString(Inert(string(text)), "$1'$2")
	if value.MatchString(s) {
		return "'" + s
	}
	return s
}
