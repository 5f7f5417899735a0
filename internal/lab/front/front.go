package front

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"

	"dropsight/internal/dial"
)

// copyBuffer holds most requests. There are two for each connection.
const copyBuffer = 2 << 10

// Serve is a front until ctx ends. It connects to nothing but the collectors.
func Serve(ctx context.Context, listener net.Listener, collectors []string, connect dial.Func) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	open := func(l *line, address string) {
		if !slices.Contains(collectors, address) {
			l.closeFor(fmt.Errorf("%.100q is not among the front's collectors", address))
			return
		}
		conn, err := connect(ctx, "tcp", address)
		if err != nil {
			l.closeFor(err)
			return
		}
		l.trunk.send(l.number, openedFrame, nil)
		go func() { l.closeFor(pass(l, conn)) }()
		_ = pass(conn, l) // the other direction then fails, and says so
		conn.Close()
	}
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			newTrunk(conn).run(open)
		}()
	}
}

// pass hides both ends' own ways of copying, which take a large buffer.
func pass(to io.Writer, from io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, copyBuffer))
	return err
}

// Connect returns what dials collectors through the front at an address, until ctx ends.
func Connect(ctx context.Context, address string) (dial.Func, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("reach the front: %w", err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	t := newTrunk(conn)
	go t.run(nil)
	return t.dial, nil
}

func (t *trunk) dial(ctx context.Context, _, address string) (net.Conn, error) {
	t.mu.Lock()
	if t.lines == nil {
		t.mu.Unlock()
		return nil, errTrunk
	}
	t.last++
	l := t.addLine(t.last)
	t.mu.Unlock()
	t.send(l.number, openFrame, []byte(address))
	for {
		select {
		case <-ctx.Done():
			l.Close()
			return nil, ctx.Err()
		case <-l.news:
		}
		if opened, ended := l.state(); opened {
			return l, nil
		} else if ended != nil {
			return nil, ended
		}
	}
}
