package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// An agent waits this long for one node's reply to begin. A large upload gets time to cross a slow link.
const (
	agentTimeout = 8 * time.Second
	perByte      = 50 * time.Microsecond
	// A request past api.MaxUpload is repeated less eagerly.
	perExcessByte = 250 * time.Nanosecond
)

// maxLag bounds how much of one slow reply carries over to the next call.
const maxLag = 2 * time.Second

// Heartbeat sends an agent's state and returns its orders.
func (c *Client) Heartbeat(ctx context.Context, hb *api.Heartbeat) (*api.HeartbeatReply, error) {
	reply, _, err := c.TimedHeartbeat(ctx, hb)
	return reply, err
}

// TimedHeartbeat is Heartbeat, and also says between which moments the reply's Now was read.
// The whole fleet sends heartbeats, so they look for a new leader less eagerly than uploads do.
func (c *Client) TimedHeartbeat(ctx context.Context, hb *api.Heartbeat) (*api.HeartbeatReply, Timing, error) {
	r, err := c.post(ctx, api.PathHeartbeat, hb, 800*time.Millisecond, 250*time.Millisecond)
	if err != nil {
		return nil, Timing{}, err
	}
	var reply api.HeartbeatReply
	if err := api.Unmarshal(r.body, &reply); err != nil {
		return nil, Timing{}, err
	}
	c.timeline.Store(int64(reply.Now.Add(-r.timing.Received)))
	return &reply, r.timing, nil
}

// witness tells collectors that have no leader where the timeline stands. They may all have rebooted.
func (c *Client) witness(header http.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if origin := api.Instant(c.timeline.Load()); origin != 0 && c.failingSince != 0 {
		header.Set(api.TimelineHeader, strconv.FormatInt(int64(origin.Add(clock.Mono())), 10))
	}
}

// Upload returns nil once all the reports are saved. Their encoding must fit in api.MaxWholeUpload.
func (c *Client) Upload(ctx context.Context, reports []api.Report) error {
	_, err := c.post(ctx, api.PathReports, api.Upload{Reports: reports}, 350*time.Millisecond, 60*time.Millisecond)
	return err
}

func (c *Client) post(ctx context.Context, path string, message any, hedge, pause time.Duration) (reply, error) {
	body, err := api.Marshal(message)
	if err != nil {
		return reply{}, err
	}
	excess := time.Duration(max(len(body)-api.MaxUpload, 0)) * perExcessByte
	hedge, pause = hedge+excess, pause+excess
	r, err := c.call(ctx, request{
		method: http.MethodPost, path: path, media: api.ContentCBOR, body: body,
		hedge: hedge + time.Duration(c.backoff.Load()), pause: pause, timeout: agentTimeout + time.Duration(len(body))*perByte,
	})
	if err == nil {
		c.backoff.Store(int64(backoff(r)))
	}
	return r, err
}

// backoff is how much longer than usual the call after r waits before it asks a second node.
// That doubles the work, which must not be a fleet's answer to collectors that are only slow.
func backoff(r reply) time.Duration {
	return min(r.timing.Received-r.timing.Sent, maxLag) + rand.N(min(max(r.spread, 0), agentTimeout)+1)
}
