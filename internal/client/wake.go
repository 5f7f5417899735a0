package client

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// declinedPause is how long an agent leaves a node alone that has no room for its wait.
const declinedPause = time.Minute

// Waker holds a request open at an agent's collector, so that the agent hears of news before its next heartbeat is due.
// Where it has no stream to share, it has a connection of its own. Without it the news is only later.
type Waker struct {
	client    *Client
	transport *http.Transport
	replies   chan struct{} // holds one if last is new

	mu     sync.Mutex
	last   api.HeartbeatReply
	node   string // that answered it
	cancel context.CancelFunc
}

// NewWaker returns a Waker that does nothing until Run and Replied are called.
func (c *Client) NewWaker() *Waker {
	return &Waker{client: c, transport: c.transport.Clone(), replies: make(chan struct{}, 1), cancel: func() {}}
}

// Replied takes each heartbeat's reply. The wait follows the heartbeats from node to node, and so leaves one that hangs.
func (w *Waker) Replied(reply *api.HeartbeatReply) {
	w.client.mu.Lock()
	home := w.client.home
	w.client.mu.Unlock()
	if home == "" {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if home != w.node || reply.Name != w.last.Name {
		w.cancel()
	}
	w.node, w.last = home, api.HeartbeatReply{Name: reply.Name, Now: reply.Now, Interval: reply.Interval}
	select {
	case w.replies <- struct{}{}:
	default:
	}
}

// Run calls wake whenever a heartbeat should be sent at once, until ctx ends.
func (w *Waker) Run(ctx context.Context, wake func()) {
	defer w.transport.CloseIdleConnections()
	credentials := w.client.creds.Version()
	for connected := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-w.replies:
		}
		if version := w.client.creds.Version(); version != credentials {
			credentials = version
			w.transport.CloseIdleConnections()
		}
		status, moved := w.wait(ctx, connected)
		switch connected = status/100 == 2 || moved; {
		case status == http.StatusOK:
			select {
			case <-w.replies: // it may be older than the news
			default:
			}
			wake()
		case status/100 > 2:
			w.transport.CloseIdleConnections()
			clock.Sleep(ctx, jitter(declinedPause))
		}
	}
}

// wait makes one request. The status is 0 without an answer, and moved says that Replied cut it short.
func (w *Waker) wait(ctx context.Context, connected bool) (status int, moved bool) {
	w.mu.Lock()
	spread := w.last.Interval / 2
	w.mu.Unlock()
	if !connected {
		clock.Sleep(ctx, rand.N(max(spread, 1))) // a fleet's handshakes must not come all at once
	}
	ctx, cancel := context.WithTimeout(ctx, api.WakeWait+agentTimeout)
	defer cancel()
	w.mu.Lock()
	query := url.Values{"name": {w.last.Name}, "after": {strconv.FormatInt(int64(w.last.Now), 10)}}
	target := "https://" + w.node + api.PathWake + "?" + query.Encode()
	w.cancel = cancel
	w.mu.Unlock()

	req, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return 0, false
	}
	resp, err := w.client.streams.RoundTrip(w.transport, req, false)
	if err != nil {
		return 0, ctx.Err() != nil
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body) // so that the connection can be used again
	return resp.StatusCode, false
}
