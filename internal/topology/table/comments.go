package table

import (
	"bytes"
	"regexp"
	"slices"
)

var (
	// A # starts a comment if there is a space on either side, but for a number or a letter as in "Slot #2".
	commentMark = regexp.MustCompile(`^#(\s|$)`)
	remark      = regexp.MustCompile(`^\s*#\s+[^\d\s]`)
	numbering   = regexp.MustCompile(`^#(\d\S*|\pL)\s*$`)
)

// withoutComments returns the body with its comments left out, and its lines in their places. A quote in a comment opens nothing.
func (t *Table) withoutComments() []byte {
	if !bytes.Contains(t.body, []byte("#")) {
		return t.body
	}
	out, s := make([]byte, 0, len(t.body)), scanner{Table: t}
	for line := range bytes.Lines(t.body) {
		text := bytes.TrimRight(line, "\r\n")
		out = append(append(out, text[:s.comment(text)]...), line[len(text):]...)
	}
	return out
}

// scanner follows quotes and fields from line to line.
type scanner struct {
	*Table
	quoted bool
	field  int
}

// comment returns where the line's comment starts, or its length.
func (s *scanner) comment(line []byte) int {
	comma := byte(s.comma)
	if !s.quoted {
		if s.field = 0; isComment(line) && !s.hashedRow(line) {
			return 0
		}
	}
	const maxMarks = 64 // each costs a pass over the line
	marks := 0
	for i, c := range line {
		switch {
		case c == '"':
			s.quoted = !s.quoted
		case s.quoted:
		case c == comma:
			s.field++
		case c == '#' && i > 0 && s.TrailingComments && marks < maxMarks:
			if marks++; s.endsRow(line, i) {
				return i
			}
		}
	}
	return len(line)
}

// endsRow reports whether the # at i starts a comment. In the midst of a full row it is text.
func (s *scanner) endsRow(line []byte, i int) bool {
	comma, last := byte(s.comma), len(s.names)-1
	cell, _, _ := bytes.Cut(line[i:], []byte{comma})
	spaced := (line[i-1] == ' ' || line[i-1] == '\t' && comma != '\t') && !numbering.Match(cell)
	marked := spaced || commentMark.Match(cell) || s.field > last
	fields := bytes.Count(line[i:], []byte{comma})
	if prose := []byte{comma, ' '}; s.field > 0 && slices.Contains(s.places, s.field) && !bytes.Contains(line[:i], prose) {
		fields -= bytes.Count(line[i:], prose) // the row itself has no space after its separators
	}
	return marked && (s.field >= last || s.field+fields < last)
}

// hashedRow reports whether a line that starts with # may be a row, as one is whose first column numbers tickets.
func (t *Table) hashedRow(line []byte) bool {
	first, _, more := bytes.Cut(line, []byte{byte(t.comma)})
	if slices.Contains(t.places, 0) && len(first) > 0 || remark.Match(first) {
		return false
	}
	cells, err := newReader(&rows{text: line}, t.comma).Read()
	return more && !bytes.ContainsAny(first, ` "`) || err == nil && len(cells) >= len(t.names)
}
