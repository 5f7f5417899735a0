package lab

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/cluster"
)

const (
	floodPort           = api.DefaultPort + 1 // where an agent has to look at whatever comes
	leastSize, mostSize = 1200, 16000
	// An overloaded agent gets no CPU for longer than its buffers last, and then a little.
	// The longest wait outlasts them even with no flood.
	leastStarved, mostStarved, served = 200 * time.Millisecond, 700 * time.Millisecond, 50 * time.Millisecond
)

// overload floods the agent from its own namespace, and starves it for that share of the time.
func (a *agent) overload(pps, share float64) (cluster.Undo, error) {
	release, err := a.flood.hold(func() (cluster.Undo, error) { return a.Netns.RedirectLoopback(floodPort, a.addr.Is6()) })
	if err != nil {
		return nil, err
	}
	var conn *net.UDPConn
	if err := a.Netns.Do(func() (err error) {
		conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(a.addr, 0)))
		return err
	}); err != nil {
		return release, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	size, starved := SizeOverload(a.RingBytes(), pps)
	wg.Go(func() { flood(ctx, conn, netip.AddrPortFrom(a.addr, floodPort), pps, size) })
	wg.Go(func() { Starve(ctx, a.Pause, starved, share) })
	return func() error {
		cancel()
		wg.Wait()
		return errors.Join(conn.Close(), release())
	}, nil
}

// Starve pauses an agent again and again until ctx ends, so long at a time, for that share of the time.
func Starve(ctx context.Context, pause func() (resume func()), each time.Duration, share float64) {
	for ctx.Err() == nil {
		resume := pause()
		clock.Sleep(ctx, each)
		resume()
		clock.Sleep(ctx, max(served, time.Duration(float64(each)*(1-share)/share)))
	}
}

// SizeOverload returns a datagram size and a wait with which the flood alone overfills a ring by a third.
// It prefers larger datagrams to a longer wait, which would be a pause rather than an overload.
func SizeOverload(ringBytes int, pps float64) (size int, starved time.Duration) {
	if ringBytes == 0 {
		return leastSize, mostStarved
	}
	needed := float64(ringBytes) * 4 / 3
	size = min(max(int(needed/pps/leastStarved.Seconds()), leastSize), mostSize)
	starved = time.Duration(needed / pps / float64(size) * float64(time.Second))
	return size, min(max(starved, leastStarved), mostStarved)
}

func flood(ctx context.Context, conn *net.UDPConn, to netip.AddrPort, pps float64, size int) {
	junk := make([]byte, size)
	for began, sent := time.Now(), 0.0; clock.Sleep(ctx, 5*time.Millisecond); {
		for due := time.Since(began).Seconds() * pps; sent < due && ctx.Err() == nil; sent++ {
			_, _ = conn.WriteToUDPAddrPort(junk, to) // a firewall event may refuse it
		}
	}
}
