package engine

import (
	"time"

	"dropsight/internal/api"
)

// backoff paces the response to trouble: at once when it is new, and ever less often while it lasts.
type backoff struct {
	raised bool
	wait   time.Duration
	next   api.Instant
}

// due reports whether to respond now. The waits double from first to last.
func (b *backoff) due(first, last time.Duration, now api.Instant) bool {
	if !b.raised || now < b.next {
		return false
	}
	if b.wait = min(2*b.wait, last); b.wait == 0 || now.Sub(b.next) > 2*first {
		b.wait = first
	}
	b.raised, b.next = false, now.Add(b.wait)
	return true
}
