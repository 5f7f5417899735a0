package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// stallTimeout ends a reply that has begun but makes no progress. A reply that flows may take any time.
const stallTimeout = 5 * time.Second

var (
	errNoAnswer   = errors.New("no answer in time")
	errUnsure     = errors.New("may or may not have carried the request out")
	errSuperseded = errors.New("the request went to another node")
)

// reply is a node's answer with a good status.
type reply struct {
	body   []byte
	timing Timing
	spread time.Duration // see api.SpreadHeader
}

// Timing brackets the moment at which a collector handled a request, on clock.Mono.
// It leaves out connecting, earlier attempts and the transfer of the reply.
type Timing struct {
	Sent, Received time.Duration
	Node           string // the leader
}

// answer is a reply that has begun.
type answer struct {
	*http.Response
	timing   Timing
	watchdog *time.Timer // ends the attempt
}

// attempt sends the call's request to one node. The answer can be read until ctx ends.
func (s *search) attempt(ctx context.Context, node string) (*answer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(s.timeout, func() { cancel(errNoAnswer) })
	defer watchdog.Stop()

	waiting, answered := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer answered()

	var sent, received atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			sent.Store(int64(clock.Mono()))
			if s.watched {
				arrived := receivedFromNow(info.Conn)
				following.Go(func() {
					if s.flows.follow(waiting, node, len(s.body), arrived, func() { watchdog.Reset(s.timeout) }) {
						discardOnClose(info.Conn)
						cancel(errSuperseded)
					}
				})
			}
			// Older collectors change their members without asking for the body, and refuse to do so twice.
			if s.once && (!s.command() || strings.HasPrefix(s.path, api.PathMembers)) && !s.claim(node) {
				cancel(errSuperseded)
				info.Conn.Close() // cancelling alone does not keep the request off the wire
			}
		},
		GotFirstResponseByte: func() { received.Store(int64(clock.Mono())) },
	})
	req, err := http.NewRequestWithContext(ctx, s.method, "https://"+node+s.path, bytes.NewReader(s.body))
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Content-Type": {s.media}, "Accept": {s.media}, "User-Agent": nil}
	if s.command() {
		req.Header.Set("Expect", "100-continue")
		body := &claimingBody{Reader: bytes.NewReader(s.body), claim: func() bool { return s.claim(node) }}
		req.Body, req.GetBody = io.NopCloser(body), nil
		go s.watch(waiting, node, cancel)
	}
	if secret := s.client.secret.Load(); secret != nil && *secret != "" {
		req.Header.Set(api.SecretHeader, *secret)
	}
	s.client.witness(req.Header)
	if !s.once {
		req.Header["Idempotency-Key"] = nil // not sent; lets the transport redial if an idle connection was closed
	}
	resp, err := s.roundTrip(req) //nolint:bodyclose // finish closes it
	if err != nil {
		return nil, err
	}
	leader := cmp.Or(resp.Header.Get(api.LeaderHeader), node)
	return &answer{resp, Timing{time.Duration(sent.Load()), time.Duration(received.Load()), leader}, watchdog}, nil
}

func (s *search) roundTrip(req *http.Request) (*http.Response, error) {
	if s.small {
		return s.client.streams.RoundTrip(s.client.transport, req, true)
	}
	return s.client.transport.RoundTrip(req)
}

// watch ends a command's attempt if the node that took it hangs. One that is only slow still answers other requests.
func (s *search) watch(ctx context.Context, node string, end context.CancelCauseFunc) {
	for clock.Sleep(ctx, time.Second) {
		if holder := s.claimed.Load(); holder != nil && *holder == node && s.client.hangs(ctx, node) {
			end(errNoAnswer)
		}
	}
}

// hangs reports whether a node lets stallTimeout pass without any answer, even that there is no such route.
func (c *Client) hangs(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeoutCause(ctx, stallTimeout, errNoAnswer)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+node+"/v1/alive", nil)
	if err != nil {
		return false
	}
	resp, err := c.transport.RoundTrip(req)
	if err == nil {
		resp.Body.Close()
	}
	return err != nil && errors.Is(context.Cause(ctx), errNoAnswer)
}

// claimingBody is a command's. It leaves only for the first node that asks for it, and a collector does nothing without it.
// So a node that hangs before asking can be passed over, and cannot carry the command out when it wakes.
type claimingBody struct {
	io.Reader
	claim   func() bool
	claimed bool
}

func (b *claimingBody) Read(p []byte) (int, error) {
	if b.claimed = b.claimed || b.claim(); !b.claimed {
		return 0, errSuperseded
	}
	return b.Reader.Read(p)
}

// Read reads the body. Only the time spent waiting for the node counts as a stall.
func (a *answer) Read(b []byte) (int, error) {
	a.watchdog.Reset(stallTimeout)
	defer a.watchdog.Stop()
	return a.Body.Read(b)
}

// finish reads the rest of the answer: into sink if there is one and the status is good.
// final means that no other node should be asked.
func (a *answer) finish(sink io.Writer) (r reply, final bool, err error) {
	defer a.Body.Close()
	good := a.StatusCode/100 == 2
	if good && sink != nil {
		_, err := io.Copy(sink, a)
		return reply{}, true, err
	}
	body, err := io.ReadAll(a)
	if err != nil {
		return reply{}, false, err
	}
	if !good {
		refusal := newRefusal(a.Response, body)
		return reply{}, refusal.final(), refusal
	}
	return reply{body: body, timing: a.timing}, true, nil
}
