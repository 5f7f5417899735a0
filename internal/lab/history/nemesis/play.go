package nemesis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/history/recorder"
	"dropsight/internal/lab/sandbox"
)

// player applies rounds to a cluster under load.
type player struct {
	cluster  *cluster.Cluster
	recorder *recorder.Recorder
	later    []func() // for the end of the round

	operating sync.WaitGroup // see meanwhile
	thwarted  atomic.Bool    // an operation did not succeed in time
}

// linger is how long a wrong clock stays wrong once the nodes are well.
const linger = 1500 * time.Millisecond

// play applies a round's faults, ends them, and waits for the nodes to be well.
// It makes one change at a time, so that the lab's own work on a disk is never cut short.
func (p *player) play(ctx context.Context, r round) (played history.Round, err error) {
	type change struct {
		at    time.Duration
		fault int
		ends  bool
	}
	var changes []change
	for i, f := range r.faults {
		changes = append(changes, change{f.at, i, false}, change{f.at + f.lasts, i, true})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })

	played = history.Round{Faults: make([]history.Fault, len(r.faults)), Survivable: r.survivable(len(p.cluster.Nodes))}
	undos, began := make([]cluster.Undo, len(r.faults)), p.recorder.Now()
	for _, c := range changes {
		if !clock.Sleep(ctx, began+c.at-p.recorder.Now()) {
			return played, errInterrupted
		}
		f, note := r.faults[c.fault], &played.Faults[c.fault]
		if c.ends {
			if played.Survivable {
				p.recorder.AwaitService(ctx) // the history shows whether it came
				note.Overstayed = f.slows && !p.recorder.AwaitSuccessor(ctx, note.Nodes[0])
			}
			note.End = p.recorder.Now()
			played.End, err = note.End, undos[c.fault]()
		} else {
			undos[c.fault], err = p.begin(ctx, f, note)
		}
		if err != nil {
			return played, fmt.Errorf("%s: %w", f.name, err)
		}
	}
	played.Start = played.Faults[0].Start
	if p.operating.Wait(); p.thwarted.Load() || !p.well(ctx) {
		return played, nil
	}
	played.Well = p.recorder.Now()
	for _, mend := range p.later {
		clock.Sleep(ctx, linger)
		mend()
	}
	p.later = nil
	if r.save {
		if err = p.save(); !p.well(ctx) { // saving pauses each node
			played.Well = 0
		}
	}
	return played, err
}

func (p *player) well(ctx context.Context) bool {
	return p.recorder.AwaitHealth(ctx) && p.recorder.AwaitService(ctx)
}

// begin applies a fault, and notes whom it hit and from when it was in effect.
func (p *player) begin(ctx context.Context, f fault, note *history.Fault) (cluster.Undo, error) {
	nodes, leader := p.cluster.Nodes, p.recorder.Leader()
	if f.name == restore {
		resume, err := p.backUp(ctx)
		if err != nil {
			return nil, err
		}
		defer resume()
		clock.Sleep(ctx, f.lasts) // the findings go on changing
	}
	afterwards := func(mend func()) { p.later = append(p.later, mend) }
	target := (leader + f.victim) % len(nodes)
	if f.kind == upgrade {
		for nodes[target].Service.Binary == sandbox.Self {
			target = (target + 1) % len(nodes)
		}
	}
	var victims []victim
	for i, n := range nodes {
		if chosen := i == target; chosen || f.all {
			victims = append(victims, victim{n, p.cluster, p.recorder, nodes[(i+f.other)%len(nodes)], chosen, afterwards, f})
			note.Nodes = append(note.Nodes, i)
		}
	}
	var undo cluster.Undo
	var err error
	if f.operate != nil {
		undo, err = f.operate(ctx, p, target)
	} else {
		undo, err = cluster.Each(victims, f.apply)
	}
	note.Kind, note.Leader, note.Start = f.name, slices.Contains(note.Nodes, leader), p.recorder.Now()
	return undo, err
}

func (p *player) save() (err error) {
	for _, n := range p.cluster.Nodes {
		err = errors.Join(err, n.Save())
	}
	return err
}
