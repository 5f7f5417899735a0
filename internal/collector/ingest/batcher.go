package ingest

import (
	"context"
	"sync"
	"time"

	"dropsight/internal/collector/contain"
	"dropsight/internal/collector/replica"
)

const (
	batchBytes = 2 << 20
	// maxWaiting bounds the small requests that wait for a batch. The Gate bounds the bulk ones.
	maxWaiting = 128 << 20
)

// Batcher gathers agents' requests into batches. One to an idle node goes on at once, and further ones gather until that is done.
type Batcher[T any] struct {
	life context.Context

	mu          sync.Mutex
	small, bulk []pending[T]
	bytes       int // in small
	filled      chan struct{}
}

type pending[T any] struct {
	request T
	size    int
	done    chan outcome
}

type outcome struct {
	leader string // that dealt with the batch
	err    error
}

// NewBatcher returns a Batcher that takes requests until life ends.
func NewBatcher[T any](life context.Context) *Batcher[T] {
	return &Batcher[T]{life: life, filled: make(chan struct{}, 1)}
}

// Submit returns the outcome of the batch that took the request.
func (b *Batcher[T]) Submit(request T, size int) (leader string, err error) {
	p := pending[T]{request, size, make(chan outcome, 1)}
	if b.life.Err() != nil {
		return "", replica.ErrNotLeader
	}
	if !b.add(p) {
		return "", replica.ErrBusy
	}
	b.wake()
	select {
	case o := <-p.done:
		return o.leader, o.err
	case <-b.life.Done():
		return "", replica.ErrDeposed // its batch may be on its way
	}
}

func (b *Batcher[T]) add(p pending[T]) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case p.size > smallRequest:
		b.bulk = append(b.bulk, p)
	case b.bytes < maxWaiting:
		b.small, b.bytes = append(b.small, p), b.bytes+p.size
	default:
		return false
	}
	return true
}

// next returns a batch. Small and bulk requests each have their own room in it, so neither starves the other.
func (b *Batcher[T]) next() []pending[T] {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch, size := takeUpTo(nil, &b.small)
	b.bytes -= size
	batch, _ = takeUpTo(batch, &b.bulk)
	if len(b.small)+len(b.bulk) > 0 {
		b.wake()
	}
	return batch
}

func takeUpTo[T any](batch []pending[T], queue *[]pending[T]) (_ []pending[T], size int) {
	for len(*queue) > 0 && size < batchBytes {
		batch, size = append(batch, (*queue)[0]), size+(*queue)[0].size
		(*queue)[0], *queue = pending[T]{}, (*queue)[1:]
	}
	return batch, size
}

// Run hands one batch at a time to deal, at least period apart.
func (b *Batcher[T]) Run(period time.Duration, deal func(context.Context, []T) (leader string, err error)) {
	b.RunPaced(func() time.Duration { return period }, deal)
}

// RunPaced is Run with a period that may change.
func (b *Batcher[T]) RunPaced(period func() time.Duration, deal func(context.Context, []T) (leader string, err error)) {
	for {
		select {
		case <-b.life.Done():
			return
		case <-b.filled:
		}
		began := time.Now()
		batch := b.next()
		if len(batch) == 0 {
			continue
		}
		requests := make([]T, len(batch))
		for i, p := range batch {
			requests[i] = p.request
		}
		var leader string
		err := contain.Call(b.life, "a batch of agents' requests", func() (err error) {
			leader, err = deal(b.life, requests)
			return err
		})
		for _, p := range batch {
			p.done <- outcome{leader, err}
		}
		time.Sleep(period() - time.Since(began))
	}
}

func (b *Batcher[T]) wake() {
	select {
	case b.filled <- struct{}{}:
	default:
	}
}
