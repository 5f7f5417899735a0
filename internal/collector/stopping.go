package collector

import (
	"context"
	"fmt"
	"time"
)

// stopDeadline is how long a node's parts get to stop. What it has acknowledged is synced, so it may exit at any time.
const stopDeadline = 15 * time.Second

// awaitStop returns what wait does, unless that takes over stopDeadline once ctx has ended.
func awaitStop(ctx context.Context, wait func() error) error {
	stopped := make(chan error, 1)
	go func() { stopped <- wait() }()
	<-ctx.Done()
	select {
	case err := <-stopped:
		return err
	case <-time.After(stopDeadline):
		return fmt.Errorf("this node did not stop within %v, so check its disk: %v", stopDeadline, context.Cause(ctx).Error())
	}
}
