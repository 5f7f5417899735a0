package collector

import (
	"context"
	"fmt"
	"time"
)

// stopPoll is how often a stopping node checks whether its disk hangs.
const stopPoll = 250 * time.Millisecond

// awaitStop returns what wait does, unless the disk hangs once ctx has ended.
// What a node has acknowledged is synced, so it may exit at any time.
func awaitStop(ctx context.Context, wait, hung func() error) error {
	stopped := make(chan error, 1)
	go func() { stopped <- wait() }()
	<-ctx.Done()
	for {
		select {
		case err := <-stopped:
			return err
		case <-time.After(stopPoll):
		}
		if err := hung(); err != nil {
			return fmt.Errorf("this node did not stop in order: %w", err)
		}
	}
}
