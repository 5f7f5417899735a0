package fast

import (
	"encoding/binary"
	"sync"
)

// inbox holds the frames that have crossed the fabric to one host, until its forwarder writes them.
// Any forwarder may put.
type inbox struct {
	mu      sync.Mutex
	limit   int    // bytes
	waiting []byte // frames, each after its length
	spare   []byte
}

// put copies a frame, unless the inbox is full.
func (b *inbox) put(frame []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting)+len(frame) > b.limit {
		return false
	}
	b.waiting = append(binary.NativeEndian.AppendUint32(b.waiting, uint32(len(frame))), frame...)
	return true
}

// take yields the frames that were waiting, oldest first. Only one caller may use it at a time.
func (b *inbox) take(yield func([]byte) bool) {
	b.mu.Lock()
	frames := b.waiting
	b.waiting, b.spare = b.spare[:0], frames
	b.mu.Unlock()
	for len(frames) > 0 {
		end := 4 + binary.NativeEndian.Uint32(frames)
		if !yield(frames[4:end]) {
			return
		}
		frames = frames[end:]
	}
}
