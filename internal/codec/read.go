package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/netip"
	"reflect"
	"time"
	"unicode/utf8"
	"unsafe"
)

// AlwaysAllowed is the length up to which no string or list is held to its Limits.
const AlwaysAllowed = 64

// Limits bound what Unmarshal takes.
type Limits struct {
	// Text and List give the longest string or list in a field with some name in Go. The entries of a list have no name.
	Text, List func(field string) int
	// Room is the most bytes that all lists may take in memory.
	Room int
}

type reader struct {
	Limits
	data []byte // what is left
}

// Unmarshal fills the zero struct that message points to, or leaves it as it was and reports false.
// It takes only a message whose every field it knows, within the limits, and with no number beyond a float32's range.
func Unmarshal(data []byte, message any, limits Limits) bool {
	l, p := structAt(message)
	if l == nil {
		return false
	}
	target := reflect.ValueOf(message).Elem()
	if !target.IsZero() {
		return false
	}
	r := reader{limits, data}
	if r.value(l, p, "") && len(r.data) == 0 {
		return true
	}
	target.SetZero()
	return false
}

// take returns the next bytes.
func (r *reader) take(n uint64) (taken []byte, ok bool) {
	if n > uint64(len(r.data)) {
		return nil, false
	}
	taken, r.data = r.data[:n], r.data[n:]
	return taken, true
}

// head reads the start of an item of some major type, and returns its value or its length.
func (r *reader) head(major byte) (n uint64, ok bool) {
	data := r.data
	if len(data) == 0 {
		return 0, false
	}
	size := 1
	switch info := data[0] - major; {
	case info < 24:
		n = uint64(info)
	case info == 24 && len(data) > 1:
		n, size = uint64(data[1]), 2
	case info == 25 && len(data) > 2:
		n, size = uint64(binary.BigEndian.Uint16(data[1:])), 3
	case info == 26 && len(data) > 4:
		n, size = uint64(binary.BigEndian.Uint32(data[1:])), 5
	case info == 27 && len(data) > 8:
		n, size = binary.BigEndian.Uint64(data[1:]), 9
	default:
		return 0, false
	}
	r.data = data[size:]
	return n, true
}

// sized returns the content of a string of bytes or of text.
func (r *reader) sized(major byte) (content []byte, ok bool) {
	n, ok := r.head(major)
	if !ok {
		return nil, false
	}
	return r.take(n)
}

// skip passes over an item of one byte, if that is next.
func (r *reader) skip(item byte) bool {
	if len(r.data) == 0 || r.data[0] != item {
		return false
	}
	r.data = r.data[1:]
	return true
}

// value reads into the zero value at p, which is that of a field with some name.
func (r *reader) value(l *layout, p unsafe.Pointer, name string) bool {
	switch l.kind {
	case boolKind:
		*(*bool)(p) = r.skip(trueItem)
		return *(*bool)(p) || r.skip(falseItem)
	case uintKind:
		n, ok := r.head(uintMajor)
		return ok && l.setBits(p, n)
	case intKind:
		if n, ok := r.head(uintMajor); ok {
			return n <= math.MaxInt64 && l.setBits(p, n)
		}
		n, ok := r.head(negativeMajor)
		return ok && n <= math.MaxInt64 && l.setBits(p, ^n)
	case floatKind:
		return r.float(l, p)
	case stringKind:
		text, ok := r.sized(textMajor)
		*(*string)(p) = stringOf(text)
		return ok && utf8.Valid(text) && (len(text) <= AlwaysAllowed || len(text) <= r.Text(name))
	case byteArrayKind:
		content, ok := r.sized(bytesMajor)
		return ok && copy(unsafe.Slice((*byte)(p), l.size), content) == len(content) && len(content) == int(l.size)
	case rawKind:
		return r.raw((*[]byte)(p))
	case addrKind:
		content, ok := r.sized(bytesMajor)
		address, valid := netip.AddrFromSlice(content)
		*(*netip.Addr)(p) = address
		return ok && (valid || len(content) == 0)
	case structKind:
		return r.fields(l, p)
	}
	return r.skip(nullItem) || r.nullable(l, p, name)
}

// nullable is value for the kinds that may be null, and are not.
func (r *reader) nullable(l *layout, p unsafe.Pointer, name string) bool {
	switch l.kind {
	case timeKind:
		text, ok := r.sized(textMajor)
		return ok && readTime(text, (*time.Time)(p))
	case bytesKind:
		content, ok := r.sized(bytesMajor)
		*(*[]byte)(p) = bytes.Clone(content)
		return ok && r.admit(uint64(len(content)), 1, name)
	case pointerKind:
		return r.value(l.elem, l.makePointer(p), name)
	}
	n, ok := r.head(arrayMajor)
	if !ok || n > uint64(len(r.data)) || !r.admit(n, l.elem.size, name) {
		return false
	}
	first := l.makeSlice(p, int(n))
	for i := range int(n) {
		if !r.value(l.elem, l.elem.at(first, i), "") {
			return false
		}
	}
	return true
}

// admit reports whether the limits allow a list of n entries of some size.
func (r *reader) admit(n uint64, size uintptr, name string) bool {
	r.Room -= int(n) * int(size)
	return r.Room >= 0 && (n <= AlwaysAllowed || n <= uint64(r.List(name)))
}

func (r *reader) float(l *layout, p unsafe.Pointer) bool {
	switch item, ok := r.take(1 + uint64(l.size)); {
	case ok && l.size == 4 && item[0] == float32Item:
		*(*uint32)(p) = binary.BigEndian.Uint32(item[1:])
	case ok && l.size == 8 && item[0] == float64Item:
		*(*uint64)(p) = binary.BigEndian.Uint64(item[1:])
	default:
		return false
	}
	return math.Abs(l.float(p)) <= math.MaxFloat32
}

func (r *reader) fields(l *layout, p unsafe.Pointer) bool {
	n, ok := r.head(mapMajor)
	var seen uint64
	for i := 0; ok && n > 0; n-- {
		if i = r.key(l.fields, i); i < 0 || seen&(1<<i) != 0 {
			return false
		}
		f := &l.fields[i]
		ok, seen = r.value(f.layout, unsafe.Add(p, f.offset), f.name), seen|1<<i
		i++
	}
	return ok
}

// key reads one, and returns the index of its field or -1. It is most likely the field at from, or one soon after.
func (r *reader) key(fields []field, from int) int {
	for tried := range fields {
		i := from + tried
		if i >= len(fields) {
			i -= len(fields)
		}
		if key := fields[i].key; len(key) <= len(r.data) && key[0] == r.data[0] && key == string(r.data[:len(key)]) {
			r.data = r.data[len(key):]
			return i
		}
	}
	return -1
}

// raw copies the next item.
func (r *reader) raw(item *[]byte) bool {
	const deepest = 12
	from := r.data
	ok := r.pass(deepest)
	*item = bytes.Clone(from[:len(from)-len(r.data)])
	return ok
}

// pass skips an item that has at most so many levels.
func (r *reader) pass(levels int) bool {
	if len(r.data) == 0 || levels == 0 {
		return false
	}
	first := r.data[0]
	major := first & 0xe0
	n, ok := r.head(major)
	switch major {
	case uintMajor, negativeMajor:
		return ok
	case bytesMajor, textMajor:
		_, whole := r.take(n)
		return ok && whole
	case arrayMajor, mapMajor:
		ok = ok && (n <= AlwaysAllowed || major == arrayMajor && n <= uint64(r.List("")))
		for ; ok && n > 0; n-- {
			ok = r.pass(levels-1) && (major == arrayMajor || r.pass(levels-1))
		}
		return ok
	}
	return ok && (falseItem <= first && first <= nullItem || first == float32Item || first == float64Item)
}

// readTime takes only a time that can be written again.
func readTime(text []byte, t *time.Time) bool {
	const day = 24 * 60 * 60
	if t.UnmarshalText(text) != nil {
		return false
	}
	_, offset := t.Zone()
	return -day < offset && offset < day
}

// stringOf allocates nothing for the words that nearly every hit has.
func stringOf(text []byte) string {
	for _, word := range [...]string{"udp", "loss"} {
		if string(text) == word {
			return word
		}
	}
	return string(text)
}
