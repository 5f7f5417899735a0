package uplink

import (
	"context"
	"log/slog"
	"time"

	"dropsight/internal/clock"
)

// signal wakes one goroutine. Raising it never blocks.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns once s is raised or, if limit is above 0, that long has passed. It reports false if ctx has ended.
func (s signal) wait(ctx context.Context, limit time.Duration) bool {
	var timeout <-chan time.Time
	if limit > 0 {
		timeout = time.After(limit)
	}
	select {
	case <-s:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// trouble logs a lasting failure when it starts, once a minute, and when it ends.
type trouble struct {
	what   string
	logged time.Duration // on clock.Mono; 0 while all is well
}

func (t *trouble) note(err error) {
	switch now := clock.Mono(); {
	case err == nil && t.logged != 0:
		t.logged = 0
		slog.Info(t.what + " works again")
	case err != nil && (t.logged == 0 || now-t.logged >= time.Minute):
		t.logged = now
		slog.Warn(t.what+" fails", "error", err)
	}
}
