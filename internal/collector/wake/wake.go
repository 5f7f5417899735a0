// Package wake holds agents' requests at a node until there is news for them.
package wake

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"dropsight/internal/api"
)

// A call to the whole fleet is passed on to perSecond of a node's agents a second, but to all within longest.
const (
	perSecond = 2000
	longest   = 3 * time.Second
)

// Call says that there is news for some hosts, or for all.
type Call struct {
	At    api.Instant // a heartbeat that was answered later has had the news
	Hosts []string    // none for all
}

// Hub is safe for concurrent use. The zero value is ready.
type Hub struct {
	mu      sync.Mutex
	all     api.Instant
	called  map[string]api.Instant
	waiting map[string]map[chan time.Duration]bool
	waiters int
}

// Wake ends the waits that a call concerns.
func (h *Hub) Wake(c Call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(c.Hosts) == 0 {
		h.all, h.called = max(h.all, c.At), nil
		spread := min(time.Duration(h.waiters)*time.Second/perSecond, longest)
		for name := range h.waiting {
			h.release(name, rand.N(spread+1))
		}
	}
	for _, name := range c.Hosts {
		if h.called == nil {
			h.called = map[string]api.Instant{}
		}
		h.called[name] = max(h.called[name], c.At)
		h.release(name, 0)
	}
}

func (h *Hub) release(name string, delay time.Duration) {
	for waiter := range h.waiting[name] {
		select {
		case waiter <- delay:
		default:
		}
	}
}

// Wait reports whether there is news for a host since after. It returns false once ctx ends without any.
func (h *Hub) Wait(ctx context.Context, name string, after api.Instant) bool {
	waiter := make(chan time.Duration, 1)
	if !h.join(name, after, waiter) {
		return true
	}
	defer h.leave(name, waiter)
	select {
	case delay := <-waiter:
		time.Sleep(delay)
		return true
	case <-ctx.Done():
		return false
	}
}

// join returns false if there is news already.
func (h *Hub) join(name string, after api.Instant, waiter chan time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if max(h.all, h.called[name]) > after {
		return false
	}
	if h.waiting == nil {
		h.waiting = map[string]map[chan time.Duration]bool{}
	}
	if h.waiting[name] == nil {
		h.waiting[name] = map[chan time.Duration]bool{}
	}
	h.waiting[name][waiter] = true
	h.waiters++
	return true
}

func (h *Hub) leave(name string, waiter chan time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if delete(h.waiting[name], waiter); len(h.waiting[name]) == 0 {
		delete(h.waiting, name)
	}
	h.waiters--
}
