// Package render writes findings, reports and status for a terminal.
// Whatever came from elsewhere, such as a device's name or a note, stays inert text.
package render

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
)

// Inert spells out whatever in s a terminal would act on: controls, line breaks and direction overrides.
func Inert(s string) string {
	var b strings.Builder
	for _, r := range s {
		if unicode.IsGraphic(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return b.String()
}

// JSON writes v indented.
func JSON(w io.Writer, v any) error { return writeJSON(w, v, "  ") }

// JSONLine writes v on one line.
func JSONLine(w io.Writer, v any) error { return writeJSON(w, v, "") }

// writeJSON also escapes the controls above ASCII, which package json lets through.
func writeJSON(w io.Writer, v any, indent string) error {
	var plain, out bytes.Buffer
	enc := json.NewEncoder(&plain)
	enc.SetIndent("", indent)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		return err
	}
	for _, r := range plain.String() {
		if r < unicode.MaxASCII || unicode.IsGraphic(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	_, err := w.Write(out.Bytes())
	return err
}

// page collects aligned rows. A heading starts a new set of columns.
type page struct {
	text    strings.Builder
	columns *tabwriter.Writer
	indent  string
}

func newPage() *page {
	p := new(page)
	p.columns = tabwriter.NewWriter(&p.text, 0, 0, 2, ' ', 0)
	return p
}

func (p *page) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Inert(fmt.Sprint(cell))
	}
	fmt.Fprintln(p.columns, p.indent+strings.Join(texts, "\t"))
}

// field writes a labelled row, unless the value is empty.
func (p *page) field(label, value string) {
	if value != "" {
		p.row(label, value)
	}
}

// section writes a titled table of n rows, unless n is 0.
func (p *page) section(title string, n int, row func(i int) []any, header ...any) {
	if n == 0 {
		return
	}
	fmt.Fprintf(p.columns, "\n%s\n", title)
	p.indent = "  "
	if len(header) > 0 {
		p.row(header...)
	}
	for i := range n {
		p.row(row(i)...)
	}
	p.indent = ""
}

func (p *page) writeTo(w io.Writer) error {
	p.columns.Flush()
	var out strings.Builder
	for line := range strings.Lines(p.text.String()) {
		out.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	_, err := io.WriteString(w, out.String())
	return err
}

// Times are shown in the local zone.
func seconds(t time.Time) string { return formatTime(t, "2006-01-02 15:04:05 MST") }
func millis(t time.Time) string  { return formatTime(t, "2006-01-02 15:04:05.000 MST") }

func formatTime(t time.Time, layout string) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format(layout)
}

// span writes a duration to the precision that matters at its size.
func span(d time.Duration) string {
	switch {
	case d < time.Minute:
		return fmt.Sprintf("%.1fs", max(d, 0).Seconds())
	case d < time.Hour:
		return d.Round(time.Second).String()
	case d < 48*time.Hour:
		return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
	}
	return fmt.Sprintf("%.1fd", d.Hours()/24)
}

// percent keeps three significant digits and never uses an exponent.
func percent(fraction float64) string { return digits(100*fraction) + "%" }

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}
