package collector

import (
	"context"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
)

// vigil notices when the process has been held up. What it reads from its sockets just afterwards may be of any age.
type vigil struct {
	ticked, resumed atomic.Int64 // on clock.Mono
}

func (v *vigil) keep(ctx context.Context) {
	for v.ticked.Store(int64(clock.Mono())); pause(ctx, stall/10, nil); {
		v.tick(clock.Mono())
	}
}

func (v *vigil) tick(now time.Duration) {
	if now-time.Duration(v.ticked.Load()) > stall {
		v.resumed.Store(int64(now))
	}
	v.ticked.Store(int64(now))
}

func (v *vigil) stalled(now time.Duration) bool {
	return now-time.Duration(v.ticked.Load()) > stall || now-time.Duration(v.resumed.Load()) < stall/2
}
