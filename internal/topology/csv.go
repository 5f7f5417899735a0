package topology

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"

	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the largest topology file, in bytes. 40,000 servers take about 10 MB.
const MaxSize = 64 << 20

// ErrTooLarge refuses input beyond MaxSize.
var ErrTooLarge = fmt.Errorf("the file is larger than the limit of %d MiB", MaxSize>>20)

// The header must lie this close to the top.
const maxTitleLines = 50

var columns = []string{"device", "role", "port", "address", "peer_device", "peer_port"}

// ReadFile reads a file of at most MaxSize bytes.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxSize+1))
	if len(data) > MaxSize {
		return nil, fmt.Errorf("%s: %w", path, ErrTooLarge)
	}
	return data, err
}

// Load reads a topology file.
func Load(path string) (*Topology, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	t, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// Text turns a file into UTF-8, going by its byte order mark if it has one.
func Text(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(utf.BOMOverride(transform.Nop), data)
	return text, err
}

// Parse reads the contents of a topology file, as a program or a spreadsheet saved it.
func Parse(data []byte) (*Topology, error) {
	rows, err := ParseRows(data)
	if err != nil {
		return nil, err
	}
	return New(rows)
}

// ParseRows is the first half of Parse. It checks each row, but not that they agree.
func ParseRows(data []byte) ([]Row, error) {
	if len(data) > MaxSize {
		return nil, ErrTooLarge
	}
	text, err := Text(data)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(text, []byte("\n")) { // Excel's "CSV (Macintosh)"
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	head, body, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	return head.read(body)
}

// header says how the lines below it are laid out.
type header struct {
	line   int
	comma  rune
	width  int
	places []int // of each of columns
}

func newReader(text []byte, comma rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = comma, -1, true
	r.TrimLeadingSpace = comma != '\t'
	return r
}

// columnName reads "Peer Device" as "peer_device".
func columnName(cell string) string {
	words := strings.FieldsFunc(fold(cell), func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune("_-#", c) })
	return strings.Join(words, "_")
}

// findHeader looks for the first line that names every column, with any of the usual separators.
func findHeader(text []byte) (header, []byte, error) {
	problem := fmt.Errorf("no header line; want the columns %s", strings.Join(columns, ","))
	fewestMissing := len(columns) - 1
	for n := 1; n <= maxTitleLines && len(text) > 0; n++ {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		for _, comma := range ",;\t|" {
			names, _ := newReader(line, comma).Read() // a title need not be CSV
			for i := range names {
				names[i] = columnName(names[i])
			}
			h := header{line: n, comma: comma, width: len(names)}
			var missing []string
			for _, column := range columns {
				place := slices.Index(names, column)
				if place < 0 {
					missing = append(missing, column)
				} else if slices.Contains(names[place+1:], column) {
					return h, nil, fmt.Errorf("line %d: the header has two %s columns", n, column)
				}
				h.places = append(h.places, place)
			}
			if missing == nil {
				return h, text, nil
			}
			if len(missing) < fewestMissing {
				fewestMissing = len(missing)
				problem = fmt.Errorf("line %d: the header lacks %s", n, strings.Join(missing, ", "))
			}
		}
	}
	return header{}, nil, problem
}

func (h *header) read(body []byte) ([]Row, error) {
	var rows []Row
	r := newReader(body, h.comma)
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", h.line+bad.StartLine, bad.Err)
		} else if err != nil {
			return nil, err
		}
		cell := func(column int) string {
			if place := h.places[column]; place < len(cells) {
				return strings.TrimSpace(cells[place])
			}
			return ""
		}
		row := Row{Device: cell(0), Role: cell(1), Port: cell(2), Address: cell(3), PeerDevice: cell(4), PeerPort: cell(5)}
		comment := strings.HasPrefix(row.Device, "#") || strings.HasPrefix(cells[0], "#") && row.check() != nil
		if comment || row == (Row{}) || strings.EqualFold(row.Role, "role") { // the header may repeat
			continue
		}
		line, _ := r.FieldPos(0)
		row.Line = h.line + line
		if len(cells) > h.width && strings.TrimSpace(strings.Join(cells[h.width:], "")) != "" {
			return nil, row.errorf("%d fields, but the header has %d", len(cells), h.width)
		}
		if err := row.check(); err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
}
