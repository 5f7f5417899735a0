package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

// slowDisks makes each write to the nodes' logs wait for anything up to a second, and keeps writing, until the test ends.
func (g *group) slowDisks(nodes ...*testNode) {
	ctx, cancel := context.WithCancel(g.Context())
	var running sync.WaitGroup
	g.Cleanup(func() { cancel(); running.Wait() })
	for _, n := range nodes {
		running.Go(func() {
			for db := n.node.Load().current.Load().log.db; ctx.Err() == nil; {
				_ = db.Update(func(*kv.Tx) error { clock.Sleep(ctx, 500*time.Millisecond); return errors.ErrUnsupported })
			}
		})
	}
	g.keepWriting()
}

// keepWriting commits one command after another, until the test ends.
func (g *group) keepWriting() {
	var running sync.WaitGroup
	g.Cleanup(running.Wait)
	running.Go(func() {
		for clock.Sleep(g.Context(), 2*tick) {
			if n := g.leading(); n != nil {
				g.tryWrite(n)
			}
		}
	})
}

func TestALeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	slow := g.leader()
	term := slow.leadership.Load()
	g.slowDisks(slow)
	g.eventually("another leads", func() bool { return term.ctx.Err() != nil && g.leader() != slow })
}

func TestALeaderWithAHungDiskHandsOverToASlowOne(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	hung := g.leader()
	term := hung.leadership.Load()
	g.slowDisks(g.others(hung)...)
	go func() { // slowDisks writes only through a leader that can be read
		for clock.Sleep(term.ctx, 2*tick) {
			go term.Commit(term.ctx, []byte("key")) //nolint:errcheck // it only makes work
		}
	}()
	for _, n := range g.others(hung) {
		s := n.node.Load().current.Load()
		g.eventually("the follower's disk is strained", func() bool {
			strain, _ := ask(s, func() float64 { return s.strain })
			return strain > 2*atEase
		})
	}
	g.hangDisk(hung)
	g.eventually("the term ends", func() bool { return term.ctx.Err() != nil })
}

func TestALeaderStaysWhileAllDisksAreSlow(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]struct{ leader, followers time.Duration }{
		"alike":                       {time.Second, time.Second},
		"alike, and less slow":        {500 * time.Millisecond, 500 * time.Millisecond},
		"the others a little quicker": {time.Second, 800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := running(t, 3)
			leader := g.leader()
			term := leader.leadership.Load()
			for _, n := range g.others(leader) {
				n.node.Load().current.Load().log.slowedBy.Store(int64(writes.followers))
			}
			term.s.log.slowedBy.Store(int64(writes.leader))
			g.keepWriting()
			g.eventually("the leader's disk counts as slow", func() bool {
				strain, _ := ask(term.s, func() float64 { return term.s.strain })
				return strain > tooStrained
			})
			if !clock.Sleep(term.ctx, 3*handOverTimeout) {
				t.Error("its term ended")
			}
		})
	}
}

func TestALeaderHandsOverToTheNodeItNames(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	for _, n := range g.nodes {
		g.eventually(n.address+" leads", func() bool {
			old := g.leader()
			return old == n || old.leadership.Load().HandOver(t.Context(), n.address) == nil && g.leader() == n
		})
	}
	if err := g.leader().leadership.Load().HandOver(t.Context(), "stranger:1"); !errors.Is(err, ErrRefused) {
		t.Error(err)
	}
}

func TestADiskThatIdlesIsNoFaster(t *testing.T) {
	disk := func(write, rest time.Duration) standing {
		var p pace
		for now := time.Duration(0); now < 10*(write+rest); now += tick {
			p.observe(max(0, now%(write+rest)+tick-rest))
		}
		return standing{Strain: p.strain, Delay: p.delay()}
	}
	leader := disk(500*time.Millisecond, 0)
	if like := disk(500*time.Millisecond, time.Second); like.relieves(leader) {
		t.Errorf("%+v relieves %+v", like, leader)
	}
	if faster := disk(150*time.Millisecond, 0); faster.Strain < atEase || !faster.relieves(leader) {
		t.Errorf("%+v does not relieve %+v by its delay", faster, leader)
	}
}

func TestAFollowerWithASlowDiskTakesOver(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	slow := g.others(g.leader())[0]
	g.slowDisks(slow)
	s := slow.node.Load().current.Load()
	g.eventually("its disk is strained", func() bool {
		strain, _ := ask(s, func() float64 { return s.strain })
		return strain > atEase
	})
	g.eventually("it leads", func() bool {
		_ = g.leader().leadership.Load().HandOver(t.Context(), slow.address) // a busy machine may need another try
		leader, _ := slow.node.Load().Leader()
		return leader == slow.address
	})
}

func TestAHandOverThatFailsRefusesNoCommand(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	leader := g.leader()
	term, hung := leader.leadership.Load(), g.others(leader)[0]
	g.hangDisk(hung)
	g.tryWrite(leader)
	ended := make(chan error, 1)
	go func() { ended <- term.HandOver(t.Context(), hung.address) }()
	for len(ended) == 0 {
		if _, err := term.Commit(t.Context(), []byte("key")); err != nil && term.Leads(t.Context(), 0) == nil {
			t.Fatalf("the term goes on, and a command got: %v", err)
		}
	}
	g.write(1)
}

func TestALeaderGivesWayToAnUnsuitedNodeOnlyOnceItsDiskHangs(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3)
	var asked atomic.Int32
	g.suits = func(context.Context, string) bool { asked.Add(1); return false }
	g.start(g.nodes, g.nodes...)
	g.write(1)
	g.converge(g.nodes...)
	g.eventually("a leader that is strained passes over both followers", func() bool {
		s := g.leader().node.Load().current.Load()
		s.post(func() { s.strain = 1 })
		return asked.Load() >= 2
	})
	leader := g.leader()
	term := leader.leadership.Load()
	g.hangDisk(leader)
	g.tryWrite(leader)
	g.eventually("the term ends", func() bool { return term.ctx.Err() != nil })
}
