package collector

import (
	"context"
	"errors"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/replica"
	"dropsight/internal/systemd"
)

// blankWait is how long a node without data waits for a leader. After that it counts as started,
// since the nodes of a new group are started one by one, and none has a leader before the last is up.
const blankWait = 5 * time.Second

// Announce has notify called with the node's states for systemd: what it waits for, and then that it is ready.
// Call it from Config.Extend.
func (c *Collector) Announce(notify func(state string)) {
	c.tasks = append(c.tasks, func(ctx context.Context) {
		said, lastSign := "", clock.Mono()
		for clock.Sleep(ctx, 100*time.Millisecond) {
			err := c.node.Ready()
			if !errors.Is(err, replica.ErrBlank) {
				lastSign = clock.Mono()
			}
			if err == nil || clock.Mono()-lastSign > blankWait {
				notify(systemd.Ready)
				return
			}
			if state := systemd.Waiting(err); state != said {
				said = state
				notify(state)
			}
		}
	})
}
