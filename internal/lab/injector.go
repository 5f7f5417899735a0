package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/lab/scenario"
)

// injector plays the events that a user sends.
type injector struct {
	lab *lab
	ctx context.Context

	mu      sync.Mutex
	count   int
	playing map[string]func() // by id: ends the event and waits for that
}

func (l *lab) acceptInjections(ctx context.Context, name string) error {
	listener, err := l.outside.Listen("unix", socketName(name))
	if err != nil {
		return fmt.Errorf("a lab named %q is up already; choose another --name (%w)", name, err)
	}
	in := &injector{lab: l, ctx: ctx, playing: map[string]func(){}}
	go serve(listener, func(conn net.Conn) {
		text, err := in.handle(conn.(*net.UnixConn))
		reply := injectionReply{Text: text}
		if err != nil {
			reply.Error = err.Error()
		}
		_ = json.NewEncoder(conn).Encode(reply) // the user may have left
	})
	return nil
}

func (in *injector) handle(conn *net.UnixConn) (string, error) {
	var request Injection
	if err := json.NewDecoder(io.LimitReader(conn, 1<<20)).Decode(&request); err != nil {
		return "", err
	}
	if !fromOwner(conn) {
		return "", errors.New("only the user who started the lab may inject events")
	}
	if request.End == "" {
		return in.play(request.Event)
	}
	in.mu.Lock()
	end := in.playing[request.End]
	in.mu.Unlock()
	if end == nil {
		return "", fmt.Errorf("no injected event %q is going on", request.End)
	}
	end()
	return "Ended " + request.End + ".", nil
}

// play returns once whatever is due at once is in effect.
func (in *injector) play(text string) (string, error) {
	ctx, cancel := context.WithCancel(in.ctx)
	done := make(chan struct{})
	actions, err := in.admit(text, func() { cancel(); <-done })
	if err != nil {
		cancel()
		return "", err
	}
	id, now := actions[0].Of, time.Now()
	var playing sync.WaitGroup
	outcomes, due := make(chan error, 2*len(actions)), 0
	for _, a := range actions {
		tell := func(error) {}
		if a.At == 0 {
			due, tell = due+1, func(err error) { outcomes <- err }
		}
		playing.Go(func() {
			if err := in.lab.timeline.play(ctx, now, a, func() { tell(nil) }); err != nil {
				in.lab.record.problem(err)
				tell(err)
			}
		})
	}
	go func() {
		playing.Wait()
		in.mu.Lock()
		delete(in.playing, id)
		in.mu.Unlock()
		close(done)
	}()
	for ; due > 0 && err == nil; due-- {
		select {
		case err = <-outcomes:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	text = fmt.Sprintf("%s: %s %s.", id, actions[0].Do, target(&actions[0]))
	if actions[0].Lasts() {
		text += " End it with: dropsight lab inject --end " + id
	}
	return text, err
}

func (in *injector) admit(text string, end func()) ([]scenario.Action, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.count++
	actions, err := in.lab.scenario.ParseEvent([]byte(text), fmt.Sprintf("i%d", in.count))
	if err != nil {
		return nil, err
	}
	id := actions[0].Of
	if in.playing[id] != nil {
		return nil, fmt.Errorf("event %q is going on already", id)
	}
	in.playing[id] = end
	return actions, nil
}

// target says in a few words what an action hits.
func target(a *scenario.Action) string {
	switch {
	case len(a.Links) == 1:
		return a.Links[0].String()
	case len(a.Links) > 1:
		return fmt.Sprintf("%d ports", len(a.Links))
	case len(a.Hosts) == 1:
		return a.Hosts[0]
	case len(a.Hosts) > 1:
		return fmt.Sprintf("%d agents", len(a.Hosts))
	}
	return "node " + a.Node
}

// fromOwner reports whether the peer is the user that the sandbox runs as.
func fromOwner(conn *net.UnixConn) (owner bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		owner = err == nil && int(peer.Uid) == os.Geteuid()
	})
	return owner && err == nil
}
