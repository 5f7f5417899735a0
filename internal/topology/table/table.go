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

// The header must lie this close to the top.
const maxTitleLines = 50

// ErrLacks is Find's error for a header that has some of the columns.
var ErrLacks = errors.New("the header lacks")

// Table is the lines below a header.
type Table struct {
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

func newReader(text []byte, comma rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = comma, -1, true
	r.TrimLeadingSpace = comma != '\t'
	return r
}

// columnName reads "Peer Device" as "peer_device".
func columnName(cell string) string {
	words := strings.FieldsFunc(strings.ToLower(cell), func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune("_-#", c) })
	return strings.Join(words, "_")
}

// Find looks for the first line that names every column but the optional ones, with any of the usual separators.
func Find(text []byte, columns []string, optional ...string) (*Table, error) {
	if !bytes.Contains(text, []byte("\n")) { // Excel's "CSV (Macintosh)"
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	problem := fmt.Errorf("no header line; want the columns %s", strings.Join(columns, ","))
	mostFound := 1
	for n := 1; n <= maxTitleLines && len(text) > 0; n++ {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		for _, comma := range ",;\t|" {
			names, _ := newReader(line, comma).Read() // a title need not be CSV
			for i := range names {
				names[i] = columnName(names[i])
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
			if missing == nil {
				return t, nil
			}
			if found > mostFound {
				mostFound = found
				problem = fmt.Errorf("line %d: %w %s", n, ErrLacks, strings.Join(missing, ", "))
			}
		}
	}
	return nil, problem
}

// Each calls take for each line, but for blank ones and repeats of the header. An error names its line unless it is take's.
func (t *Table) Each(take func(Record) error) error {
	r, record := newReader(t.body, t.comma), Record{Cells: make([]string, len(t.places))}
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", t.line+bad.StartLine, bad.Err)
		} else if err != nil {
			return err
		}
		blank, header := true, true
		for i, place := range t.places {
			if record.Cells[i] = ""; place >= 0 && place < len(cells) {
				record.Cells[i] = strings.TrimSpace(cells[place])
				header = header && columnName(cells[place]) == t.names[place]
			}
			blank = blank && record.Cells[i] == ""
		}
		if blank || header {
			continue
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
