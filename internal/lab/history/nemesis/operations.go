package nemesis

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/lab/cluster"
)

// operations are an operator's work. They join the deck only with Options.Operations, so other runs keep their draws.
var operations = []kind{
	{name: "remove", weight: 6, members: true, operate: func(ctx context.Context, p *player, node int) (cluster.Undo, error) {
		return p.removeFor(ctx, node, (*cluster.Node).Kill), nil
	}},
	{name: "replace", weight: 6, members: true, erases: true, operate: func(ctx context.Context, p *player, node int) (cluster.Undo, error) {
		return p.removeFor(ctx, node, (*cluster.Node).Wipe), nil
	}},
	{name: "shrink", weight: 2, members: true, alone: true, operate: shrink},
	{name: "restore_twice", weight: 2, all: true, alone: true, restores: true, operate: restoreTwice},
	{name: "move_cable", weight: 6, loads: true, operate: func(ctx context.Context, p *player, _ int) (cluster.Undo, error) {
		p.meanwhile(func() bool { return p.recorder.MoveCable(ctx) })
		return func() error { return nil }, nil
	}},
}

// strayFor is how long a node that is no member runs among the others.
const strayFor = 2 * time.Second

// meanwhile has the operator work beside the faults, which may hold that up. The round ends only after it.
func (p *player) meanwhile(work func() (done bool)) {
	p.operating.Go(func() {
		if !work() {
			p.thwarted.Store(true)
		}
	})
}

// removeFor tries to remove a node until undo. That restarts it after a fault, and has it added again.
func (p *player) removeFor(ctx context.Context, node int, fault func(*cluster.Node) (cluster.Undo, error)) cluster.Undo {
	trying, giveUp := context.WithCancel(ctx)
	tried := make(chan struct{})
	go func() {
		defer close(tried)
		p.recorder.RemoveMember(trying, node)
	}()
	return func() error {
		giveUp()
		<-tried
		start, err := fault(p.cluster.Nodes[node])
		p.meanwhile(func() bool { return clock.Sleep(ctx, strayFor) && p.recorder.AddMember(ctx, node) })
		return errors.Join(err, start())
	}
}

// shrink removes all nodes but one, and restarts each as if it stood alone. Undo grows the group again.
func shrink(ctx context.Context, p *player, kept int) (cluster.Undo, error) {
	var removed []*cluster.Node
	for i, n := range p.cluster.Nodes {
		if i == kept {
			continue
		}
		if removed = append(removed, n); !p.recorder.RemoveMember(ctx, i) {
			p.thwarted.Store(true)
		}
	}
	rejoin, err := cluster.Each(removed, (*cluster.Node).StandAlone)
	clock.Sleep(ctx, strayFor)
	return func() error {
		for i := range p.cluster.Nodes {
			p.meanwhile(func() bool { return p.recorder.AddMember(ctx, i) })
		}
		return rejoin()
	}, err
}

// restoreTwice restores one backup, lets that group live through a few terms, and restores the backup again.
// Undo starts the nodes, and then brings one back on its disk from the first time.
func restoreTwice(ctx context.Context, p *player, chosen int) (cluster.Undo, error) {
	resume, err := p.backUp(ctx)
	if err != nil {
		return nil, err
	}
	defer resume()
	nodes := p.cluster.Nodes
	stray := nodes[(chosen+1)%len(nodes)]
	restore := func() (cluster.Undo, error) {
		return cluster.Each(nodes, func(n *cluster.Node) (cluster.Undo, error) {
			if n == nodes[chosen] {
				return n.Restore(backupFile)
			}
			return n.Wipe()
		})
	}
	start, err := restore()
	err = errors.Join(err, start())
	for i := 0; i < len(nodes) && err == nil && p.recorder.AwaitHealth(ctx); i++ {
		nodes[i].Service.Stop(syscall.SIGTERM)
		err = nodes[i].Service.Start()
	}
	if err = errors.Join(err, stray.Save()); err != nil {
		return nil, err
	}
	start, err = restore()
	return func() error {
		if err := start(); err != nil || !p.well(ctx) {
			return err
		}
		for _, fault := range []func() (cluster.Undo, error){stray.Rollback, stray.Wipe} {
			start, err := fault()
			if err = errors.Join(err, start()); err != nil {
				return err
			}
			clock.Sleep(ctx, strayFor)
		}
		return nil
	}, err
}

// backUp writes backupFile, and holds uploads back until resume.
func (p *player) backUp(ctx context.Context) (resume func(), err error) {
	backup, resume, err := p.recorder.Backup(ctx)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(backupFile, backup, 0o600); err != nil {
		resume()
		return nil, err
	}
	return resume, nil
}
