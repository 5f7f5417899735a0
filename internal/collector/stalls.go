package collector

import (
	"context"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
)

// stallDetector notices when the process has been held up. What it reads from its sockets just afterwards may be of any age.
type stallDetector struct {
	ticked, resumed atomic.Int64 // on clock.Mono
}

func (d *stallDetector) watch(ctx context.Context) {
	for d.ticked.Store(int64(clock.Mono())); pause(ctx, stall/10, nil); {
		d.tick(clock.Mono())
	}
}

func (d *stallDetector) tick(now time.Duration) {
	if now-time.Duration(d.ticked.Load()) > stall {
		d.resumed.Store(int64(now))
	}
	d.ticked.Store(int64(now))
}

func (d *stallDetector) stalled(now time.Duration) bool {
	return now-time.Duration(d.ticked.Load()) > stall || now-time.Duration(d.resumed.Load()) < stall/2
}
