// Package traceroute traces five-tuples for commands that wait for the result. Agents use package trace.
package traceroute

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/rotation"
)

const (
	// Deepest is how many routers are asked if nobody says how many there are.
	Deepest = 8

	replyWait = 250 * time.Millisecond
	// A Linux router gives an asker six replies at once, and then one a second.
	replyRest = time.Second
)

// Tracer sends from one address.
type Tracer struct {
	DSCP uint8
	Salt uint64 // chooses the payload of its probes
	// Wait is how long replies may take, and Slowest the longest that one has.
	Wait, Slowest time.Duration

	ring    *hostnet.Ring
	sockets *hostnet.Sockets
}

// Open takes the given ports on src.
func Open(src netip.Addr, ports rotation.Ports) (*Tracer, error) {
	own := []netip.Addr{src}
	layout, err := hostnet.Interfaces(own)
	if err != nil {
		return nil, err
	}
	t := &Tracer{Wait: replyWait}
	if t.ring, err = hostnet.OpenRing(layout, own, ports, hostnet.RingBytes(0)); err != nil {
		return nil, err
	}
	if t.sockets, err = hostnet.OpenSockets(layout, ports); err != nil {
		t.ring.Close()
		return nil, err
	}
	return t, nil
}

// Close releases the ports.
func (t *Tracer) Close() {
	t.sockets.Close()
	t.ring.Close()
}

// Hop is a router on a five-tuple's way.
type Hop struct {
	Tuple    api.Tuple
	Distance int
}

// Ask sends a probe for each hop, back to back, and returns who answered. A hop may be asked for more than once.
func (t *Tracer) Ask(ctx context.Context, hops []Hop) (map[Hop][]netip.Addr, error) {
	for _, h := range hops {
		if err := t.sockets.Send(wire.SaltedTraceProbe(h.Tuple, t.DSCP, uint8(h.Distance), t.Salt)); err != nil {
			return nil, fmt.Errorf("send to %s: %w", h.Tuple.Dst, err)
		}
	}
	answers, missing := map[Hop][]netip.Addr{}, len(hops)
	for sent := clock.Mono(); missing > 0 && clock.Mono()-sent < t.Wait && clock.Sleep(ctx, hostnet.RingLag); {
		t.ring.Receive(func(packet []byte, _ int64, _ bool) {
			r, ok := wire.ParseReply(packet)
			if h := (Hop{r.Tuple, r.Distance}); ok && slices.Contains(hops, h) {
				answers[h], missing, t.Slowest = append(answers[h], r.From), missing-1, max(t.Slowest, clock.Mono()-sent)
			}
		})
	}
	return answers, ctx.Err()
}

// Paths asks up to the given number of routers on each five-tuple. All paths end at the farthest that answered.
func (t *Tracer) Paths(ctx context.Context, tuples []api.Tuple, routers int) ([][]netip.Addr, error) {
	paths, length := make([][]netip.Addr, len(tuples)), 0
	for i := range paths {
		paths[i] = make([]netip.Addr, min(routers, wire.MaxDistance))
	}
	for round := range 2 {
		var hops []Hop
		gaps := length == 0
		for i, path := range paths {
			for d, from := range path {
				if !from.IsValid() {
					hops, gaps = append(hops, Hop{tuples[i], d + 1}), gaps || d < length
				}
			}
		}
		if !gaps || round > 0 && !clock.Sleep(ctx, replyRest) {
			break
		}
		answers, err := t.Ask(ctx, hops)
		if err != nil {
			return nil, err
		}
		for h, from := range answers {
			paths[slices.Index(tuples, h.Tuple)][h.Distance-1], length = from[0], max(length, h.Distance)
		}
	}
	for i := range paths {
		paths[i] = paths[i][:length]
	}
	return paths, ctx.Err()
}

// Reaches reports whether dst refuses a datagram that was sent to a closed port with the given TTL.
// If it does, fewer routers than that lie between.
func Reaches(src netip.Addr, dst netip.AddrPort, ttl int) bool {
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: src.AsSlice()}, net.UDPAddrFromAddrPort(dst))
	if err != nil {
		return false
	}
	defer conn.Close()
	if src.Is4() {
		err = ipv4.NewConn(conn).SetTTL(ttl)
	} else {
		err = ipv6.NewConn(conn).SetHopLimit(ttl)
	}
	if errors.Join(err, conn.SetDeadline(time.Now().Add(replyWait))) != nil {
		return false
	}
	if _, err = conn.Write([]byte{0}); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
