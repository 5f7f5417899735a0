package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"
	"unsafe"
)

// Schema fixes a compact form, which names no fields. Saved data depends on all of it, and on the kinds of the fields.
type Schema struct {
	// Fields are the JSON names of each struct's fields. The first seven are the cheapest to mark as set.
	Fields map[reflect.Type][]string
	// Words are strings that take one byte.
	Words []string
	// Relative is a type of integer that is written as its difference from the last one.
	Relative reflect.Type
}

// Compact is the compact form of T, a struct.
//
// A struct is a number whose bits say which fields are set, and then those. Numbers are varints.
// A time is written as its difference from the last one, and an address that has come before as its place among those.
type Compact[T any] struct {
	root  *shape
	words []string
}

// shape is a layout under a schema.
type shape struct {
	*layout
	relative bool
	elem     *shape
	fields   []shapedField // in the schema's order
	unlisted []field
}

type shapedField struct {
	*shape
	offset uintptr
}

// How an address begins. From knownAddress on, the number gives its place among the first keptAddresses.
const (
	noAddress, newIPv4, newIPv6, knownAddress = 0, 1, 2, 3
	keptAddresses                             = 32
)

var errCompact = errors.New("a value in compact form is malformed")

// NewCompact panics if the schema does not fit T.
func NewCompact[T any](s Schema) *Compact[T] {
	l, _ := structAt(new(T))
	if l == nil {
		panic(fmt.Sprintf("%T has a field that package codec cannot handle", new(T)))
	}
	return &Compact[T]{s.shapeOf(l), s.Words}
}

func (s Schema) shapeOf(l *layout) *shape {
	sh := &shape{layout: l, relative: l.typ == s.Relative}
	switch l.kind {
	case bytesKind, byteArrayKind, rawKind:
		panic(fmt.Sprintf("%v has no compact form", l.typ))
	case sliceKind, pointerKind:
		sh.elem = s.shapeOf(l.elem)
	}
	sh.unlisted = slices.Clone(l.fields)
	for _, name := range s.Fields[l.typ] {
		i := slices.IndexFunc(sh.unlisted, func(f field) bool { return f.jsonName == name })
		if i < 0 {
			panic(fmt.Sprintf("%v lacks the field %s, which saved data has", l.typ, name))
		}
		sh.fields = append(sh.fields, shapedField{s.shapeOf(sh.unlisted[i].layout), sh.unlisted[i].offset})
		sh.unlisted = slices.Delete(sh.unlisted, i, i+1)
	}
	return sh
}

// packing is the state that writing and reading a compact form share.
type packing struct {
	data   []byte // written so far, or left to read
	failed bool
	words  []string

	relative, seconds int64 // the last ones
	addresses         [keptAddresses]netip.Addr
	known             int // how many of those
}

func (k *packing) remember(a netip.Addr) {
	if k.known < keptAddresses {
		k.addresses[k.known] = a
		k.known++
	}
}

// Append adds a value's compact form to data. It reports false if the value has something that the schema has no place for.
func (c *Compact[T]) Append(data []byte, v *T) (_ []byte, ok bool) {
	k := packing{data: data, words: c.words}
	k.write(c.root, unsafe.Pointer(v))
	return k.data, !k.failed
}

func (k *packing) writeNumber(n uint64) { k.data = binary.AppendUvarint(k.data, n) }
func (k *packing) writeSigned(n int64)  { k.data = binary.AppendVarint(k.data, n) }

func (k *packing) write(s *shape, p unsafe.Pointer) {
	switch s.kind {
	case boolKind, uintKind, floatKind:
		k.writeNumber(s.bits(p))
	case intKind:
		n := int64(s.bits(p))
		if s.relative {
			n, k.relative = n-k.relative, n
		}
		k.writeSigned(n)
	case stringKind:
		k.writeString(*(*string)(p))
	case timeKind:
		t := (*time.Time)(p)
		_, offset := t.Zone()
		k.writeSigned(t.Unix() - k.seconds)
		k.data, k.seconds = binary.BigEndian.AppendUint32(k.data, uint32(t.Nanosecond())), t.Unix()
		k.writeSigned(int64(offset))
	case addrKind:
		k.writeAddress(*(*netip.Addr)(p))
	case sliceKind:
		list := (*slice)(p)
		k.failed = k.failed || list.data == nil // only a struct's field can be left out
		k.writeNumber(uint64(list.len))
		for i := range list.len {
			k.write(s.elem, s.elem.at(list.data, i))
		}
	case pointerKind:
		if value := *(*unsafe.Pointer)(p); value != nil {
			k.write(s.elem, value)
		} else {
			k.failed = true
		}
	case structKind:
		k.writeFields(s, p)
	}
}

func (k *packing) writeString(text string) {
	if i := slices.Index(k.words, text); i >= 0 {
		k.writeNumber(uint64(i))
		return
	}
	k.writeNumber(uint64(len(k.words) + len(text)))
	k.data = append(k.data, text...)
}

func (k *packing) writeAddress(a netip.Addr) {
	switch i := slices.Index(k.addresses[:k.known], a); {
	case !a.IsValid():
		k.writeNumber(noAddress)
	case i >= 0:
		k.writeNumber(knownAddress + uint64(i))
	default:
		form := byte(newIPv6)
		if a.Is4() {
			form = newIPv4
		}
		k.data, _ = a.AppendBinary(append(k.data, form)) // it cannot fail
		k.failed = k.failed || a.Zone() != ""
		k.remember(a)
	}
}

func (k *packing) writeFields(s *shape, p unsafe.Pointer) {
	for _, f := range s.unlisted {
		k.failed = k.failed || !f.isZero(unsafe.Add(p, f.offset))
	}
	var set uint64
	for i, f := range s.fields {
		if !f.isZero(unsafe.Add(p, f.offset)) {
			set |= 1 << i
		}
	}
	k.writeNumber(set)
	for i, f := range s.fields {
		if set&(1<<i) != 0 {
			k.write(f.shape, unsafe.Add(p, f.offset))
		}
	}
}

func (l *layout) isZero(p unsafe.Pointer) bool {
	switch l.kind {
	case boolKind, intKind, uintKind, floatKind:
		return l.bits(p) == 0
	case stringKind, addrKind:
		return l.isEmpty(p)
	case structKind:
		return !slices.ContainsFunc(l.fields, func(f field) bool { return !f.isZero(unsafe.Add(p, f.offset)) })
	}
	return l.isNull(p)
}

// Read fills a zero value from what Append added.
func (c *Compact[T]) Read(data []byte, v *T) error {
	k := packing{data: data, words: c.words}
	if k.read(c.root, unsafe.Pointer(v)); k.failed || len(k.data) > 0 {
		return errCompact
	}
	return nil
}

// readBytes returns zeros once the data has run out. n must be small, or else no more than is left.
func (k *packing) readBytes(n int) (taken []byte) {
	if n > len(k.data) {
		k.data, k.failed = nil, true
		return make([]byte, n)
	}
	taken, k.data = k.data[:n], k.data[n:]
	return taken
}

func (k *packing) readNumber() uint64 {
	n, size := binary.Uvarint(k.data)
	if size <= 0 {
		k.data, k.failed = nil, true
		return 0
	}
	k.data = k.data[size:]
	return n
}

func (k *packing) readSigned() int64 {
	n := k.readNumber()
	return int64(n>>1) ^ -int64(n&1)
}

// within returns n if it is no more than most, and otherwise fails.
func (k *packing) within(n uint64, most int) int {
	if n > uint64(most) {
		k.data, k.failed = nil, true
		return 0
	}
	return int(n)
}

func (k *packing) read(s *shape, p unsafe.Pointer) {
	switch s.kind {
	case boolKind:
		*(*bool)(p) = k.readNumber() != 0
	case uintKind, floatKind:
		s.setBits(p, k.readNumber())
	case intKind:
		n := k.readSigned()
		if s.relative {
			k.relative += n
			n = k.relative
		}
		s.setBits(p, uint64(n))
	case stringKind:
		if n := k.readNumber(); n < uint64(len(k.words)) {
			*(*string)(p) = k.words[n]
		} else {
			*(*string)(p) = string(k.readBytes(k.within(n-uint64(len(k.words)), len(k.data))))
		}
	case timeKind:
		*(*time.Time)(p) = k.readTime()
	case addrKind:
		*(*netip.Addr)(p) = k.readAddress()
	case sliceKind:
		n := k.within(k.readNumber(), len(k.data))
		first := s.makeSlice(p, n)
		for i := range n {
			k.read(s.elem, s.elem.at(first, i))
		}
	case pointerKind:
		k.read(s.elem, s.makePointer(p))
	case structKind:
		set := k.readNumber()
		k.failed = k.failed || set>>len(s.fields) != 0
		for i, f := range s.fields {
			if set&(1<<i) != 0 {
				k.read(f.shape, unsafe.Add(p, f.offset))
			}
		}
	}
}

func (k *packing) readTime() time.Time {
	k.seconds += k.readSigned()
	t := time.Unix(k.seconds, int64(binary.BigEndian.Uint32(k.readBytes(4))))
	if offset := k.readSigned(); offset != 0 {
		return t.In(time.FixedZone("", int(offset)))
	}
	return t.UTC()
}

func (k *packing) readAddress() (a netip.Addr) {
	switch form := k.within(k.readNumber(), knownAddress+k.known-1); form {
	case noAddress:
		return a
	case newIPv4:
		a = netip.AddrFrom4([4]byte(k.readBytes(4)))
	case newIPv6:
		a = netip.AddrFrom16([16]byte(k.readBytes(16)))
	default:
		return k.addresses[form-knownAddress]
	}
	k.remember(a)
	return a
}
