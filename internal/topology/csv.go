package topology

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"dropsight/internal/topology/table"
)

const (
	// MaxSize is the largest topology file, in bytes. 40,000 servers take about 10 MB.
	MaxSize = 64 << 20
	// These bound the tables that grow with their squares.
	maxSwitches, maxHostCables = 16_384, 256
)

// ErrTooLarge refuses input beyond MaxSize.
var ErrTooLarge = fmt.Errorf("the file is larger than the limit of %d MiB", MaxSize>>20)

var columns = []string{"device", "role", "port", "address", "peer_device", "peer_port", "vrf"}

// remark is a comment that a spreadsheet has taken into a field.
var remark = regexp.MustCompile(`[\s\p{Zs}]+#[\s\p{Zs}]+[^\d\s\p{Zs}].*`)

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
	// What CSV wrote has no comments, though a name in it may look like one.
	written := bytes.TrimSuffix(data, MarkWhole(nil))
	if bytes.HasPrefix(written, []byte("device,role,")) && bytes.Contains(written, []byte("#")) {
		if t, err := parseVerbatim(written); err == nil && bytes.Equal(t.CSV(), written) && !t.hashInVRF() {
			return t, nil
		}
	}
	var wrong problems
	rows, err := readRows(data, &wrong, true, "vrf")
	if err != nil {
		return nil, wrong.err(err)
	}
	return build(rows, &wrong)
}

// hashInVRF is how a comment shows that was added to what CSV wrote. In any other column it would differ from the cable's other end.
func (t *Topology) hashInVRF() bool {
	for _, a := range t.addresses {
		if strings.Contains(a.vrf, "#") {
			return true
		}
	}
	return false
}

// parseVerbatim is Parse for a file whose rows end in no comments.
func parseVerbatim(data []byte) (*Topology, error) {
	rows, err := parseRows(data, false, "vrf")
	if err != nil {
		return nil, err
	}
	return New(rows)
}

// ParseRows is the first half of Parse.
func ParseRows(data []byte) ([]Row, error) { return parseRows(data, true, "vrf") }

// ParsePartialRows reads a file that is to be merged with others. It needs only the columns device and port, and roles may be empty.
func ParsePartialRows(data []byte) ([]Row, error) {
	return parseRows(data, true, "role", "address", "peer_device", "peer_port", "vrf")
}

// parseRows checks each row, but not that they agree.
func parseRows(data []byte, trailingComments bool, optional ...string) ([]Row, error) {
	var wrong problems
	rows, err := readRows(data, &wrong, trailingComments, optional...)
	return rows, wrong.err(err)
}

// readRows leaves out the rows that are wrong by themselves. Its error is what kept it from reading them all.
func readRows(data []byte, all *problems, trailingComments bool, optional ...string) (rows []Row, err error) {
	if len(data) > MaxSize {
		return nil, ErrTooLarge
	}
	text, err := Text(data)
	if err != nil {
		return nil, err
	}
	if err := checkMarks(text); err != nil {
		return nil, err
	}
	t, err := table.Find(text, columns, optional...)
	if err != nil {
		return nil, err
	}
	t.TrailingComments = trailingComments
	err = t.Each(func(r table.Record) error {
		c := r.Cells
		for i := range c {
			if trailingComments && strings.Contains(c[i], "#") {
				c[i] = remark.ReplaceAllString(c[i], "")
			}
		}
		row := Row{Device: c[0], Role: c[1], Port: c[2], Address: c[3], PeerDevice: c[4], PeerPort: c[5], VRF: c[6], Line: r.Line}
		complete := row
		if slices.Contains(optional, "role") {
			complete.Role = cmp.Or(row.Role, RoleSwitch)
		}
		wrong := complete.check()
		if comment := strings.HasPrefix(row.Device, "#") || r.Hashed && wrong != nil; comment {
			return nil
		}
		if wrong = cmp.Or(r.Excess, wrong); wrong != nil {
			return all.add(wrong, row.Device)
		}
		rows = append(rows, row)
		return nil
	})
	return rows, err
}
