// Package watch keeps the history of what was watched, and tells from it whether the network harmed a pair of hosts. It does no I/O.
//
// The history is spans of time, on the group's wall clock as findings are. Only exceptions are kept for hosts and links:
// while the fleet has a span of kind kept, whatever has no span of its own was watched.
package watch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

// moment is a time on the wall clock, in microseconds.
type moment int64

const (
	second = moment(time.Second / time.Microsecond)
	day    = 24 * 3600 * second
)

func momentOf(t time.Time) moment { return moment(t.UnixMicro()) }
func (m moment) time() time.Time  { return time.UnixMicro(int64(m)).UTC() }

type span struct{ from, until moment }

func (s span) empty() bool        { return s.until <= s.from }
func (s span) meets(o span) bool  { return s.from <= o.until && o.from <= s.until }
func (s span) within(o span) span { return span{max(s.from, o.from), min(s.until, o.until)} }

// merged returns spans in order, with those joined that are at most so far apart. It reuses their room.
func merged(spans []span, apart moment) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	joined := spans[:0]
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && s.from <= joined[n].until+apart {
			joined[n].until = max(joined[n].until, s.until)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// holes returns the parts of whole that merged spans leave out.
func holes(spans []span, whole span) (left []span) {
	for _, s := range spans {
		if hole := (span{whole.from, s.from}).within(whole); !hole.empty() {
			left = append(left, hole)
		}
		whole.from = max(whole.from, s.until)
	}
	if !whole.empty() {
		left = append(left, whole)
	}
	return left
}

// kind is what a record says. The numbers are saved.
type kind uint8

const (
	kept      kind = 1 // the history is complete
	cabled    kind = 2 // the topology in use; the value is its subject
	recabled  kind = 3 // for an instant: a host's cables changed, or those between switches
	floored   kind = 4 // the value is the smallest loss that shows, as math.Float64bits: on a link, or on all others
	inClasses kind = 5 // the value has a bit for each DSCP that was probed
	upToSize  kind = 6 // the value is the IP length of full-size probes
	// hostUpToSize says that a host's probes were shorter. See hostMTU for the value.
	hostUpToSize kind = 7
	// inECTClasses is as inClasses, for those that were ECN-capable. There is no such record if none was.
	inECTClasses kind = 8

	// The reasons why something was not watched.
	paused     kind = 16
	stopped    kind = 17
	silent     kind = 18
	neverSeen  kind = 19
	unvouched  kind = 20
	unprobed   kind = 21
	unmapped   kind = 22
	leaderless kind = 23
	unshown    kind = 24
	undecided  kind = 25
)

// A subject stands for the name of a host, a link or a topology, in any letter case.
type subject uint64

const fleet subject = 0

func subjectOf(name string) subject {
	sum := sha256.Sum256([]byte(strings.ToLower(name)))
	return subject(binary.BigEndian.Uint64(sum[:]) &^ 1)
}

func linkSubject(l api.Link) subject { return subjectOf(l.String()) | 1 }

// A question needs the records of the fleet and the hosts to know which links' to read, so the two are kept apart.
type shelf int

const (
	ofHosts shelf = iota
	ofLinks
)

func (s subject) shelf() shelf { return shelf(s & 1) }

type fact struct {
	subject subject
	kind    kind
	value   uint64
}

// record is a fact with the time in which it held.
type record struct {
	fact
	span
}

const recordSize = 33

func (r record) appendTo(b []byte) []byte {
	for _, n := range [...]uint64{uint64(r.subject), r.value, uint64(r.from), uint64(r.until)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return append(b, byte(r.kind))
}

func records(page []byte) iter.Seq[record] {
	return func(yield func(record) bool) {
		for number := binary.BigEndian.Uint64; len(page) >= recordSize; page = page[recordSize:] {
			if !yield(record{fact{subject(number(page)), kind(page[32]), number(page[8:])}, span{moment(number(page[16:])), moment(number(page[24:]))}}) {
				return
			}
		}
	}
}
