package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/history"
)

// AwaitService reports whether an upload that begins after the call is acknowledged in time.
func (r *Recorder) AwaitService(ctx context.Context) bool {
	since := r.Now()
	return await(ctx, func() bool { return time.Duration(r.served.Load()) > since })
}

// AwaitSuccessor reports whether, in time, another node commits uploads.
func (r *Recorder) AwaitSuccessor(ctx context.Context, of int) bool {
	return await(ctx, func() bool { return r.Leader() != of })
}

// AwaitHealth reports whether, in time, every node shows every node as the leader or a follower.
func (r *Recorder) AwaitHealth(ctx context.Context) bool {
	return await(ctx, func() bool {
		for node := range r.cfg.Nodes {
			var status api.Status
			if r.viewer.get(ctx, node, api.PathStatus, &status).err != nil || len(status.Collectors) != len(r.cfg.Nodes) {
				return false
			}
			for _, c := range status.Collectors {
				if c.Role != "leader" && c.Role != "follower" {
					return false
				}
			}
		}
		return true
	})
}

func (r *Recorder) allProbing(ctx context.Context) bool {
	var status api.Status
	err := r.viewer.get(ctx, rand.IntN(len(r.cfg.Nodes)), api.PathStatus, &status).err
	return err == nil && countAgents(status, "probing") == len(r.clients)
}

func countAgents(status api.Status, state string) (n int) {
	for _, a := range status.Agents {
		if a.State == state {
			n++
		}
	}
	return n
}

// await reports whether done comes true within history.Patience.
func await(ctx context.Context, done func() bool) bool {
	for began := time.Now(); !done(); {
		if time.Since(began) > history.Patience || !clock.Sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}
