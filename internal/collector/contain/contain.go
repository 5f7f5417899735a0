// Package contain keeps a panic from ending a collector.
//
// The next leader gets the same requests and reads the same store, so what ends one collector would end the others.
// Every goroutine that works on requests or on agents' data therefore does so through Call or Keep,
// unless it is that of an HTTP handler, a store transaction or the locator, which recover by themselves.
package contain

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"dropsight/internal/clock"
)

const (
	// A duty that panics starts again after a pause, which doubles between these.
	firstPause, longestPause = time.Second, time.Minute
	// A kind of work is logged at most once in logEvery, since every heartbeat may fail alike.
	logEvery = 10 * time.Second
	// A failure is among the notices for noticeFor.
	noticeFor = time.Hour
)

// failures holds when each kind of work last had a panic logged, on clock.Mono.
type failures struct {
	log    *slog.Logger
	mu     sync.Mutex
	logged map[string]time.Duration
}

type failuresKey struct{}

// Noting returns a context under which panics go to a log, and are kept for Notices.
// Under any other they only go to the default log.
func Noting(ctx context.Context, log *slog.Logger) context.Context {
	return context.WithValue(ctx, failuresKey{}, &failures{log: log, logged: map[string]time.Duration{}})
}

func failuresOf(ctx context.Context) *failures {
	if f, ok := ctx.Value(failuresKey{}).(*failures); ok {
		return f
	}
	return &failures{log: slog.Default(), logged: map[string]time.Duration{}}
}

// Call returns the error of work, or one that stands for its panic. what names the work, as in "a test of a cable".
func Call(ctx context.Context, what string, work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			failuresOf(ctx).note(what, cause)
			err = fmt.Errorf("%s failed through a bug in dropsight; the collector's log has the cause", what)
		}
	}()
	return work()
}

// Run is Call for work that has no error of its own.
func Run(ctx context.Context, what string, work func()) error {
	return Call(ctx, what, func() error {
		work()
		return nil
	})
}

// Keep returns a function that runs a duty, and starts it again after each panic until ctx ends.
// The duty must not defer a wait for goroutines that outlast it, since its panic would wait too.
func Keep(ctx context.Context, what string, duty func()) func() {
	return func() {
		for pause := firstPause; Run(ctx, what, duty) != nil && clock.Sleep(ctx, pause); {
			pause = min(2*pause, longestPause)
		}
	}
}

// note must be called while the goroutine still has the stack of the panic.
func (f *failures) note(what string, cause any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last, before := f.logged[what]; !before || clock.Mono()-last >= logEvery {
		f.logged[what] = clock.Mono()
		f.log.Error("a panic was contained", "in", what, "cause", cause, "stack", string(debug.Stack()))
	}
}

// Notices says which work has lately failed under a context from Noting.
func Notices(ctx context.Context) (notices []string) {
	f := failuresOf(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(f.logged)) {
		if clock.Mono()-f.logged[what] < noticeFor {
			notices = append(notices, what+" has failed through a bug in dropsight; the leader's log has the cause")
		}
	}
	return notices
}
