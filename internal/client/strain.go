package client

import (
	"net/http"
	"sync"
	"time"

	"dropsight/internal/clock"
)

const (
	// A heartbeat waits for no disk, so only collectors that are short of CPU take slowHeartbeat to answer one.
	slowHeartbeat = 400 * time.Millisecond
	// A pause or an election slows fewer heartbeats than strainedFrom. At most mostStrain are remembered.
	strainedFrom, mostStrain = 3, 6
	// strainedHedge is how much longer a call then waits before it asks a second node.
	strainedHedge = 5 * time.Second
	// An overload that returns within relapseWithin had only eased because agents held back.
	// They then go on doing so for a time that doubles from firstHold to lastHold.
	relapseWithin       = time.Minute
	firstHold, lastHold = 15 * time.Second, time.Minute
)

// strain tells collectors that are overloaded from those that have had a hitch. Its times are on clock.Mono.
type strain struct {
	mu    sync.Mutex
	level int           // slow heartbeats raise it, and prompt ones lower it
	hold  time.Duration // of the latest overload
	until time.Duration // when that ended or will end, unless the level is high
}

// note takes a heartbeat's outcome. One that nobody answered shows nothing.
func (s *strain) note(took time.Duration, err error, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.holds(now)
	switch {
	case StatusOf(err) == http.StatusTooManyRequests || err == nil && took > slowHeartbeat:
		s.level = min(s.level+1, mostStrain)
	case err == nil:
		s.level = max(s.level-1, 0)
	}
	if s.level < strainedFrom {
		return
	}
	switch relapse := s.until != 0 && now-s.until < relapseWithin; {
	case before:
	case relapse:
		s.hold = min(max(2*s.hold, firstHold), lastHold)
	default:
		s.hold = 0
	}
	s.until = now
	if s.hold > 0 {
		s.until += jitter(s.hold) // so that a fleet does not come back all at once
	}
}

func (s *strain) holds(now time.Duration) bool { return s.level >= strainedFrom || now < s.until }

// Strained reports whether the collectors are overloaded, as far as heartbeats show.
func (c *Client) Strained() bool {
	c.strain.mu.Lock()
	defer c.strain.mu.Unlock()
	return c.strain.holds(clock.Mono())
}

// extraHedge is how much longer than usual the next call waits before it asks a second node.
// Under strain that would only add a copy of the request, and the handshakes for it, to the same overload.
func (c *Client) extraHedge() time.Duration {
	extra := time.Duration(c.backoff.Load())
	if c.Strained() {
		extra += strainedHedge
	}
	return extra
}
