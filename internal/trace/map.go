package trace

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"dropsight/internal/api"
	"dropsight/internal/wire"
)

// Map remembers the paths of a fixed set of five-tuples, which the caller numbers.
// It keeps only the hops that the topology does not fix, so most entries cost one reply and eight bytes.
type Map struct {
	// Wary drops a rack's entries when a new trace contradicts one, and all entries when that happens twice running.
	Wary bool

	maxAge  time.Duration
	entries []entry
	paths   []api.Path // the distinct ones, without times
	numbers map[keyHops]uint32
	next    int // the entry that has waited longest for its refresh

	distrusted   map[int]uint32 // by rack: entries from before this second are void
	allFrom      uint32
	contradicted bool // by the last trace that had an entry to compare with
}

type entry struct {
	second uint32
	path   uint32 // one more than its place in paths
}

type keyHops struct {
	asked, length uint16
	hops          [2]netip.Addr
}

// NewMap returns an empty map of n five-tuples. They are refreshed in the order of their numbers.
func NewMap(n int, maxAge time.Duration) *Map {
	return &Map{maxAge: maxAge, entries: make([]entry, n), numbers: map[keyHops]uint32{}, distrusted: map[int]uint32{}}
}

func second(at api.Instant) uint32 { return uint32(at.Sub(0)/time.Second + 1<<30) }

func (e entry) at() api.Instant {
	return api.Instant(0).Add(time.Duration(int64(e.second)-1<<30) * time.Second)
}

// Has reports whether five-tuple i has an entry that is still believed.
func (m *Map) Has(i int, route Route, now api.Instant) bool {
	e := m.entries[i]
	return e.path != 0 && now.Sub(e.at()) <= m.maxAge && e.second >= max(m.allFrom, m.distrusted[route.Rack])
}

// Path returns the path of five-tuple i, dated when it was traced.
func (m *Map) Path(i int, route Route, now api.Instant) (api.Path, bool) {
	if !m.Has(i, route, now) {
		return api.Path{}, false
	}
	p := m.paths[m.entries[i].path-1]
	p.At, p.Hops = m.entries[i].at(), slices.Clone(p.Hops)
	return p, true
}

// Learn records a trace of five-tuple i, and reports whether it had all the key hops.
func (m *Map) Learn(i int, route Route, p api.Path) bool {
	key := keyHops{asked: route.KeyHops, length: uint16(len(p.Hops))}
	if key.asked == 0 || bits.OnesCount16(key.asked) > len(key.hops) || bits.Len16(key.asked) > len(p.Hops) {
		return false
	}
	for n, left := 0, key.asked; left != 0; n, left = n+1, left&(left-1) {
		if key.hops[n] = p.Hops[bits.TrailingZeros16(left)]; !key.hops[n].IsValid() {
			return false
		}
	}
	number := m.intern(key)
	if m.Wary && m.Has(i, route, p.At) {
		changed := m.entries[i].path != number
		if changed {
			m.distrusted[route.Rack] = second(p.At)
			if m.contradicted {
				m.allFrom = second(p.At)
			}
		}
		m.contradicted = changed
	}
	m.entries[i] = entry{second(p.At), number}
	return true
}

func (m *Map) intern(key keyHops) uint32 {
	number := m.numbers[key]
	if number == 0 {
		p := api.Path{Asked: key.asked, Hops: make([]netip.Addr, key.length)}
		for n, left := 0, key.asked; left != 0; n, left = n+1, left&(left-1) {
			p.Hops[bits.TrailingZeros16(left)] = key.hops[n]
		}
		m.paths = append(m.paths, p)
		number = uint32(len(m.paths))
		m.numbers[key] = number
	}
	return number
}

// Refresh starts to trace the next five-tuple, and returns its number. The caller passes the result to Learn.
// The trace is nil if the budget has nothing to spare.
func (m *Map) Refresh(tr *Tracer, describe func(i int) (api.Tuple, Route), now api.Instant) (int, *Trace) {
	for range m.entries {
		i := m.next
		tuple, route := describe(i)
		var t *Trace
		if route.KeyHops != 0 {
			if t = tr.start(&Trace{tuple: tuple, route: route, urgency: mapping}, route.KeyHops, now); t == nil {
				break
			}
		}
		if m.next = (i + 1) % len(m.entries); t != nil {
			return i, t
		}
	}
	return 0, nil
}

// Seek makes five-tuple i the next to be refreshed.
func (m *Map) Seek(i int) { m.next = i % len(m.entries) }

// Bytes is about how much memory m holds.
func (m *Map) Bytes() int {
	const perPath = unsafe.Sizeof(api.Path{}) + unsafe.Sizeof(keyHops{}) + wire.MaxDistance*unsafe.Sizeof(netip.Addr{})
	return len(m.entries)*int(unsafe.Sizeof(entry{})) + len(m.paths)*int(perPath)
}
