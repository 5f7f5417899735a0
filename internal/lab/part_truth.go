package lab

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/clock"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/parts"
)

const (
	truthTopic = "truth"
	truthEvery = 100 * time.Millisecond
	// truthLag is how long a harm may take from its forwarder to the feed, and still be logged in order.
	truthLag = 250 * time.Millisecond
)

// truthBatch is what one part's fabric has harmed since its last batch, in the lab's time.
type truthBatch struct {
	Harms []fabric.Harm
	Sent  time.Time
	Last  bool
}

// truthFeed takes every part's harms to the judge, which logs them in order of time.
type truthFeed struct {
	mesh    *parts.Mesh
	closed  chan struct{} // the fabric has no more to add
	running errgroup.Group

	mu      sync.Mutex
	pending []fabric.Harm
}

func (t *truthFeed) add(h fabric.Harm) {
	h.Time = t.mesh.Clock.Lab(h.Time)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pending = append(t.pending, h)
}

func (t *truthFeed) start(ctx context.Context, log func(fabric.Harm)) {
	t.closed = make(chan struct{})
	t.running.Go(func() error {
		for last := false; !last; {
			clock.Wait(ctx, truthEvery, t.closed)
			select {
			case <-t.closed:
				last = true
			case <-ctx.Done():
				return context.Cause(ctx)
			default:
			}
			t.mu.Lock()
			batch := truthBatch{t.pending, t.mesh.Clock.Now(), last}
			t.pending = nil
			t.mu.Unlock()
			parts.Tell(t.mesh, truthTopic, batch)
		}
		return nil
	})
	if t.mesh.Index == parts.Judge {
		t.running.Go(func() error { return t.merge(ctx, log) })
	}
}

// merge always listens to the part that is furthest behind, and logs what all have got past.
func (t *truthFeed) merge(ctx context.Context, log func(fabric.Harm)) error {
	const ended = 1<<63 - 1
	through := make([]int64, len(t.mesh.Peers))
	var waiting []fabric.Harm
	for logged := int64(0); logged != ended; {
		part := slices.Index(through, slices.Min(through))
		batch, err := parts.Hear[truthBatch](ctx, t.mesh, part, truthTopic)
		if err != nil {
			return err
		}
		waiting = append(waiting, batch.Harms...)
		if through[part] = batch.Sent.Add(-truthLag).UnixNano(); batch.Last {
			through[part] = ended
		}
		if all := slices.Min(through); all-logged >= int64(truthEvery) {
			waiting, logged = logThrough(waiting, all, log), all
		}
	}
	return nil
}

// logThrough logs the harms up to a time, in order, and returns the others.
func logThrough(harms []fabric.Harm, unixNano int64, log func(fabric.Harm)) []fabric.Harm {
	slices.SortFunc(harms, func(a, b fabric.Harm) int { return a.Time.Compare(b.Time) })
	due := 0
	for ; due < len(harms) && harms[due].Time.UnixNano() <= unixNano; due++ {
		log(harms[due])
	}
	return slices.Delete(harms, 0, due)
}

// finish follows the fabric's Close. In the judge it returns once every part's last harm is logged.
func (t *truthFeed) finish() error {
	close(t.closed)
	return t.running.Wait()
}
