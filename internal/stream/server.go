package stream

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"
)

const switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"

// Server answers the requests on streams.
type Server struct {
	Handler http.Handler
	Log     *slog.Logger
	// A stream ends if no request arrives for Timeout, or a reply takes as long to leave.
	Timeout time.Duration

	mu      sync.Mutex
	streams map[*served]bool
	closed  bool
}

// served is a server's end of a stream.
type served struct {
	*Server
	conn   net.Conn
	ctx    context.Context // has the values of the first request's
	end    context.CancelFunc
	tls    *tls.ConnectionState
	remote string
	calls  chan struct{} // holds one for each that is under way
}

// Carries reports whether a request came on a stream.
func Carries(r *http.Request) bool { return r.Proto == protocol }

// Offer tells a client that it may ask for streams.
func Offer(w http.ResponseWriter) { w.Header().Set("Upgrade", protocol) }

// Wanted reports whether a request asks for a stream, and may be the first on one.
func Wanted(r *http.Request) bool {
	return r.Header.Get("Upgrade") == protocol && !Carries(r) && 0 <= r.ContentLength && r.ContentLength <= MaxBody
}

// Accept turns the connection of a request that is Wanted into a stream, and answers the request there.
func (s *Server) Accept(w http.ResponseWriter, r *http.Request) {
	first := frame{first: r.Method + " " + r.URL.RequestURI(), header: r.Header, bodySize: r.ContentLength}
	body, err := first.readBody(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	c := &served{Server: s, conn: conn, tls: r.TLS, remote: r.RemoteAddr, calls: make(chan struct{}, maxCalls)}
	c.ctx, c.end = context.WithCancel(context.WithoutCancel(r.Context()))
	if early := buffered.Reader.Buffered() > 0; early || !s.add(c) {
		conn.Close()
		return
	}
	c.write([]byte(switching))
	go c.serve(first, body) // the HTTP server's goroutine and buffers can go
}

func (s *Server) add(c *served) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams == nil {
		s.streams = map[*served]bool{}
	}
	if !s.closed {
		s.streams[c] = true
	}
	return !s.closed
}

// Shutdown takes no more streams, and ends those that it has once ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.mu.Lock()
	s.closed = true
	open := len(s.streams)
	s.mu.Unlock()
	if open > 0 {
		<-ctx.Done()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.streams {
		go c.conn.Close() // TLS says goodbye, which may have to wait
	}
}

func (c *served) serve(f frame, body []byte) {
	var prefix [prefixSize]byte
	for err := error(nil); err == nil; {
		c.calls <- struct{}{}
		go c.answer(f, body)
		_ = c.conn.SetReadDeadline(time.Now().Add(c.Timeout)) // the read then fails too
		if f, err = readFrame(c.conn, &prefix); err == nil {
			body, err = f.readBody(c.conn)
		}
	}
	c.end()
	c.conn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.streams, c)
}

func (c *served) answer(f frame, body []byte) {
	defer func() {
		if cause := recover(); cause != nil {
			c.Log.Error("a request's handler failed", "cause", cause, "stack", string(debug.Stack()))
			c.conn.Close()
		}
		<-c.calls
	}()
	method, target, _ := strings.Cut(f.first, " ")
	path, query, _ := strings.Cut(target, "?")
	r := http.Request{
		Method: method, URL: &url.URL{Path: path, RawQuery: query}, Proto: protocol, Header: f.header,
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: f.bodySize, TLS: c.tls, RemoteAddr: c.remote,
	}
	w := reply{header: http.Header{}}
	c.Handler.ServeHTTP(&w, r.WithContext(c.ctx))
	status := strconv.Itoa(cmp.Or(w.status, http.StatusOK))
	head := frame{call: f.call, first: status, header: w.header, bodySize: int64(len(w.body))}
	c.write(append(head.encode(), w.body...))
	if w.status == http.StatusUnauthorized && w.header.Get("Connection") == "close" {
		c.conn.Close() // any other client closes it once its other calls are done
	}
}

// write is safe for concurrent use, as a connection writes all of one call's bytes before another's.
func (c *served) write(data []byte) {
	_ = c.conn.SetWriteDeadline(time.Now().Add(c.Timeout)) // the write then fails too
	if _, err := c.conn.Write(data); err != nil {
		c.conn.Close()
	}
}

// reply is an http.ResponseWriter.
type reply struct {
	header http.Header
	status int
	body   []byte
}

func (w *reply) Header() http.Header    { return w.header }
func (w *reply) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *reply) Write(data []byte) (int, error) {
	w.body = append(w.body, data...)
	return len(data), nil
}
