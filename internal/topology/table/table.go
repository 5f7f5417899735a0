// Package table reads the named columns of a CSV file, as a program or a spreadsheet saved it.
package table

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const (
	// The header must lie this close to the top.
	maxTitleLines = 50
	// A field costs 40 bytes of memory however short it is, so rows have a limit of their own.
	maxRowBytes = 256 << 10
	// MaxRows is the most rows in a table, blank ones aside.
	MaxRows = 1_000_000
)

var errLongRow = fmt.Errorf("a row is longer than the limit of %d KiB; look for a missing quote", maxRowBytes>>10)

// ErrTooManyRows refuses a table beyond MaxRows.
var ErrTooManyRows = fmt.Errorf("there are more rows than the limit of %d", MaxRows)

// ErrLacks is Find's error for a header that has some of the columns.
var ErrLacks = errors.New("the header lacks")

// Table is the lines below a header.
type Table struct {
	// TrailingComments lets a comment follow a row. Without it, comments have lines of their own.
	TrailingComments bool

	line   int // of the header
	comma  rune
	names  []string
	places []int // of each wanted column; -1 if it is absent
	body   []byte
}

// Record is one line of a table.
type Record struct {
	Line   int
	Cells  []string // in the order in which the columns were asked for, and only valid during the call
	Hashed bool     // the line starts with #
	Excess error    // it has more fields than the header
}

// rows feeds a csv.Reader, and fails once that has read far beyond the start of a row.
type rows struct {
	text        []byte
	start, next int
}

func (r *rows) Read(p []byte) (int, error) {
	for r.start < r.next && (r.text[r.start] == '\n' || r.text[r.start] == '\r') {
		r.start++
	}
	switch {
	case r.next == len(r.text):
		return 0, io.EOF
	case r.next-r.start > maxRowBytes:
		return 0, errLongRow
	}
	n := copy(p, r.text[r.next:])
	r.next += n
	return n, nil
}

func newReader(text *rows, comma rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = comma, -1, true
	r.TrimLeadingSpace = comma != '\t'
	return r
}

// ColumnName reads "Peer Device" as "peer_device".
func ColumnName(cell string) string {
	if name, _, commented := strings.Cut(cell, " # "); commented && strings.TrimSpace(name) != "" {
		cell = name
	}
	words := strings.FieldsFunc(strings.ToLower(cell), func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune("_-#", c) })
	return strings.Join(words, "_")
}

// Find looks for the first line that names every column but the optional ones, with any of the usual separators.
func Find(text []byte, columns []string, optional ...string) (*Table, error) {
	if !bytes.Contains(text, []byte("\n")) { // Excel's "CSV (Macintosh)"
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	required := slices.DeleteFunc(slices.Clone(columns), func(c string) bool { return slices.Contains(optional, c) })
	problem := fmt.Errorf("no header line; want the columns %s", strings.Join(required, ","))
	mostFound := 1
	var hashed *Table // a header that starts with # counts unless another follows before any row
	for n := 1; n <= maxTitleLines && len(text) > 0; n++ {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		for _, comma := range ",;\t|" {
			names, _ := newReader(&rows{text: line}, comma).Read() // a title need not be CSV
			for i := range names {
				names[i] = ColumnName(names[i])
			}
			t := &Table{line: n, comma: comma, names: names, body: text}
			var missing []string
			found := 0
			for _, column := range columns {
				place := slices.Index(names, column)
				if place < 0 && !slices.Contains(optional, column) {
					missing = append(missing, column)
				} else if slices.Contains(names[place+1:], column) {
					return nil, fmt.Errorf("line %d: the header has two %s columns", n, column)
				}
				if place >= 0 {
					found++
				}
				t.places = append(t.places, place)
			}
			if missing == nil && !isComment(line) {
				return t, nil
			} else if missing == nil {
				hashed = t
				break
			}
			if found > mostFound {
				mostFound = found
				problem = fmt.Errorf("line %d: %w %s", n, ErrLacks, strings.Join(missing, ", "))
			}
		}
		if hashed != nil && hashed.line < n && !isComment(line) && len(bytes.TrimSpace(line)) > 0 {
			break
		}
	}
	if hashed != nil {
		return hashed, nil
	}
	return nil, problem
}

// AddOtherColumns has records hold up to so many of the header's other columns too, and returns their names.
func (t *Table) AddOtherColumns(most int) (names []string) {
	for place, name := range t.names {
		if name != "" && len(names) < most && !slices.Contains(t.places, place) && !slices.Contains(names, name) {
			t.places, names = append(t.places, place), append(names, name)
		}
	}
	return names
}

func isComment(line []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(line), []byte("#")) }

// swallowsRow reports whether a quoted cell goes on through a line that has a whole row's separators, as between two ditto marks.
func (t *Table) swallowsRow(cell string) bool {
	first, rest, _ := strings.Cut(cell, "\n")
	if first = strings.TrimSpace(first); first != "" && !strings.HasPrefix(first, string(t.comma)) {
		return false // the quote does not stand alone
	}
	for line := range strings.Lines(rest) {
		if separator := string(t.comma); strings.Count(line, separator)-strings.Count(line, separator+" ") >= max(len(t.names)-1, 3) {
			return true
		}
	}
	return false
}

// Each calls take for each line, but for blank ones, comments and repeats of the header. An error names its line unless it is take's.
func (t *Table) Each(take func(Record) error) error {
	body := &rows{text: t.withoutComments()}
	r, record := newReader(body, t.comma), Record{Cells: make([]string, len(t.places))}
	for taken := 0; ; {
		body.start = int(r.InputOffset())
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", t.line+bad.StartLine, bad.Err)
		} else if err != nil {
			return fmt.Errorf("line %d: %w", t.line+1+bytes.Count(body.text[:body.start], []byte("\n")), err)
		}
		if i := slices.IndexFunc(cells, t.swallowsRow); i >= 0 {
			line, _ := r.FieldPos(i)
			return fmt.Errorf("line %d: a quote opens a cell that takes in the next row", t.line+line)
		}
		blank, header := true, true
		for i, place := range t.places {
			if record.Cells[i] = ""; place >= 0 && place < len(cells) {
				record.Cells[i] = strings.TrimSpace(cells[place])
				header = header && ColumnName(cells[place]) == t.names[place]
			}
			blank = blank && record.Cells[i] == ""
		}
		if blank || header {
			continue
		}
		if taken++; taken > MaxRows {
			return ErrTooManyRows
		}
		line, _ := r.FieldPos(0)
		record.Line, record.Hashed, record.Excess = t.line+line, strings.HasPrefix(cells[0], "#"), nil
		if width := len(t.names); len(cells) > width && strings.TrimSpace(strings.Join(cells[width:], "")) != "" {
			record.Excess = fmt.Errorf("line %d: %d fields, but the header has %d", record.Line, len(cells), width)
		}
		if err := take(record); err != nil {
			return err
		}
	}
}
