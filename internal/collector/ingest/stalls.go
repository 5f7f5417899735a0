package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
)

// Stall is how late a timer must be to count.
const Stall = time.Second

// StallDetector notices when the process has been held up. What it reads from its sockets just afterwards may be of any age.
type StallDetector struct {
	ticked, resumed atomic.Int64 // on clock.Mono
}

// Watch runs until ctx ends.
func (d *StallDetector) Watch(ctx context.Context) {
	for d.ticked.Store(int64(clock.Mono())); clock.Sleep(ctx, Stall/10); {
		d.tick(clock.Mono())
	}
}

func (d *StallDetector) tick(now time.Duration) {
	if now-time.Duration(d.ticked.Load()) > Stall {
		d.resumed.Store(int64(now))
	}
	d.ticked.Store(int64(now))
}

// Stalled reports whether the process is or has just been held up.
func (d *StallDetector) Stalled(now time.Duration) bool {
	return now-time.Duration(d.ticked.Load()) > Stall || now-time.Duration(d.resumed.Load()) < Stall/2
}
