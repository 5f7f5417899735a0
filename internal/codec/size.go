package codec

import "unsafe"

// Size returns about how many bytes a message takes in memory, with all that it points to.
// It returns 0 for a message that this package cannot handle.
func Size(message any) int {
	l, p := structAt(message)
	if l == nil {
		return 0
	}
	return int(l.size) + l.held(p)
}

// held returns the bytes that the value at p points to.
func (l *layout) held(p unsafe.Pointer) (bytes int) {
	switch l.kind {
	case stringKind:
		return len(*(*string)(p))
	case bytesKind, rawKind:
		return (*slice)(p).cap
	case sliceKind:
		list := (*slice)(p)
		for i := 0; i < list.len && l.elem.mayHold(); i++ {
			bytes += l.elem.held(l.elem.at(list.data, i))
		}
		return bytes + list.cap*int(l.elem.size)
	case pointerKind:
		if value := *(*unsafe.Pointer)(p); value != nil {
			return int(l.elem.size) + l.elem.held(value)
		}
	case structKind:
		for i := range l.fields {
			if f := &l.fields[i]; f.mayHold() {
				bytes += f.held(unsafe.Add(p, f.offset))
			}
		}
	}
	return bytes
}

func (l *layout) mayHold() bool {
	return l.kind > floatKind && l.kind != addrKind && l.kind != timeKind
}
