package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
)

// stallTimeout ends a reply that has begun but makes no progress. A reply that flows may take any time.
const stallTimeout = 5 * time.Second

var (
	errNoAnswer   = errors.New("no answer in time")
	errSuperseded = errors.New("the request went to another node")
)

// reply is a node's answer with a good status.
type reply struct {
	body   []byte
	timing Timing
}

// Timing brackets the moment at which a collector handled a request, on clock.Mono.
// It leaves out connecting, earlier attempts and the transfer of the reply.
type Timing struct {
	Sent, Received time.Duration
	Node           string
}

// attempt sends the call's request to one node.
func (s *search) attempt(ctx context.Context, node string) (reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(s.timeout, func() { cancel(errNoAnswer) })
	defer watchdog.Stop()

	var sent, received atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			sent.Store(int64(clock.Mono()))
			if s.once && !s.claim(node) {
				cancel(errSuperseded)
				info.Conn.Close() // cancelling alone does not keep the request off the wire
			}
		},
		GotFirstResponseByte: func() { received.Store(int64(clock.Mono())) },
	})
	req, err := http.NewRequestWithContext(ctx, s.method, "https://"+node+s.path, bytes.NewReader(s.body))
	if err != nil {
		return reply{}, err
	}
	req.Header = http.Header{"Content-Type": {s.media}, "Accept": {s.media}, "User-Agent": nil}
	if !s.once {
		req.Header["Idempotency-Key"] = nil // not sent; lets the transport redial if an idle connection was closed
	}
	resp, err := s.client.transport.RoundTrip(req)
	if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()

	good := resp.StatusCode/100 == 2
	var body bytes.Buffer
	_, err = body.ReadFrom(progress{resp.Body, func() {
		watchdog.Reset(stallTimeout)
		if good {
			s.heard.Store(int64(clock.Mono()))
		}
	}})
	if err != nil {
		return reply{}, err
	}
	if !good {
		return reply{}, newRefusal(resp, body.Bytes())
	}
	return reply{body.Bytes(), Timing{time.Duration(sent.Load()), time.Duration(received.Load()), node}}, nil
}

// progress calls note before each read.
type progress struct {
	io.Reader
	note func()
}

func (p progress) Read(b []byte) (int, error) {
	p.note()
	return p.Reader.Read(b)
}
