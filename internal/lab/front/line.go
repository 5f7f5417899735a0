package front

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// line is either end of one connection on a trunk. It is a net.Conn without deadlines, for one reader at a time.
type line struct {
	trunk  *trunk
	number uint32
	news   chan struct{} // holds one if the rest has changed

	mu     sync.Mutex
	opened bool
	unread bytes.Buffer
	ended  error
}

func (l *line) take(kind frameKind, payload []byte) {
	switch {
	case kind == closeFrame && len(payload) == 0:
		l.end(io.EOF)
	case kind == closeFrame:
		l.end(errors.New(string(payload)))
	default:
		l.mu.Lock()
		defer l.mu.Unlock()
		l.opened = true
		l.unread.Write(payload)
		raise(l.news)
	}
}

// end reports whether the line was still open.
func (l *line) end(why error) bool {
	l.trunk.mu.Lock()
	delete(l.trunk.lines, l.number)
	l.trunk.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended != nil {
		return false
	}
	l.ended = why
	raise(l.news)
	return true
}

func (l *line) state() (opened bool, ended error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.opened, l.ended
}

func (l *line) Read(p []byte) (int, error) {
	for {
		l.mu.Lock()
		n, _ := l.unread.Read(p) // its only error is that it is empty
		ended := l.ended
		l.mu.Unlock()
		switch {
		case n > 0 || len(p) == 0:
			return n, nil
		case ended != nil:
			return 0, ended
		}
		<-l.news
	}
}

func (l *line) Write(p []byte) (int, error) {
	if _, ended := l.state(); ended != nil {
		return 0, net.ErrClosed
	}
	for piece := range slices.Chunk(p, longestFrame) {
		l.trunk.send(l.number, dataFrame, piece)
	}
	return len(p), nil
}

func (l *line) Close() error {
	l.closeFor(nil)
	return nil
}

// closeFor tells the other end why, unless that is nil.
func (l *line) closeFor(why error) {
	var reason []byte
	if why != nil {
		reason = []byte(why.Error())
	}
	if l.end(net.ErrClosed) {
		l.trunk.send(l.number, closeFrame, reason)
	}
}

func (l *line) LocalAddr() net.Addr              { return l.trunk.conn.LocalAddr() }
func (l *line) RemoteAddr() net.Addr             { return l.trunk.conn.RemoteAddr() }
func (l *line) SetDeadline(time.Time) error      { return nil }
func (l *line) SetReadDeadline(time.Time) error  { return nil }
func (l *line) SetWriteDeadline(time.Time) error { return nil }
