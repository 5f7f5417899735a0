package collector

import (
	"context"
	"sync"
	"time"

	"dropsight/internal/collector/replica"
)

const (
	batchBytes = 2 << 20
	// maxWaiting bounds the small requests that wait for a batch. The gate bounds the bulk ones.
	maxWaiting = 128 << 20
)

// intake gathers agents' requests into batches. One to an idle node goes on at once, and further ones gather until that is done.
type intake[T any] struct {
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

func newIntake[T any](life context.Context) *intake[T] {
	return &intake[T]{life: life, filled: make(chan struct{}, 1)}
}

// submit returns the outcome of the batch that took the request.
func (in *intake[T]) submit(request T, size int) (leader string, err error) {
	p := pending[T]{request, size, make(chan outcome, 1)}
	if !in.add(p) {
		return "", replica.ErrBusy
	}
	nudge(in.filled)
	select {
	case o := <-p.done:
		return o.leader, o.err
	case <-in.life.Done():
		return "", replica.ErrNotLeader
	}
}

func (in *intake[T]) add(p pending[T]) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case p.size > smallRequest:
		in.bulk = append(in.bulk, p)
	case in.bytes < maxWaiting:
		in.small, in.bytes = append(in.small, p), in.bytes+p.size
	default:
		return false
	}
	return true
}

// next returns a batch. Small and bulk requests each have their own room in it, so neither starves the other.
func (in *intake[T]) next() []pending[T] {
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

func takeUpTo[T any](batch []pending[T], queue *[]pending[T]) (_ []pending[T], size int) {
	for len(*queue) > 0 && size < batchBytes {
		batch, size = append(batch, (*queue)[0]), size+(*queue)[0].size
		(*queue)[0], *queue = pending[T]{}, (*queue)[1:]
	}
	return batch, size
}

// run hands one batch at a time to deal, at least period apart.
func (in *intake[T]) run(period time.Duration, deal func(context.Context, []T) (leader string, err error)) {
	for {
		select {
		case <-in.life.Done():
			return
		case <-in.filled:
		}
		began := time.Now()
		batch := in.next()
		if len(batch) == 0 {
			continue
		}
		requests := make([]T, len(batch))
		for i, p := range batch {
			requests[i] = p.request
		}
		leader, err := deal(in.life, requests)
		for _, p := range batch {
			p.done <- outcome{leader, err}
		}
		time.Sleep(period - time.Since(began))
	}
}
