package collector

import (
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
)

// maxUnread bounds the bytes of heartbeats that wait for the locator. Further ones are dropped: each agent soon sends another.
const maxUnread = 128 << 20

// analysis is where handlers and the locator's goroutine leave things for each other, so that neither ever waits.
type analysis struct {
	mu      sync.Mutex
	unread  []heard
	bytes   int
	found   overview
	failure string
}

type heard struct {
	agent     string
	heartbeat *api.Heartbeat
	at        api.Instant
}

// overview is what the locator knows besides findings.
type overview struct {
	warm       bool // background rests on enough to plan by
	background float64
	cutOff     map[string]bool // hosts that probe but cannot reach the collectors
	notices    []string
	racks      []string
	loss       []api.RackLoss
	rates      []float64 // measured probes/s by topology.LinkID; nil until known

	behind   time.Duration // how long the next report has waited to be weighed
	failures int           // of the locator, in this term
}

func (a *analysis) hear(h heard, size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bytes < maxUnread {
		a.unread, a.bytes = append(a.unread, h), a.bytes+size
	}
}

func (a *analysis) take() (unread []heard) {
	a.mu.Lock()
	defer a.mu.Unlock()
	unread, a.unread, a.bytes = a.unread, nil, 0
	return unread
}

func (a *analysis) publish(found overview) {
	a.mu.Lock()
	defer a.mu.Unlock()
	found.failures = a.found.failures
	a.found = found
}

// fail counts a failure of the locator, and keeps it in the notices for the rest of the term.
func (a *analysis) fail(notice string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.found.failures++
	a.failure = notice
}

func (a *analysis) latest() overview {
	a.mu.Lock()
	defer a.mu.Unlock()
	found := a.found
	if a.failure != "" {
		found.notices = append(slices.Clip(found.notices), a.failure)
	}
	return found
}
