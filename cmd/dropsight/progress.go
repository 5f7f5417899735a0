package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"dropsight/internal/clock"
)

// quietFor is the longest that a test leaves its operator without a word.
const quietFor = 30 * time.Second

// progress is where a test says how far it has got. It is safe for concurrent use.
type progress struct {
	mu   sync.Mutex
	to   io.Writer
	last time.Duration
}

func (p *progress) Write(line []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = clock.Mono()
	return p.to.Write(line)
}

func (p *progress) quietSince() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// remind says that the test goes on whenever nothing else has been said for a while, until stop is called.
func (p *progress) remind(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	began := clock.Mono()
	var reminding sync.WaitGroup
	reminding.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			if now := clock.Mono(); now-max(began, p.quietSince()) >= quietFor {
				fmt.Fprintf(p, "dropsight: still testing after %v; a low --max-mbit or other tests can make it take minutes\n",
					(now - began).Round(time.Second))
			}
		}
	})
	return func() {
		cancel()
		reminding.Wait()
	}
}
