package fast

import (
	"container/heap"
	"sync"
	"time"
)

// maxHeldBytes bounds the memory of delayed packets. Packets beyond it are accidental drops.
const maxHeldBytes = 2 << 30

// held is a flight that waits on a link.
type held struct {
	due    time.Time
	flight *flight
	link   int
	rest   []site // the link's faults that it has yet to pass
}

type byDue []held

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due.Before(h[j].due) }
func (h byDue) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDue) Push(x any)        { *h = append(*h, x.(held)) }

func (h *byDue) Pop() any {
	last := len(*h) - 1
	x := (*h)[last]
	(*h)[last], *h = held{}, (*h)[:last]
	return x
}

// holdQueue is safe for concurrent use.
type holdQueue struct {
	mu      sync.Mutex
	waiting byDue
	bytes   int
}

func (q *holdQueue) push(h held) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes+len(h.flight.Frame) > maxHeldBytes {
		return false
	}
	q.bytes += len(h.flight.Frame)
	heap.Push(&q.waiting, h)
	return true
}

func (q *holdQueue) pop(now time.Time) (held, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 || q.waiting[0].due.After(now) {
		return held{}, false
	}
	h := heap.Pop(&q.waiting).(held)
	q.bytes -= len(h.flight.Frame)
	return h, true
}

// release sends on the flights that are due.
func (w *walker) release(now time.Time) {
	for h, ok := w.held.pop(now); ok; h, ok = w.held.pop(now) {
		w.suffer(h.flight, h.link, h.rest)
	}
}

// abandon logs the flips of the flights that are still held. No walker may be running.
func (n *network) abandon() {
	for _, h := range n.held.waiting {
		n.end(h.flight, "")
	}
}
