package stream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"time"
)

// client is an agent's end of a stream.
//
// Once a call has been given up, or the node has asked for that, the stream is retired:
// it takes no new call, and closes when the others have ended.
type client struct {
	conn    net.Conn // only to be shown to traces
	io      io.ReadWriteCloser
	idleFor time.Duration
	writing chan struct{} // holds one while a frame is written

	mu      sync.Mutex
	calls   map[uint32]*call
	next    uint32
	retired bool
	idle    *time.Timer // retires it
}

// call is a request that waits for its reply.
type call struct {
	ctx     context.Context
	number  uint32
	arrived func() // is called when the reply begins, unless it is nil
	done    chan outcome
	unwatch func() bool // stops the watch on its context
}

type outcome struct {
	reply *http.Response
	err   error
}

func newClient(conn net.Conn, upgraded io.ReadWriteCloser, idleFor time.Duration) *client {
	c := &client{conn: conn, io: upgraded, idleFor: idleFor, writing: make(chan struct{}, 1), calls: map[uint32]*call{}}
	c.idle = time.AfterFunc(idleFor, c.retire)
	return c
}

// begin returns nil if the stream is retired.
func (c *client) begin(ctx context.Context) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired {
		return nil
	}
	k := &call{ctx: ctx, number: c.next, done: make(chan outcome, 1)}
	if trace := httptrace.ContextClientTrace(ctx); trace != nil {
		k.arrived = trace.GotFirstResponseByte
	}
	k.unwatch = context.AfterFunc(ctx, func() { c.end(k, true) })
	c.calls[k.number], c.next = k, c.next+1
	c.idle.Stop()
	return k
}

// end forgets a call, and may retire the stream.
func (c *client) end(k *call, retire bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k.unwatch()
	delete(c.calls, k.number)
	c.retired = c.retired || retire
	c.restIfUnused()
}

func (c *client) retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	c.restIfUnused()
}

// restIfUnused needs c.mu.
func (c *client) restIfUnused() {
	switch {
	case len(c.calls) > 0:
	case c.retired:
		c.idle.Stop()
		go c.io.Close() // TLS says goodbye, which may have to wait
	default:
		c.idle.Reset(c.idleFor)
	}
}

// send writes a call's request. If that fails, so does the call.
func (c *client) send(k *call, r *http.Request, body []byte) {
	select {
	case c.writing <- struct{}{}:
		defer func() { <-c.writing }()
	case <-r.Context().Done():
		return
	}
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: c.conn, Reused: true})
	}
	f := frame{call: k.number, first: r.Method + " " + r.URL.RequestURI(), header: r.Header, bodySize: int64(len(body))}
	if _, err := c.io.Write(append(f.encode(), body...)); err != nil {
		c.io.Close()
	}
}

func (k *call) await() (*http.Response, error) {
	select {
	case o := <-k.done:
		return o.reply, o.err
	case <-k.ctx.Done():
		return nil, context.Cause(k.ctx)
	}
}

// read hands out replies until the stream ends, and then fails the calls that are left.
func (c *client) read() {
	var prefix [prefixSize]byte
	var err error
	for err == nil {
		var f frame
		if f, err = readFrame(c.io, &prefix); err == nil {
			err = c.deliver(&f)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.calls {
		k.unwatch()
		k.fail(err)
	}
	c.calls, c.retired = nil, true
	c.restIfUnused()
}

func (k *call) fail(err error) {
	select {
	case k.done <- outcome{err: err}:
	default: // its reply has begun, and reading that fails
	}
}

// deliver reads a reply's body, or has its caller read it.
func (c *client) deliver(f *frame) error {
	c.mu.Lock()
	k := c.calls[f.call]
	c.mu.Unlock()
	status, err := strconv.Atoi(f.first)
	if err != nil {
		return errFrame
	}
	if k == nil {
		_, err := io.CopyN(io.Discard, c.io, f.bodySize)
		return err
	}
	if k.arrived != nil {
		k.arrived()
	}
	reply := &http.Response{StatusCode: status, Header: f.header, ContentLength: f.bodySize, Close: f.header.Get("Connection") == "close"}
	if f.bodySize > MaxBody {
		return c.deliverSlowly(k, reply)
	}
	body, err := f.readBody(c.io)
	if err == nil {
		reply.Body = io.NopCloser(bytes.NewReader(body))
		c.end(k, reply.Close)
		k.done <- outcome{reply: reply}
	}
	return err
}

// deliverSlowly lets the caller see a large body arrive, so that it can tell a slow link from a stall.
// If it gives up, the stream ends.
func (c *client) deliverSlowly(k *call, reply *http.Response) error {
	out, in := io.Pipe()
	defer context.AfterFunc(k.ctx, func() { out.CloseWithError(context.Cause(k.ctx)) })()
	reply.Body = out
	k.done <- outcome{reply: reply}
	_, err := io.CopyN(in, c.io, reply.ContentLength)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	c.end(k, reply.Close || err != nil)
	in.CloseWithError(err)
	return err
}
