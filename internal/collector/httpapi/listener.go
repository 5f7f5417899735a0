package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"dropsight/internal/clock"
	"dropsight/internal/creds"
)

const (
	// handshakeTimeout allows for the queue that forms when a whole fleet connects.
	handshakeTimeout = 15 * time.Second
	// reserveTimeout keeps callers that say nothing from holding the places that are left for other collectors.
	reserveTimeout = 2 * time.Second
	// peerProtocol is offered by other collectors, whose handshakes skip that queue and may take those places. It grants nothing else.
	peerProtocol = "dropsight-peer"
)

var errFull = errors.New("there is room only for other collectors")

// PeerTLS is for calls to other collectors.
func PeerTLS(c *creds.Credentials) *tls.Config {
	config := c.ClientTLS()
	config.NextProtos = []string{"http/1.1", peerProtocol}
	return config
}

// tlsListener yields connections whose handshake is done, and lets handshakes use only half of the processors.
// Thousands at once, as after a failover, would otherwise starve Raft and the agents that are already connected.
type tlsListener struct {
	net.Listener
	config *tls.Config
	conns  *Conns
	log    *slog.Logger
	ready  chan net.Conn
	ctx    context.Context
	close  context.CancelFunc
}

// NewTLSListener serves TLS on inner, for as many connections as there is room for.
func NewTLSListener(inner net.Listener, config *tls.Config, conns *Conns, log *slog.Logger) net.Listener {
	l := &tlsListener{Listener: inner, config: config, conns: conns, log: log, ready: make(chan net.Conn)}
	l.ctx, l.close = context.WithCancel(context.Background())
	processors := semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
	config.NextProtos = []string{"http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, peerProtocol) {
			return nil, nil
		}
		conn := hello.Conn.(*pacedConn)
		if conn.peersOnly {
			conn.Conn.Close() // a client takes an alert for a refusal of its credentials
			return nil, errFull
		}
		return nil, conn.pace(hello.Context(), processors)
	}
	go l.run()
	return l
}

func (l *tlsListener) run() {
	defer l.close()
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			l.log.Warn("cannot accept a connection", "error", err)
			clock.Sleep(l.ctx, time.Second)
			continue
		}
		if room, peersOnly := l.conns.enter(); room {
			go l.handshake(&pacedConn{Conn: conn, peersOnly: peersOnly, leave: sync.OnceFunc(l.conns.leave)})
		} else {
			conn.Close()
		}
	}
}

func (l *tlsListener) handshake(paced *pacedConn) {
	timeout := handshakeTimeout
	if paced.peersOnly {
		timeout = reserveTimeout
	}
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	conn := tls.Server(paced, l.config)
	err := conn.HandshakeContext(ctx)
	paced.release()
	if err != nil {
		l.log.Debug("handshake failed", "from", paced.RemoteAddr(), "error", err)
		paced.Close()
		return
	}
	select {
	case l.ready <- conn:
	case <-l.ctx.Done():
		paced.Close()
	}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.ready:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// pacedConn holds a slot while its handshake computes, and not while that waits for the peer.
type pacedConn struct {
	net.Conn
	peersOnly bool
	leave     func()
	ctx       context.Context
	held      *semaphore.Weighted // nil unless it holds one of them
}

func (c *pacedConn) pace(ctx context.Context, s *semaphore.Weighted) error {
	err := s.Acquire(ctx, 1)
	if err == nil {
		c.ctx, c.held = ctx, s
	}
	return err
}

func (c *pacedConn) release() {
	if c.held != nil {
		c.held.Release(1)
		c.ctx, c.held = nil, nil
	}
}

func (c *pacedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}

func (c *pacedConn) Read(b []byte) (int, error) {
	ctx, s := c.ctx, c.held
	c.release()
	n, err := c.Conn.Read(b)
	if s != nil && err == nil {
		err = c.pace(ctx, s)
	}
	return n, err
}
