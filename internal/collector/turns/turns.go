// Package turns orders operators' commands at a leader, so that one whose caller gave up cannot undo a later one.
//
// A command takes its turn when its head arrives, and its caller sends the body only when asked. So a whole command
// shows that its caller was still waiting when it had its turn, and whatever that caller does next has a later one.
package turns

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"dropsight/internal/clock"
)

// patience is how long a command waits for the body of one before it.
const patience = time.Second

// ErrOvertaken means that a command must not be carried out.
var ErrOvertaken = errors.New("this request was held up on its way, and a later one has overtaken it")

// Lines has a line for each subject of commands. It is safe for concurrent use, and the zero value is ready.
type Lines struct {
	mu    sync.Mutex
	lines map[string][]*Turn
}

// Turn is one command's place in a line.
type Turn struct {
	lines   *Lines
	subject string
	taken   time.Time
	whole   bool
	ended   chan struct{}
}

// Take joins the line. The caller must End the turn.
func (l *Lines) Take(subject string) *Turn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lines == nil {
		l.lines = map[string][]*Turn{}
	}
	t := &Turn{lines: l, subject: subject, taken: time.Now(), ended: make(chan struct{})}
	l.lines[subject] = append(l.lines[subject], t)
	return t
}

// Wait is for a command that has arrived whole. It returns nil once all before it have ended, and none after it can begin.
func (t *Turn) Wait(ctx context.Context) error {
	for ctx.Err() == nil {
		first, err := t.first()
		if first == t || err != nil {
			return err
		}
		clock.Wait(ctx, patience/10, first.ended)
	}
	return ctx.Err()
}

// first returns the head of the line, and ends its turn if it has kept t waiting for too long.
func (t *Turn) first() (*Turn, error) {
	t.lines.mu.Lock()
	defer t.lines.mu.Unlock()
	line := t.lines.lines[t.subject]
	if t.whole = true; !slices.Contains(line, t) {
		return nil, ErrOvertaken
	}
	first := line[0]
	if !first.whole && time.Since(first.taken) > patience {
		first.leave()
	}
	return first, nil
}

// End lets the next command begin. It may be called again.
func (t *Turn) End() {
	t.lines.mu.Lock()
	defer t.lines.mu.Unlock()
	t.leave()
}

func (t *Turn) leave() {
	lines := t.lines.lines
	if i := slices.Index(lines[t.subject], t); i >= 0 {
		close(t.ended)
		if lines[t.subject] = slices.Delete(lines[t.subject], i, i+1); len(lines[t.subject]) == 0 {
			delete(lines, t.subject)
		}
	}
}

type turnKey struct{}

// In returns a context for Pass.
func (t *Turn) In(ctx context.Context) context.Context { return context.WithValue(ctx, turnKey{}, t) }

// Pass ends the turn in ctx, if there is one, for a command that has been carried out and has more to wait for.
func Pass(ctx context.Context) {
	if t, ok := ctx.Value(turnKey{}).(*Turn); ok {
		t.End()
	}
}
