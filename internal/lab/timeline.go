package lab

import (
	"context"
	"fmt"
	"sync"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

// timeline begins and ends actions on time, and records when it really did.
type timeline struct {
	lab     *lab
	ctx     context.Context
	over    chan struct{} // closed when what lasts to the end is to end
	timed   sync.WaitGroup
	lasting sync.WaitGroup
	early   map[string]*begun
}

// begun is an action that has taken effect.
type begun struct {
	index int // in the run's events
	start time.Time
	undo  cluster.Undo
}

func newTimeline(ctx context.Context, l *lab) *timeline {
	return &timeline{lab: l, ctx: ctx, over: make(chan struct{}), early: map[string]*begun{}}
}

// beginEarly begins what is in effect before the agents start: that includes the absence of those that join later.
func (t *timeline) beginEarly(actions []scenario.Action) (err error) {
	for _, a := range actions {
		if a.BeforeStart || a.Do == "agent_join" {
			if t.early[a.ID], err = t.begin(a); err != nil {
				return err
			}
		}
	}
	return nil
}

// schedule plays actions whose times count from zero.
func (t *timeline) schedule(zero time.Time, actions []scenario.Action) {
	for _, a := range actions {
		group := &t.timed
		if a.Lasts() {
			group = &t.lasting
		}
		group.Go(func() {
			if err := t.play(t.ctx, zero, a, func() {}); err != nil && t.ctx.Err() == nil {
				t.lab.record.problem(err)
			}
		})
	}
}

// play takes one action through its life, and calls began once it is in effect. The end of ctx cuts it short.
func (t *timeline) play(ctx context.Context, zero time.Time, a scenario.Action, began func()) (err error) {
	b := t.early[a.ID]
	until := zero.Add((a.At + a.For).Duration())
	if b == nil {
		if !clock.Sleep(ctx, time.Until(zero.Add(a.At.Duration()))) {
			return nil
		}
		if b, err = t.begin(a); err != nil {
			return err
		}
		until = b.start.Add(a.For.Duration())
	}
	began()
	if !a.Lasts() {
		clock.Sleep(ctx, time.Until(until))
	} else {
		select {
		case <-t.over:
		case <-ctx.Done():
		}
	}
	// A jump with no length stays, and so does a skew or a dead agent that lasts to the end.
	stays := a.For == 0 && (a.ByS != 0 || ctx.Err() == nil && (a.SetsClock() || a.Do == "agent_kill" || a.Do == "agent_stop"))
	if !stays {
		err = b.undo()
	}
	if !stays || !a.Lasts() {
		t.lab.record.update(func(run *score.Run) { run.Events[b.index].End = time.Now() })
	}
	return eventError(a, err)
}

func (t *timeline) begin(a scenario.Action) (*begun, error) {
	const never = 10 * 365 * 24 * time.Hour
	e := score.Event{Action: a}
	undo, err := t.lab.apply(t.ctx, &e)
	if err != nil {
		if undo != nil {
			_ = undo() // the first error says more
		}
		return nil, eventError(a, err)
	}
	e.End = e.Start.Add(never)
	b := &begun{start: e.Start, undo: undo}
	t.lab.record.update(func(run *score.Run) { b.index, run.Events = len(run.Events), append(run.Events, e) })
	return b, nil
}

// finish waits for the timed actions, and ends those that lasted.
func (t *timeline) finish() {
	t.timed.Wait()
	close(t.over)
	t.lasting.Wait()
}

func eventError(a scenario.Action, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("event %s (%s): %w", a.ID, a.Do, err)
}
