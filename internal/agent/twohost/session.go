package twohost

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/wire"
	"dropsight/internal/clock"
)

// The two hosts exchange JSON values: the caller's Settings, the listener's empty update
// to say that it is ready, and then updates both ways. Last, the caller names
// some five-tuples that were clean, and the listener answers with their paths.

const patience = 20 * time.Second // with a peer that says nothing

// smallSegments lets the connection cross the MTU hole that the probes may be there to find.
func smallSegments(_, _ string, conn syscall.RawConn) (err error) {
	const segment = 500 // with its headers, within what every link must carry
	closed := conn.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segment)
	})
	return errors.Join(closed, err)
}

// Listen serves callers one at a time until ctx ends. If only is valid, it is the one address that may call.
// Probes go nowhere but to the address that called.
func Listen(ctx context.Context, port uint16, only netip.Addr) error {
	if err := hostnet.CheckRaw(); err != nil {
		return err
	}
	l, err := (&net.ListenConfig{Control: smallSegments}).Listen(ctx, "tcp", ":"+strconv.Itoa(int(port)))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { l.Close() })()
	slog.Info("waiting for a caller", "port", port)
	for {
		conn, err := l.Accept()
		if err != nil {
			return errors.Join(ignore(err, net.ErrClosed), ignore(l.Close(), net.ErrClosed))
		}
		if _, peer := ends(conn); !only.IsValid() || peer == only {
			slog.Info("probing", "peer", peer)
			slog.Info("done", "peer", peer, "err", serve(ctx, conn, port))
		}
		conn.Close()
	}
}

func ignore(err, harmless error) error {
	if errors.Is(err, harmless) {
		return nil
	}
	return err
}

func ends(conn net.Conn) (local, peer netip.Addr) {
	return conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

func serve(ctx context.Context, conn net.Conn, port uint16) error {
	const mostFromCaller = 64 << 20 // years of its short updates
	s := newSession(conn, io.LimitReader(conn, mostFromCaller))
	var settings Settings
	if err := s.read(&settings); err != nil {
		return err
	}
	local, peer := ends(conn)
	err := settings.check(local)
	var d *side
	if err == nil {
		d, err = openSide(local, peer, port, &settings)
	}
	if err != nil {
		return errors.Join(err, s.out.Encode(update{Error: err.Error()}))
	}
	defer d.Close()
	d.MissedNothing()
	if err := s.out.Encode(update{}); err != nil {
		return err
	}
	// Only the caller can be interrupted. It then asks the listener to stop, with a Stopped that comes early.
	stop, stopNow := context.WithCancel(ctx)
	defer stopNow()
	var windows []uint32
	err = s.exchange(ctx, stop, d, func(u update) update { return u }, func(u update) {
		if u.Stopped && (settings.Count == 0 || u.Counters.Sent < settings.Count) {
			stopNow()
		}
	})
	if err == nil {
		err = s.read(&windows)
	}
	if err != nil {
		return err
	}
	return s.out.Encode(d.trace(ctx, windows))
}

// Call probes between this host and a listener, and passes the result so far to progress about once a second.
// When ctx ends it stops sending, and returns once the probes on their way have had their verdicts.
func Call(ctx context.Context, host string, port uint16, settings Settings, progress func(*Result)) (*Result, error) {
	settings.Version = wire.Version
	rand.Read(settings.Key[:])
	if err := settings.check(netip.IPv4Unspecified()); err != nil {
		return nil, err
	}
	conn, err := (&net.Dialer{Timeout: patience, Control: smallSegments}).DialContext(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(int(port))))
	if err != nil {
		return nil, fmt.Errorf("is `dropsight probe --listen` running on %s? %w", host, err)
	}
	defer conn.Close()
	local, peer := ends(conn)
	s := newSession(conn, conn)
	var ready update
	asked := clock.Mono()
	if err := errors.Join(s.out.Encode(settings), s.read(&ready)); err != nil {
		return nil, err
	}
	if ready.Error != "" {
		return nil, fmt.Errorf("%s refused: %q", host, ready.Error)
	}
	d, err := openSide(local, peer, port, &settings)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	if clock.Mono()-asked < ledger.Grace { // The listener waits longer than that before it sends.
		d.MissedNothing()
	}

	result := &Result{Out: Direction{From: local, To: peer}, In: Direction{From: peer, To: local}}
	var mu sync.Mutex
	err = s.exchange(context.WithoutCancel(ctx), ctx, d, func(u update) update {
		mu.Lock()
		defer mu.Unlock()
		result.add(u, &result.In, &result.Out)
		progress(result)
		return update{Counters: u.Counters, Stopped: u.Stopped, Done: u.Done}
	}, func(u update) {
		mu.Lock()
		defer mu.Unlock()
		result.add(u, &result.Out, &result.In)
	})
	result.allowForStandstills()
	if err == nil {
		err = s.out.Encode(result.In.cleanWindows(d.ports))
	}
	if err != nil {
		return result, err
	}
	result.Out.Clean = d.trace(context.WithoutCancel(ctx), result.Out.cleanWindows(d.ports))
	return result, s.read(&result.In.Clean)
}

type session struct {
	conn net.Conn
	in   *json.Decoder
	out  *json.Encoder
}

func newSession(conn net.Conn, in io.Reader) *session {
	return &session{conn, json.NewDecoder(in), json.NewEncoder(conn)}
}

func (s *session) read(v any) error {
	if err := errors.Join(s.conn.SetDeadline(time.Now().Add(patience)), s.in.Decode(v)); err != nil {
		return fmt.Errorf("lost the other host: %w", err)
	}
	return nil
}

// exchange runs a side until both are done. It sends what mine makes of each update, and passes the peer's to theirs.
func (s *session) exchange(ctx, stop context.Context, d *side, mine func(update) update, theirs func(update)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var peerStopped, peerDone atomic.Bool
	var talk sync.WaitGroup
	talk.Go(func() {
		for !peerDone.Load() {
			var u update
			if err := s.read(&u); err != nil {
				fail(err)
				return
			}
			theirs(u)
			peerStopped.Store(u.Stopped)
			peerDone.Store(u.Done)
		}
	})
	// A slow terminal or a lossy connection must not stall the probes.
	updates := make(chan update, int(2*patience/time.Second))
	talk.Go(func() {
		for u := range updates {
			if err := s.out.Encode(mine(u)); err != nil {
				fail(err)
			}
		}
	})
	err := d.run(ctx, stop, peerStopped.Load, peerDone.Load, func(u update) { updates <- u })
	close(updates)
	if err != nil || ctx.Err() != nil {
		s.conn.Close()
	}
	talk.Wait()
	return errors.Join(err, context.Cause(ctx))
}
