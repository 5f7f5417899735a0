package httpapi

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Conns keeps connections from using up the process's open files, which the disk and the other nodes need too.
type Conns struct {
	files int64
	open  atomic.Int64 // connections
}

// NewConns reads the process's limit.
func NewConns() *Conns {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		limit.Cur = math.MaxInt32
	}
	return NewConnsFor(int64(min(limit.Cur, math.MaxInt32)))
}

// NewConnsFor takes the limit on open files as given.
func NewConnsFor(files int64) *Conns { return &Conns{files: files} }

// enter reports whether there is room for a new connection, and if so, whether only for one from another collector. leave must then follow.
// Half of the reserve is theirs, and the rest is for the disk and for calls to them.
func (c *Conns) enter() (room, peersOnly bool) {
	reserve := min(c.files/4, max(c.files/20, 128), 512) // less than crowded leaves
	if open := c.open.Add(1); open <= c.files-reserve/2 {
		return true, open > c.files-reserve
	}
	c.leave()
	return false, false
}

func (c *Conns) leave() { c.open.Add(-1) }

// Spread is how long the node's agents should take to move to others. Faster, their handshakes would swamp those.
func (c *Conns) Spread() time.Duration {
	const atOnce, perSecond = 2500, 2000
	return time.Duration(max(c.open.Load()-atOnce, 0)) * time.Second / perSecond
}

// Capacity is how many agents a node can be given without coming near its limit.
func (c *Conns) Capacity() int { return int(c.files * 3 / 4) }

// crowded reports whether a new agent must hang up after one reply. So a node serves more of them than it has files for.
func (c *Conns) crowded() bool { return c.open.Load() > c.files-max(c.files/10, min(c.files/2, 256)) }

// Spare reports whether there is room for a connection that the agents can do without.
func (c *Conns) Spare() bool { return c.open.Load() <= c.files/2 }

// ManyConns is the number of connections from which a node gains by agents' streams. See journal/one-stream.md.
const ManyConns = 256

// Many reports whether the node has that many.
func (c *Conns) Many() bool { return c.open.Load() >= ManyConns }

// Open returns how many connections are open.
func (c *Conns) Open() int64 { return c.open.Load() }

// connLife is how long an agent keeps a connection on average. It then picks a node anew, so one that was away gets its share again.
const connLife = 10 * time.Minute

type expiryKey struct{}

// Context is an http.Server's ConnContext. It fixes when the connection expires.
func (c *Conns) Context(ctx context.Context, _ net.Conn) context.Context {
	expiry := time.Now().Add(connLife/2 + rand.N(connLife))
	if c.crowded() {
		expiry = time.Time{} // those who came first keep their places
	}
	return context.WithValue(ctx, expiryKey{}, expiry)
}

// Expired reports whether an agent's connection should end with this request.
func Expired(r *http.Request) bool {
	expiry, ok := r.Context().Value(expiryKey{}).(time.Time)
	return ok && time.Now().After(expiry)
}
