// Package codec reads and writes agents' messages as CBOR, in half the time of a general library, and in a compact form.
//
// It works from a layout that is drawn once for each struct type, so a new field needs no code here.
// It handles only the plain case, and says when it has met another. The caller then uses the library,
// whose results it matches byte for byte and value for value. See journal/compact-reports.md.
package codec

import (
	"cmp"
	"encoding"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

type kind uint8

const (
	boolKind kind = iota
	intKind
	uintKind
	floatKind
	stringKind
	bytesKind     // a slice of bytes
	byteArrayKind // an array of them
	rawKind       // cbor.RawMessage
	timeKind
	addrKind
	sliceKind
	pointerKind
	structKind
)

// maxFields is as many as a word has bits.
const maxFields = 64

// layout says how the values of one type lie in memory.
type layout struct {
	kind   kind
	typ    reflect.Type
	size   uintptr
	elem   *layout // of a slice or a pointer
	fields []field // of a struct, in the order of their declaration
}

type field struct {
	*layout
	name      string // in Go
	jsonName  string
	key       string // in CBOR, encoded
	offset    uintptr
	omitEmpty bool
}

// slice is how the runtime lays out any slice.
type slice struct {
	data     unsafe.Pointer
	len, cap int
}

var layouts sync.Map // *layout by type; nil for one that this package cannot handle

// structAt returns the struct that a message points to, or nil unless this package can handle it.
func structAt(message any) (*layout, unsafe.Pointer) {
	v := reflect.ValueOf(message)
	if v.Kind() != reflect.Pointer || v.IsNil() || v.Type().Elem().Kind() != reflect.Struct {
		return nil, nil
	}
	known, ok := layouts.Load(v.Type())
	if !ok {
		known, _ = layouts.LoadOrStore(v.Type(), layoutOf(v.Type().Elem(), nil))
	}
	return known.(*layout), v.UnsafePointer()
}

// layoutOf returns nil for a type that needs the library. within are the types that contain it.
func layoutOf(t reflect.Type, within []reflect.Type) *layout {
	const deepest = 16 // the library reads 32 levels
	if len(within) > deepest || slices.Contains(within, t) {
		return nil
	}
	k, ok := kindOf(t)
	if !ok {
		return nil
	}
	l := &layout{kind: k, typ: t, size: t.Size()}
	switch k {
	case sliceKind, pointerKind:
		l.elem = layoutOf(t.Elem(), append(within, t))
		ok = l.elem != nil && (k == sliceKind || l.elem.kind == structKind || l.elem.kind <= floatKind)
	case structKind:
		l.fields, ok = fieldsOf(t, append(within, t))
	}
	if !ok {
		return nil
	}
	return l
}

var ownEncodings = []reflect.Type{
	reflect.TypeFor[cbor.Marshaler](), reflect.TypeFor[cbor.Unmarshaler](),
	reflect.TypeFor[encoding.BinaryMarshaler](), reflect.TypeFor[encoding.BinaryUnmarshaler](),
}

func kindOf(t reflect.Type) (_ kind, ok bool) {
	switch t {
	case reflect.TypeFor[time.Time]():
		return timeKind, true
	case reflect.TypeFor[netip.Addr]():
		return addrKind, true
	case reflect.TypeFor[cbor.RawMessage]():
		return rawKind, true
	}
	if slices.ContainsFunc(ownEncodings, reflect.PointerTo(t).Implements) {
		return 0, false
	}
	switch t.Kind() {
	case reflect.Bool:
		return boolKind, true
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return intKind, true
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return uintKind, true
	case reflect.Float32, reflect.Float64:
		return floatKind, true
	case reflect.String:
		return stringKind, true
	case reflect.Array:
		return byteArrayKind, t.Elem() == reflect.TypeFor[byte]()
	case reflect.Slice:
		if t.Elem().Kind() == reflect.Uint8 {
			return bytesKind, t.Elem() == reflect.TypeFor[byte]()
		}
		return sliceKind, true
	case reflect.Pointer:
		return pointerKind, true
	}
	return structKind, t.Kind() == reflect.Struct
}

func fieldsOf(t reflect.Type, within []reflect.Type) (fields []field, ok bool) {
	for declared := range t.Fields() {
		tag := cmp.Or(declared.Tag.Get("cbor"), declared.Tag.Get("json"))
		if declared.Anonymous || declared.Name == "_" {
			return nil, false
		}
		if tag == "-" || !declared.IsExported() {
			continue
		}
		f := field{layout: layoutOf(declared.Type, within), name: declared.Name, offset: declared.Offset}
		f.jsonName, _, _ = strings.Cut(cmp.Or(declared.Tag.Get("json"), f.name), ",")
		sameKey := func(other field) bool { return other.key == f.key }
		if !f.takeTag(tag) || f.layout == nil || slices.ContainsFunc(fields, sameKey) {
			return nil, false
		}
		fields = append(fields, f)
	}
	return fields, 0 < len(fields) && len(fields) <= maxFields
}

// takeTag reports whether this package knows all of a tag's options.
func (f *field) takeTag(tag string) bool {
	options := strings.Split(tag, ",")
	name := cmp.Or(options[0], f.name)
	f.key = string(appendHead(nil, textMajor, uint64(len(name)))) + name
	for _, option := range options[1:] {
		switch number, err := strconv.ParseUint(name, 10, 31); {
		case option == "omitempty":
			f.omitEmpty = true
		case option == "keyasint" && err == nil:
			f.key = string(appendHead(nil, uintMajor, number))
		default:
			return false
		}
	}
	return true
}

// at returns the address of the value with an index, among those from p on.
func (l *layout) at(p unsafe.Pointer, i int) unsafe.Pointer { return unsafe.Add(p, uintptr(i)*l.size) }

// makeSlice gives the nil slice at p some zero elements, and returns the first.
func (l *layout) makeSlice(p unsafe.Pointer, n int) unsafe.Pointer {
	if v := reflect.NewAt(l.typ, p).Elem(); n == 0 {
		v.Set(reflect.MakeSlice(l.typ, 0, 0))
	} else {
		v.Grow(n)
	}
	s := (*slice)(p)
	s.len, s.cap = n, n
	return s.data
}

// makePointer points the pointer at p to a new zero value, and returns that.
func (l *layout) makePointer(p unsafe.Pointer) unsafe.Pointer {
	value := reflect.New(l.elem.typ).UnsafePointer()
	*(*unsafe.Pointer)(p) = value
	return value
}

// bits returns a number as it is in memory, with an integer's sign extended.
func (l *layout) bits(p unsafe.Pointer) (bits uint64) {
	switch l.size {
	case 8:
		return *(*uint64)(p)
	case 4:
		bits = uint64(*(*uint32)(p))
	case 2:
		bits = uint64(*(*uint16)(p))
	default:
		bits = uint64(*(*uint8)(p))
	}
	if spare := 64 - 8*l.size; l.kind == intKind {
		return uint64(int64(bits<<spare) >> spare)
	}
	return bits
}

// setBits is the reverse of bits. It reports whether the number fits.
func (l *layout) setBits(p unsafe.Pointer, bits uint64) bool {
	switch l.size {
	case 8:
		*(*uint64)(p) = bits
		return true
	case 4:
		*(*uint32)(p) = uint32(bits)
	case 2:
		*(*uint16)(p) = uint16(bits)
	default:
		*(*uint8)(p) = uint8(bits)
	}
	return l.bits(p) == bits
}

func (l *layout) float(p unsafe.Pointer) float64 {
	if l.size == 4 {
		return float64(*(*float32)(p))
	}
	return *(*float64)(p)
}
