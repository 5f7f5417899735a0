package fast

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"dropsight/internal/lab/fabric"
)

const (
	// The other traffic keeps one rate for a spell, whose mean length is twice the queue's, or leastSpell.
	leastSpell = 2 * time.Millisecond
	// rateSpread is the standard deviation of the logarithm of that rate.
	rateSpread = 0.4
)

// queue is a port's tail-drop queue, fed by other traffic as a fluid. Probes are too few to add to it.
// Its backlog is the time that a packet which arrives now must wait.
type queue struct {
	load         float64
	depth, spell time.Duration

	mu          sync.Mutex
	backlog     time.Duration
	offered     float64 // the other traffic's rate, as a share of the line's
	seen, until time.Time
}

func newQueue(p fabric.Params, now time.Time) *queue {
	depth := fabric.Millis(p.QueueMS)
	return &queue{load: p.Load, depth: depth, spell: max(2*depth, leastSpell), seen: now, until: now}
}

// offer returns the wait of a packet that arrives now, and the chance that it finds no room.
func (q *queue) offer(now time.Time, rng *rand.Rand) (wait time.Duration, loss float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.until.Before(now) {
		q.fill(q.until)
		q.offered = q.load * math.Exp(rateSpread*(rng.NormFloat64()-rateSpread/2))
		q.until = q.until.Add(time.Duration(rng.ExpFloat64() * float64(q.spell)))
	}
	if q.fill(now); q.backlog == q.depth {
		loss = max(0, 1-1/q.offered)
	}
	return q.backlog, loss
}

func (q *queue) fill(to time.Time) {
	if elapsed := to.Sub(q.seen); elapsed > 0 {
		q.backlog = min(max(q.backlog+time.Duration((q.offered-1)*float64(elapsed)), 0), q.depth)
		q.seen = to
	}
}

// enqueue drops the packets of f that find the queue full, and delays the others.
func (w *walker) enqueue(f *flight, link int, s *site, rest []site) {
	if wait, loss := s.queue.offer(time.Now(), s.spells); wait > 0 {
		rest = append([]site{{fault: s.fault, chance: loss}, {fault: s.fault, queued: wait}}, rest...)
	}
	w.suffer(f, link, rest)
}
