package collector

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"sync"

	"dropsight/internal/collector/replica"
)

const (
	// A request above smallRequest bytes is bulk. Bulk requests take turns, and small ones never wait behind them.
	smallRequest = 32 << 10
	bulkInMemory = 128
	bulkPerHost  = 32
	// uploadsPerAgent is far more than an agent that follows the protocol has under way.
	uploadsPerAgent = 64
)

// gate bounds what one agent, or all at once, can take of the leader's memory and processors.
type gate struct {
	memory     slots
	processors slots
	hosts      quota
	agents     quota
}

func newGate() *gate {
	return &gate{
		memory: make(slots, bulkInMemory), processors: make(slots, max(runtime.GOMAXPROCS(0)/2, 1)),
		hosts: quota{limit: bulkPerHost, used: map[string]int{}}, agents: quota{limit: uploadsPerAgent, used: map[string]int{}},
	}
}

func isBulk(r *http.Request) bool { return r.ContentLength < 0 || r.ContentLength > smallRequest }

// admit reads an agent's request and passes it to parse. Unless it fails, release must be called once that is dealt with.
func (g *gate) admit(w http.ResponseWriter, r *http.Request, limit int64, parse func(body []byte) error) (release func(), err error) {
	bulk := isBulk(r) && r.ContentLength <= limit
	release = func() {}
	if bulk {
		if release, err = g.reserve(r); err != nil {
			return nil, err
		}
	}
	body, err := readBody(w, r, limit)
	if err == nil && bulk {
		if err = g.processors.take(r.Context()); err == nil {
			defer g.processors.give()
		}
	}
	if err == nil {
		err = parse(body)
	}
	if err != nil {
		release()
	}
	return release, err
}

func (g *gate) reserve(r *http.Request) (release func(), err error) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	if !g.hosts.take(host) {
		return nil, replica.ErrBusy
	}
	if err := g.memory.take(r.Context()); err != nil {
		g.hosts.give(host)
		return nil, err
	}
	return func() {
		g.memory.give()
		g.hosts.give(host)
	}, nil
}

// slots are taken in order of arrival.
type slots chan struct{}

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) give() { <-s }

// quota limits how much each holder has at once.
type quota struct {
	limit int
	mu    sync.Mutex
	used  map[string]int
}

func (q *quota) take(holder string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[holder] == q.limit {
		return false
	}
	q.used[holder]++
	return true
}

func (q *quota) give(holder string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[holder]--; q.used[holder] == 0 {
		delete(q.used, holder)
	}
}
