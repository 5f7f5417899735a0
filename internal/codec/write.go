package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/netip"
	"sync"
	"time"
	"unsafe"
)

// The top three bits of a CBOR item's first byte, and some whole first bytes.
const (
	uintMajor, negativeMajor, bytesMajor, textMajor, arrayMajor, mapMajor = 0x00, 0x20, 0x40, 0x60, 0x80, 0xa0

	falseItem, trueItem, nullItem, float32Item, float64Item = 0xf4, 0xf5, 0xf6, 0xfa, 0xfb
)

// mostKept bounds a buffer that is used again.
const mostKept = 64 << 10

type writer struct {
	data   []byte
	failed bool
}

var writers = sync.Pool{New: func() any { return new(writer) }}

// Marshal returns the CBOR of the struct that message points to, with times as in RFC 3339, or reports false.
func Marshal(message any) (data []byte, ok bool) {
	l, p := structAt(message)
	if l == nil {
		return nil, false
	}
	w := writers.Get().(*writer)
	w.data, w.failed = w.data[:0], false
	w.value(l, p)
	if cap(w.data) > mostKept {
		return w.data, !w.failed
	}
	defer writers.Put(w)
	return bytes.Clone(w.data), !w.failed
}

func appendHead(data []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(data, major|byte(n))
	case n <= math.MaxUint8:
		return append(data, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(data, major|27), n)
}

func (w *writer) head(major byte, n int) { w.data = appendHead(w.data, major, uint64(n)) }

func (w *writer) sized(major byte, content []byte) {
	w.data = append(appendHead(w.data, major, uint64(len(content))), content...)
}

func (w *writer) value(l *layout, p unsafe.Pointer) {
	if l.isNull(p) {
		w.data = append(w.data, nullItem)
		return
	}
	switch l.kind {
	case boolKind:
		w.data = append(w.data, falseItem+*(*byte)(p))
	case intKind, uintKind:
		if bits := l.bits(p); l.kind == intKind && int64(bits) < 0 {
			w.data = appendHead(w.data, negativeMajor, ^bits)
		} else {
			w.data = appendHead(w.data, uintMajor, bits)
		}
	case floatKind:
		w.float(l, p)
	case stringKind:
		w.head(textMajor, len(*(*string)(p)))
		w.data = append(w.data, *(*string)(p)...)
	case bytesKind:
		w.sized(bytesMajor, *(*[]byte)(p))
	case byteArrayKind:
		w.sized(bytesMajor, unsafe.Slice((*byte)(p), l.size))
	case rawKind:
		w.failed = true // the library checks it
	case timeKind:
		var room [len(time.RFC3339Nano)]byte
		text, err := (*time.Time)(p).AppendText(room[:0])
		w.failed = w.failed || err != nil
		w.sized(textMajor, text)
	case addrKind:
		var room [16]byte
		address, _ := (*netip.Addr)(p).AppendBinary(room[:0]) // it cannot fail
		w.sized(bytesMajor, address)
	case sliceKind:
		s := (*slice)(p)
		w.head(arrayMajor, s.len)
		for i := range s.len {
			w.value(l.elem, l.elem.at(s.data, i))
		}
	case pointerKind:
		w.value(l.elem, *(*unsafe.Pointer)(p))
	case structKind:
		w.fields(l, p)
	}
}

func (w *writer) float(l *layout, p unsafe.Pointer) {
	w.failed = w.failed || !(math.Abs(l.float(p)) <= math.MaxFloat64)
	if l.size == 4 {
		w.data = binary.BigEndian.AppendUint32(append(w.data, float32Item), *(*uint32)(p))
	} else {
		w.data = binary.BigEndian.AppendUint64(append(w.data, float64Item), *(*uint64)(p))
	}
}

func (w *writer) fields(l *layout, p unsafe.Pointer) {
	var kept uint64
	count := 0
	for i := range l.fields {
		if !l.fields[i].isOmitted(p) {
			kept, count = kept|1<<i, count+1
		}
	}
	w.head(mapMajor, count)
	for i := range l.fields {
		if f := &l.fields[i]; kept&(1<<i) != 0 {
			w.data = append(w.data, f.key...)
			w.value(f.layout, unsafe.Add(p, f.offset))
		}
	}
}

func (l *layout) isNull(p unsafe.Pointer) bool {
	switch l.kind {
	case bytesKind, sliceKind, pointerKind:
		return *(*unsafe.Pointer)(p) == nil
	case timeKind:
		return (*time.Time)(p).IsZero()
	}
	return false
}

// isOmitted takes the address of the field's struct.
func (f *field) isOmitted(p unsafe.Pointer) bool {
	return f.omitEmpty && f.isEmpty(unsafe.Add(p, f.offset))
}

func (l *layout) isEmpty(p unsafe.Pointer) bool {
	switch l.kind {
	case boolKind, intKind, uintKind:
		return l.bits(p) == 0
	case floatKind:
		return l.float(p) == 0
	case stringKind:
		return *(*string)(p) == ""
	case bytesKind, sliceKind:
		return (*slice)(p).len == 0
	case byteArrayKind:
		return l.size == 0
	case addrKind:
		return !(*netip.Addr)(p).IsValid()
	case pointerKind:
		return *(*unsafe.Pointer)(p) == nil
	case structKind:
		for i := range l.fields {
			if !l.fields[i].isOmitted(p) {
				return false
			}
		}
		return true
	}
	return false
}
