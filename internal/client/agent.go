package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/stream"
)

// An agent waits this long for one node's reply to begin. A large upload gets time to cross a slow link.
const (
	agentTimeout = 8 * time.Second
	perByte      = 50 * time.Microsecond
	// A part is not sent to a second node while it may still be crossing a link of 1 Mbit/s.
	partPerByte = 8 * time.Microsecond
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
	r, err := c.post(ctx, api.PathHeartbeat, hb, pace{hedge: 800 * time.Millisecond, pause: 250 * time.Millisecond})
	c.strain.note(r.timing.Received-r.timing.Sent, err, clock.Mono())
	if err != nil {
		return nil, Timing{}, err
	}
	var reply api.HeartbeatReply
	if err := api.Unmarshal(r.body, &reply); err != nil {
		return nil, Timing{}, err
	}
	// A slow reply, as from a collector that was paused, changes the reading only as far as it must.
	least, most := reply.Now.Add(-r.timing.Received), reply.Now.Add(-r.timing.Sent)
	c.timeline.follow(least, most)
	return &reply, r.timing, nil
}

// witness tells collectors where the timeline stands. They may all have rebooted, or have been paused.
func (c *Client) witness(header http.Header) {
	if origin := c.timeline.load(); origin != 0 {
		header.Set(api.TimelineHeader, strconv.FormatInt(int64(origin.Add(clock.Mono())), 10))
	}
}

// Upload returns nil once all the reports are saved. Their encoding must fit in api.MaxUpload.
func (c *Client) Upload(ctx context.Context, reports []api.Report) error {
	eager := pace{hedge: 350 * time.Millisecond, pause: 60 * time.Millisecond}
	_, err := c.post(ctx, api.PathReports, &api.Upload{Reports: reports}, eager)
	return err
}

// UploadPart is Upload for a part of the reports. None is saved until it has returned nil for the last part.
func (c *Client) UploadPart(ctx context.Context, p api.Part, reports []api.Report) error {
	path := fmt.Sprintf("%s?upload=%d&part=%d&of=%d", api.PathReportParts, p.Upload, p.N, p.Of)
	patient := pace{hedge: 350 * time.Millisecond, hedgePerByte: partPerByte, pause: 250 * time.Millisecond}
	_, err := c.post(ctx, path, &api.Upload{Reports: reports}, patient)
	return err
}

// pace says how soon a request goes to another node, as in request.
type pace struct{ hedge, hedgePerByte, pause time.Duration }

func (c *Client) post(ctx context.Context, path string, message any, p pace) (reply, error) {
	body, err := api.Marshal(message)
	if err != nil {
		return reply{}, err
	}
	size := time.Duration(len(body))
	r, err := c.call(ctx, request{
		method: http.MethodPost, path: path, media: api.ContentCBOR, body: body,
		hedge: p.hedge + size*p.hedgePerByte + c.extraHedge(),
		pause: p.pause, timeout: agentTimeout + size*perByte, watched: path != api.PathHeartbeat && size > leastWatched,
		small: len(body) <= stream.MaxBody && (path == api.PathHeartbeat || path == api.PathReports),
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
