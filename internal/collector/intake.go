package collector

import (
	"context"
	"sync"
	"time"

	"dropsight/internal/replica"
	"dropsight/internal/store"
)

const (
	// An upload to an idle leader is committed at once. Further ones gather until that is done, and for at least batchPeriod.
	batchPeriod = 10 * time.Millisecond
	batchBytes  = 2 << 20
	// maxWaiting bounds the small uploads that wait for a batch. The gate bounds the bulk ones.
	maxWaiting = 128 << 20
)

// intake gathers uploads into batches.
type intake struct {
	mu          sync.Mutex
	small, bulk []pending
	bytes       int // in small
	filled      chan struct{}
}

type pending struct {
	records store.Records
	done    chan error
}

func newIntake() *intake { return &intake{filled: make(chan struct{}, 1)} }

// save returns nil once records are committed. term is the leader's context.
func (in *intake) save(term context.Context, records store.Records, bulk bool) error {
	p := pending{records, make(chan error, 1)}
	if !in.add(p, bulk) {
		return replica.ErrBusy
	}
	nudge(in.filled)
	select {
	case err := <-p.done:
		return err
	case <-term.Done():
		return replica.ErrDeposed
	}
}

func (in *intake) add(p pending, bulk bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case bulk:
		in.bulk = append(in.bulk, p)
	case in.bytes < maxWaiting:
		in.small, in.bytes = append(in.small, p), in.bytes+len(p.records)
	default:
		return false
	}
	return true
}

// next returns a batch. Small and bulk uploads each have their own room in it, so neither starves the other.
func (in *intake) next() []pending {
	in.mu.Lock()
	defer in.mu.Unlock()
	batch, size := takeUpTo(nil, &in.small)
	in.bytes -= size
	batch, _ = takeUpTo(batch, &in.bulk)
	if len(in.small)+len(in.bulk) > 0 {
		nudge(in.filled)
	}
	return batch
}

func takeUpTo(batch []pending, queue *[]pending) (_ []pending, size int) {
	for len(*queue) > 0 && size < batchBytes {
		batch, size = append(batch, (*queue)[0]), size+len((*queue)[0].records)
		(*queue)[0], *queue = pending{}, (*queue)[1:]
	}
	return batch, size
}

func (l *Leader) commitUploads() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.intake.filled:
		}
		began := time.Now()
		batch := l.intake.next()
		if len(batch) == 0 {
			continue
		}
		uploads := make([]store.Records, len(batch))
		for i, p := range batch {
			uploads[i] = p.records
		}
		_, err := l.commit(store.Batch(l.timeline.Now(), uploads))
		l.stats.batches.Add(1)
		for _, p := range batch {
			p.done <- err
		}
		time.Sleep(batchPeriod - time.Since(began))
	}
}
