package ingest

import (
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
)

const (
	// A request above smallRequest bytes is bulk. Bulk requests take turns, and small ones never wait behind them.
	smallRequest = 32 << 10
	bulkInMemory = 128 << 20 // bytes
	// Requests of up to modestRequest bytes have room of their own, since backlogs on slow links hold theirs for long.
	modestRequest  = 128 << 10
	modestInMemory = 32 << 20
	bulkPerHost    = 32
	// A request that finds its room full can use a third, if its first stretch arrives within swiftStretch.
	swiftInMemory = 32 << 20
	swiftStretch  = time.Second
	// uploadsPerAgent is far more than an agent that follows the protocol has under way.
	uploadsPerAgent = 64
)

// Gate bounds what one agent, or all at once, can take of the leader's memory and processors.
type Gate struct {
	Staging Staging
	Pacer   Pacer // of a leader

	memory     *semaphore.Weighted
	modest     *semaphore.Weighted
	swift      *semaphore.Weighted
	processors *semaphore.Weighted
	hosts      quota
	agents     quota
}

// NewGate returns a Gate with nothing under way.
func NewGate() *Gate {
	return &Gate{
		memory: semaphore.NewWeighted(bulkInMemory), processors: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
		modest: semaphore.NewWeighted(modestInMemory), swift: semaphore.NewWeighted(swiftInMemory),
		hosts: quota{limit: bulkPerHost, used: map[string]int{}}, agents: quota{limit: uploadsPerAgent, used: map[string]int{}},
	}
}

func isBulk(r *http.Request) bool { return r.ContentLength < 0 || r.ContentLength > smallRequest }

// Admit reads an agent's request and passes it to parse. Unless it fails, release must be called once that is dealt with.
func (g *Gate) Admit(w http.ResponseWriter, r *http.Request, limit int64, parse func(body []byte) error) (release func(), err error) {
	bulk := isBulk(r) && r.ContentLength <= limit
	release = func() {}
	if bulk {
		r = r.WithContext(r.Context()) // a copy, since the server goes by the type of its own body
		r.Body = &slowBody{ReadCloser: r.Body, setDeadline: http.NewResponseController(w).SetReadDeadline, began: time.Now()}
		if release, err = g.reserve(r); err != nil {
			return nil, err
		}
	}
	body, err := httpapi.ReadBody(w, r, limit)
	if err == nil && bulk {
		if err = g.processors.Acquire(r.Context(), 1); err == nil {
			defer g.processors.Release(1)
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

func (g *Gate) reserve(r *http.Request) (release func(), err error) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	if !g.hosts.take(host) {
		return nil, replica.ErrBusy
	}
	room, weight := g.memory, r.ContentLength
	if weight < 0 {
		weight = api.MaxUpload
	} else if weight <= modestRequest {
		room = g.modest
	}
	if !room.TryAcquire(weight) {
		if r.URL.Path != api.PathReportParts && arrivesSwiftly(r) {
			room = g.swift
		}
		if err := room.Acquire(r.Context(), weight); err != nil {
			g.hosts.give(host)
			return nil, err
		}
	}
	return func() {
		room.Release(weight)
		g.hosts.give(host)
	}, nil
}

// Begin counts an upload against its agent's share. Unless it fails, end must be called once that is dealt with.
func (g *Gate) Begin(agent string) (end func(), err error) {
	if !g.agents.take(agent) {
		return nil, replica.ErrBusy
	}
	return func() { g.agents.give(agent) }, nil
}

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
