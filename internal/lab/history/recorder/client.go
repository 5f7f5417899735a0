package recorder

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

const (
	// A few clients make most of the reports.
	busyClients = 3
	busyShare   = 0.8
	lanes       = 3 // batches that a client has under way at once

	tick       = 10 * time.Millisecond
	remembered = 512 // old reports that a client may send again
)

// client plays one host's agent.
type client struct {
	*Recorder
	host   topology.DeviceID
	name   string
	played *played.Agent
	paused bool // now and then: see pausedClients
	wake   chan struct{}

	mu      sync.Mutex
	last    api.ReportID
	pending []report
	old     []report
	unsaved map[api.ReportID]api.Instant // the hit of each report that has one, until it is acknowledged
}

type report struct {
	*api.Report
	summary history.Report
}

func newClient(r *Recorder, host topology.DeviceID) *client {
	run := rand.Uint64()
	return &client{Recorder: r, host: host, name: r.fabric.Devices[host].Name, played: r.fabric.NewAgent(host, run), unsaved: map[api.ReportID]api.Instant{}, last: api.ReportID{Run: run}, wake: make(chan struct{}, 1)}
}

func (r *Recorder) startClients(ctx, making context.Context) {
	for i, c := range r.clients {
		rate := r.cfg.Rate * (1 - busyShare) / float64(len(r.clients))
		if i < busyClients {
			rate += r.cfg.Rate * busyShare / busyClients
		}
		r.spawn(&r.making, func(rng *rand.Rand) { c.chatter(making, rate, rng) })
		for range lanes {
			r.spawn(&r.all, func(rng *rand.Rand) { c.deliver(ctx, rng) })
		}
	}
}

// chatter makes reports that hold no harm, at random moments.
func (c *client) chatter(ctx context.Context, rate float64, rng *rand.Rand) {
	for due := c.Now(); clock.Sleep(ctx, max(tick, due-c.Now())); {
		for ; due < c.Now(); due += time.Duration(rng.ExpFloat64() / rate * float64(time.Second)) {
			c.submit(&api.Report{Surveys: c.played.Surveys(rng.IntN(3), c.instant(), rng)}, rng)
		}
	}
}

// submit numbers a report and queues it. Some numbers are skipped, some come late, and now and then a new run begins.
func (c *client) submit(r *api.Report, rng *rand.Rand) {
	c.mu.Lock()
	switch c.last.N++; rng.IntN(1000) {
	case 0:
		c.last = api.ReportID{Run: rand.Uint64(), N: 1}
	case 1, 2:
		c.last.N++
	}
	if r.ID = c.last; len(r.Hits) > 0 {
		c.unsaved[r.ID] = r.Hits[0].At
	}
	c.mu.Unlock()
	r.Agent, r.At, r.Mono, r.Wall = c.name, c.instant(), c.Now(), time.Now().UTC()
	if len(r.Hits) > 0 && r.Tallies == nil {
		r.Tallies = c.played.Tallies(r.Hits[0].At, r.At, c.heard())
	}
	c.owed.Add(1)
	made := report{r, summarize(r)}
	if rng.IntN(100) == 0 {
		time.AfterFunc(time.Duration(rng.Int64N(int64(3*time.Second))), func() { c.queue(made) })
	} else {
		c.queue(made)
	}
}

func (c *client) queue(reports ...report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pending = append(c.pending, reports...)
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// beat sends heartbeats, and follows the fleet timeline through their replies.
func (c *client) beat(ctx context.Context, rng *rand.Rand) {
	for interval := time.Duration(rng.Int64N(int64(time.Second))); clock.Sleep(ctx, interval); {
		hb := c.played.Heartbeat(c.instant(), c.heard(), rng)
		body, replies := encode(api.Marshal, hb), make(chan api.HeartbeatReply, len(c.cfg.Nodes))
		if !c.persist(ctx, 300*time.Millisecond, func(node int) error {
			var reply api.HeartbeatReply
			o := c.agent.do(ctx, node, http.MethodPost, api.PathHeartbeat, api.ContentCBOR, body, &reply)
			if o.err == nil {
				c.read(history.Reading{Call: o.Call, Now: reply.Now})
				replies <- reply
			}
			return o.err
		}) {
			return
		}
		reply := <-replies
		c.played.Obey(&reply)
		interval = reply.Interval
	}
}

// heard returns a moment before which all of the client's hits are saved.
func (c *client) heard() api.Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	until := c.instant().Add(-played.Grace - 100*time.Millisecond)
	for _, at := range c.unsaved {
		until = min(until, at)
	}
	return until
}

func (r *Recorder) read(reading history.Reading) {
	r.record(func(h *history.History) { h.Readings = append(h.Readings, reading) })
	if reading.Length() < 20*time.Millisecond || r.timeline.Load() == 0 {
		r.timeline.Store(int64(reading.Now.Add(-reading.End + reading.Length()/2)))
	}
}
