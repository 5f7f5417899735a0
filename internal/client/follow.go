package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// followWait is short, because a leader that hangs is noticed only once a wait is overdue.
const followWait = 2 * time.Second

// Follow calls show for every finding that fits, and then for every change, until ctx ends or show fails.
// A finding that was shown stays in view when it no longer fits.
// Once it has begun, Follow outlasts any outage, and calls outage when one starts (with the cause) and ends (with nil).
func (c *Client) Follow(ctx context.Context, f Filter, show func(*api.Finding) error, outage func(error)) error {
	state := f.State
	var after, afterAny uint64 // the revisions reached among the findings that fit, and among all
	narrow := f != Filter{State: state}
	if narrow {
		newest, err := c.Latest(ctx, Filter{}, 1)
		if err != nil {
			return err
		}
		afterAny = lastRevision(0, newest)
	}
	findings, err := c.Findings(ctx, f)
	if err != nil {
		return err
	}
	f.State = ""
	var others []api.Finding
	for shown, down := map[string]uint64{}, false; ; {
		after, afterAny = lastRevision(after, findings), lastRevision(afterAny, others)
		for i, finding := range slices.Concat(findings, others) {
			revision, was := shown[finding.ID]
			if was && finding.Revision > revision || !was && i < len(findings) && (state == "" || finding.State == state) {
				shown[finding.ID] = finding.Revision
				if err := show(&finding); err != nil {
					return err
				}
			}
		}
		others = nil
		if findings, err = c.Changes(ctx, f, after, followWait); err == nil && narrow {
			others, err = c.Changes(ctx, Filter{}, afterAny, 0)
		}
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

func lastRevision(last uint64, findings []api.Finding) uint64 {
	for i := range findings {
		last = max(last, findings[i].Revision)
	}
	return last
}

// passing reports whether a query that failed may work later.
func passing(err error) bool {
	if unreachable, ok := errors.AsType[Unreachable](err); ok {
		return !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) && !unreachable.Mistrusted()
	}
	return StatusOf(err) == http.StatusTooManyRequests || StatusOf(err) >= http.StatusInternalServerError
}
