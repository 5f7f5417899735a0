package load

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/dial"
)

const never = math.MaxInt64

var errCut = errors.New("the played host is cut off")

// cable holds up what one process sends to the collectors, or fails it. Its times are on clock.Mono.
type cable struct{ heldUntil, cutUntil atomic.Int64 }

func (c *cable) pass() error {
	time.Sleep(time.Duration(c.heldUntil.Load()) - clock.Mono())
	if int64(clock.Mono()) < c.cutUntil.Load() {
		return errCut
	}
	return nil
}

// plugIn has all connections go over the cable.
func (c *cable) plugIn(connect dial.Func) dial.Func {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := c.pass(); err != nil {
			return nil, err
		}
		conn, err := connect(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return cabledConn{conn, c}, nil
	}
}

type cabledConn struct {
	net.Conn
	cable *cable
}

func (c cabledConn) NetConn() net.Conn { return c.Conn }

func (c cabledConn) Write(data []byte) (int, error) {
	if err := c.cable.pass(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}
