package lab

import (
	"context"
	"errors"
	"time"

	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

// Stage is the machines that a scenario's agents and collectors run on.
// An event that it cannot play gives errors.ErrUnsupported.
type Stage interface {
	HarmAgent(e *scenario.Action, host string) (cluster.Undo, error)
	HarmCollector(e *scenario.Action, n *cluster.Node) (cluster.Undo, error)
	// AdjustClock adds to a machine's wall clock and to its drift, and returns the totals.
	AdjustClock(name string, step time.Duration, ppm float64) (offset time.Duration, driftPPM float64)
	AgentLog(host string) (AgentLog, error)
}

// AgentLog is all that a host's agents have logged.
type AgentLog struct {
	Text    []byte
	Emptied int  // how much of it came before the disk was last emptied
	Absent  bool // an event keeps the agent down
}

// Set is a Stage that its owner builds and starts.
type Set interface {
	Stage
	// Build tells harm of each packet that the fabric harms, and crashed of each process that ends by itself.
	Build(harm func(fabric.Harm), crashed func(name string, err error)) (fabric.Fabric, *cluster.Cluster, error)
	// Start returns once all agents that are due are probing.
	Start(ctx context.Context) error
}

// RunOn is Run on a set. It needs no sandbox, and Options.Out must be given.
func RunOn(ctx context.Context, set Set, s *scenario.Scenario, o Options) (_ *score.Score, err error) {
	began := time.Now()
	l := &lab{Options: o, scenario: s, stage: set}
	if l.out, err = openDir(o.Out); err != nil {
		return nil, err
	}
	if err := l.openRecord(false); err != nil {
		return nil, err
	}
	if l.fabric, l.collectors, err = set.Build(l.record.harm, l.record.crashed); err != nil {
		return nil, err
	}
	l.timeline = newTimeline(ctx, l)
	if err := errors.Join(l.startBackground(), l.timeline.beginEarly(s.Timeline)); err != nil {
		return nil, err
	}
	go l.collectors.Follow(ctx, l.record.sight)
	if err := set.Start(ctx); err != nil {
		return nil, err
	}
	l.record.setZero(began, time.Now())
	run, err := l.play(ctx, l.linger())
	if err != nil {
		return nil, err
	}
	if l.answers, err = l.askPairs(ctx, run); err != nil {
		return nil, err
	}
	if err := l.stopFabric(run); err != nil {
		return nil, err
	}
	return l.judge(run)
}
