package collector

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// room keeps connections from using up the process's open files, which the disk and the other nodes need too.
type room struct {
	files int64
	open  atomic.Int64 // connections
}

func newRoom() *room {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		limit.Cur = math.MaxInt32
	}
	return &room{files: int64(min(limit.Cur, math.MaxInt32))}
}

// enter reports whether there is room for a new connection. If so, leave must follow.
func (r *room) enter() bool {
	if r.open.Add(1) <= r.files-min(r.files/4, 128) {
		return true
	}
	r.leave()
	return false
}

func (r *room) leave() { r.open.Add(-1) }

// exodus is how long the node's agents should take to move to others. Faster, their handshakes would swamp those.
func (r *room) exodus() time.Duration {
	const atOnce, perSecond = 2500, 2000
	return time.Duration(max(r.open.Load()-atOnce, 0)) * time.Second / perSecond
}

// comfortable is how many agents a node can be given without coming near its limit.
func (r *room) comfortable() int { return int(r.files * 3 / 4) }

// crowded reports whether a new agent must hang up after one reply. So a node serves more of them than it has files for.
func (r *room) crowded() bool { return r.open.Load() > r.files-max(r.files/10, min(r.files/2, 256)) }
