package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"dropsight/internal/clock"
)

const (
	// builders is how many replies are put together at once.
	builders = 4
	// replyBytes bounds the large replies that wait for their readers. One may be larger, if it is alone.
	replyBytes = 128 << 20
	smallReply = 32 << 10 // the socket takes it whole
	// unsizedReply is what a reply counts as if it does not state its length.
	unsizedReply = 1 << 20
	// A reader that has taken nothing for stalledAfter loses its place to a new one.
	stalledAfter = time.Second
)

// Replies bounds the memory that answers to queries take, however many readers there are and however slow.
type Replies struct {
	building *semaphore.Weighted

	mu      sync.Mutex
	sending map[*reply]bool
	bytes   int
}

// NewReplies returns a Replies with nothing under way.
func NewReplies() *Replies {
	return &Replies{building: semaphore.NewWeighted(builders), sending: map[*reply]bool{}}
}

// Bound makes h wait its turn. If there is then no room for its reply, the caller gets 429 instead.
func (all *Replies) Bound(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if all.building.Acquire(r.Context(), 1) != nil {
			return
		}
		reply := &reply{ResponseWriter: w, all: all, building: true}
		defer reply.end()
		h.ServeHTTP(reply, r)
	})
}

// Idle lets other replies be built while the handler of w runs wait.
func Idle(w http.ResponseWriter, wait func()) {
	r, ok := w.(*reply)
	if ok {
		r.built()
	}
	if wait(); ok && !r.begun {
		r.building = r.all.building.Acquire(context.Background(), 1) == nil
	}
}

func (all *Replies) admit(r *reply) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	full := func() bool { return all.bytes > 0 && all.bytes+r.size > replyBytes }
	for other := range all.sending {
		if full() && clock.Mono()-time.Duration(other.moved.Load()) > stalledAfter {
			_ = http.NewResponseController(other).SetWriteDeadline(time.Now()) // fails only if it has ended anyway
			all.remove(other)
		}
	}
	if full() {
		return false
	}
	r.moved.Store(int64(clock.Mono()))
	all.sending[r], all.bytes = true, all.bytes+r.size
	return true
}

func (all *Replies) remove(r *reply) {
	if all.sending[r] {
		delete(all.sending, r)
		all.bytes -= r.size
	}
}

// reply is an http.ResponseWriter under Replies.
type reply struct {
	http.ResponseWriter
	all                      *Replies
	building, begun, refused bool
	size                     int
	moved                    atomic.Int64 // when the reader last took something, on clock.Mono
}

func (r *reply) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *reply) WriteHeader(status int) {
	if r.begun {
		return
	}
	r.begun = true
	defer r.built()
	var err error
	if r.size, err = strconv.Atoi(r.Header().Get("Content-Length")); err != nil {
		r.size = unsizedReply
	}
	if r.refused = status == http.StatusOK && r.size > smallReply && !r.all.admit(r); r.refused {
		clear(r.Header())
		r.Header().Set("Retry-After", "1")
		WriteError(r.ResponseWriter, Refuse(http.StatusTooManyRequests, "%d MiB of replies are waiting for their readers: try again, or ask for less", replyBytes>>20))
		return
	}
	r.ResponseWriter.WriteHeader(status)
}

func (r *reply) Write(b []byte) (written int, err error) {
	if r.WriteHeader(http.StatusOK); r.refused {
		return len(b), nil
	}
	for part := range slices.Chunk(b, smallReply) {
		n, err := r.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
		r.moved.Store(int64(clock.Mono()))
	}
	return written, nil
}

func (r *reply) built() {
	if r.building {
		r.building = false
		r.all.building.Release(1)
	}
}

func (r *reply) end() {
	r.built()
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	r.all.remove(r)
}
