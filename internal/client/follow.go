package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// followWait is short, because a leader that hangs is noticed only once a wait is overdue.
const followWait = 2 * time.Second

// Follow calls show for every finding that fits, and then for every change, until ctx ends or show fails.
// A finding that was shown stays in view when it leaves the filter's state.
// Once it has begun, Follow outlasts any outage, and calls outage when one starts (with the cause) and ends (with nil).
func (c *Client) Follow(ctx context.Context, f Filter, show func(*api.Finding) error, outage func(error)) error {
	findings, err := c.Findings(ctx, f)
	if err != nil {
		return err
	}
	state, shown, after, down := f.State, map[string]bool{}, uint64(0), false
	f.State = ""
	for {
		for i := range findings {
			finding := &findings[i]
			after = max(after, finding.Revision)
			if state == "" || finding.State == state || shown[finding.ID] {
				shown[finding.ID] = true
				if err := show(finding); err != nil {
					return err
				}
			}
		}
		findings, err = c.Changes(ctx, f, after, followWait)
		if err != nil && !passing(err) {
			return err
		}
		if down != (err != nil) {
			down = !down
			outage(err)
		}
		if down {
			clock.Sleep(ctx, jitter(queryHedge))
		}
	}
}

// passing reports whether a query that failed may work later.
func passing(err error) bool {
	if unreachable, ok := errors.AsType[Unreachable](err); ok {
		return !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) && !unreachable.Mistrusted()
	}
	return StatusOf(err) == http.StatusTooManyRequests || StatusOf(err) >= http.StatusInternalServerError
}
