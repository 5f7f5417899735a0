package collector

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/timeline"
)

const (
	pathTime = "/v1/time"

	followPeriod  = 250 * time.Millisecond
	sampleTimeout = 2 * time.Second
	// A new leader whose reading is older than staleReading asks the other nodes for theirs, for up to pollTimeout.
	staleReading = 10 * time.Second
	pollTimeout  = 300 * time.Millisecond
)

type timeReply struct {
	timeline.Reading
	Leading bool `json:"leading"`
}

func (c *Collector) serveTime(w http.ResponseWriter, _ *http.Request) {
	leading := c.Leader() != nil
	_ = writeJSON(w, timeReply{c.timeline.Read(), leading}) // numbers always encode
}

// keepTime follows the leader's timeline, and keeps it on disk.
func (c *Collector) keepTime(ctx context.Context) {
	for wait := time.Duration(0); pause(ctx, wait, nil); {
		wait = followPeriod / 10
		if c.Leader() != nil {
			c.timeline.Tie()
			wait = followPeriod
		} else if leader, err := c.node.Leader(); err == nil && leader != c.cfg.Address {
			sampling, cancel := context.WithTimeout(ctx, sampleTimeout)
			s, leading, err := c.sampleTime(sampling, leader)
			if cancel(); err == nil && leading && c.follow(s, leader) {
				wait = followPeriod
			}
		}
		if err := c.timeline.Save(); err != nil {
			c.cfg.Log.Debug("could not save the timeline", "error", err)
			wait = followPeriod
		}
	}
}

// follow drops a sample that was overtaken by an election.
func (c *Collector) follow(s timeline.Sample, from string) bool {
	leader, _ := c.node.Leader()
	if leader == from {
		c.timeline.Follow(s)
	}
	return leader == from
}

// takeTime fixes the timeline for a term. floor is the latest moment on record, or 0 in a new group.
func (c *Collector) takeTime(ctx context.Context, floor api.Instant) {
	var samples []timeline.Sample
	if own := c.timeline.Read(); own.Now.Sub(own.Tied) > staleReading {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		var asking sync.WaitGroup
		var mu sync.Mutex
		for _, address := range c.node.Members() {
			asking.Go(func() {
				if s, _, err := c.sampleTime(ctx, address); err == nil && address != c.cfg.Address {
					mu.Lock()
					defer mu.Unlock()
					samples = append(samples, s)
				}
			})
		}
		asking.Wait()
	}
	c.timeline.Lead(samples, floor)
}

func (c *Collector) sampleTime(ctx context.Context, address string) (s timeline.Sample, leading bool, err error) {
	var sent atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(int64(clock.Mono())) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+pathTime, nil)
	if err != nil {
		return s, false, err
	}
	resp, err := c.node.Transport().RoundTrip(req)
	if err != nil {
		return s, false, err
	}
	received := clock.Mono()
	defer resp.Body.Close()
	var reply timeReply
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil || resp.StatusCode != http.StatusOK {
		return s, false, fmt.Errorf("%s gave no time", address)
	}
	return timeline.Sample{Reading: reply.Reading, Sent: time.Duration(sent.Load()), Received: received}, reply.Leading, nil
}
