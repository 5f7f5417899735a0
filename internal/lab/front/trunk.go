// Package front holds a played fleet's connections to the collectors, in processes other than the player's.
//
// One process has too few open files for tens of thousands of hosts, and one machine too few cores for their system calls.
// So the player keeps one TCP connection to each front, a trunk, and the front keeps one to a collector for each of the player's.
// The bytes are the agents' own TLS, which a front cannot read.
package front

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// A frame on a trunk is a line's number, a kind, and the length of what follows.
const frameHeader = 4 + 1 + 4

type frameKind byte

const (
	openFrame   frameKind = iota // from the player, with a collector's address
	openedFrame                  // from the front
	dataFrame
	closeFrame // with the reason, unless the connection ended well
)

const (
	longestFrame = 1 << 20
	// gather is how long a trunk's writer rests, so that many frames share a system call.
	gather = 200 * time.Microsecond
)

var errTrunk = errors.New("the connection between the player and its front is lost")

// trunk is either end of one. Nothing on it waits for a slow reader: an agent has only a few requests under way.
type trunk struct {
	conn   net.Conn
	filled chan struct{} // holds one if unsent has frames

	mu     sync.Mutex
	unsent []byte
	lines  map[uint32]*line // nil once the trunk is lost
	last   uint32           // the number of the latest line that this end opened
}

func newTrunk(conn net.Conn) *trunk {
	return &trunk{conn: conn, filled: make(chan struct{}, 1), lines: map[uint32]*line{}}
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (t *trunk) send(number uint32, kind frameKind, payload []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines != nil {
		t.unsent = append(binary.BigEndian.AppendUint32(t.unsent, number), byte(kind))
		t.unsent = append(binary.BigEndian.AppendUint32(t.unsent, uint32(len(payload))), payload...)
		raise(t.filled)
	}
}

// run carries frames until the trunk is lost, and then ends all its lines. It calls open for each that the other end opens.
func (t *trunk) run(open func(l *line, address string)) {
	lost := make(chan struct{})
	defer close(lost)
	go t.write(lost)
	t.read(open)
	t.conn.Close()
	t.mu.Lock()
	lines := t.lines
	t.lines = nil
	t.mu.Unlock()
	for _, l := range lines {
		l.end(errTrunk)
	}
}

func (t *trunk) write(lost <-chan struct{}) {
	for frames := []byte(nil); ; time.Sleep(gather) {
		select {
		case <-lost:
			return
		case <-t.filled:
		}
		t.mu.Lock()
		frames, t.unsent = t.unsent, frames[:0]
		t.mu.Unlock()
		if _, err := t.conn.Write(frames); err != nil {
			t.conn.Close()
		}
	}
}

func (t *trunk) read(open func(l *line, address string)) {
	in := bufio.NewReaderSize(t.conn, longestFrame)
	for header := make([]byte, frameHeader); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return
		}
		number, kind, size := binary.BigEndian.Uint32(header), frameKind(header[4]), int(binary.BigEndian.Uint32(header[5:]))
		payload, err := in.Peek(size)
		if err != nil {
			return
		}
		t.mu.Lock()
		l := t.lines[number]
		if kind == openFrame && l == nil && open != nil {
			go open(t.addLine(number), string(payload))
		}
		t.mu.Unlock()
		if l != nil {
			l.take(kind, payload)
		}
		_, _ = in.Discard(size) // it is in the buffer
	}
}

// addLine needs t.mu.
func (t *trunk) addLine(number uint32) *line {
	t.lines[number] = &line{trunk: t, number: number, news: make(chan struct{}, 1)}
	return t.lines[number]
}
