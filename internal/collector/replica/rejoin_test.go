package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// The write is on a bare majority. All of those disks but one are then rolled back, and that one is down.
// Plain Raft would elect a leader without the write, and so would nodes that took each other's word.
func TestOldDisksWaitForTheNodeThatKnowsBetter(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			g := running(t, size)
			forgetful, witness, ignorant := g.nodes[:size/2], g.nodes[size/2], g.nodes[size/2+1:]
			g.stop(forgetful...)
			var rollBacks []func()
			for _, n := range forgetful {
				rollBacks = append(rollBacks, g.remember(n))
			}
			g.start(g.nodes, forgetful...)
			g.converge(g.nodes...)
			for _, n := range ignorant {
				n.cut.Store(true)
			}
			g.write(5)
			g.stop(g.nodes[:size/2+1]...)
			for i, n := range ignorant {
				rollBacks[i]()
				n.cut.Store(false)
			}
			g.start(g.nodes, forgetful...)

			for _, n := range forgetful {
				g.waiting(n, witness.address)
			}
			if n := g.leading(); n != nil {
				t.Fatalf("%s leads without the write", n.address)
			}
			g.start(g.nodes, witness)
			g.converge(g.nodes...)
		})
	}
}

func TestTrustDiskGoesOnWithLess(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.stop(g.nodes...)
	for _, n := range g.nodes[:2] {
		cfg := g.config(n, g.nodes)
		cfg.TrustDisk = true
		g.launch(n, cfg)
	}
	g.write(1)
	g.converge(g.nodes[:2]...)
}

// Nothing is written meanwhile, so only the leader's heartbeats can reveal that it overrates the follower.
func TestAFollowerThatLostItsDiskCatchesUp(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(g *group, n *testNode, rollBack func()){
		"wiped":         func(g *group, n *testNode, _ func()) { g.must(os.RemoveAll(n.dir)) },
		"rolled back":   func(_ *group, _ *testNode, rollBack func()) { rollBack() },
		"corrupt state": func(g *group, n *testNode, _ func()) { g.corrupt(n, stateFile) },
		"corrupt log":   func(g *group, n *testNode, _ func()) { g.corrupt(n, logFile) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := running(t, 3)
			n := g.others(g.leader())[0]
			g.stop(n)
			rollBack := g.remember(n)
			g.start(g.nodes, n)
			g.write(5)
			g.converge(n)
			g.stop(n)
			harm(g, n, rollBack)
			g.start(g.nodes, n)
			g.converge(n)
			if aside, _ := filepath.Glob(filepath.Join(n.dir, "*"+corruptSuffix)); len(aside) == 1 != strings.HasPrefix(name, "corrupt") {
				t.Errorf("set aside: %v", aside)
			}
			g.stop(g.others(n)[0]) // from now on nothing commits without n
			g.write(1)
		})
	}
}

func TestFourOfFiveRestartOneByOne(t *testing.T) {
	t.Parallel()
	g := running(t, 5)
	g.stop(g.nodes[4])
	for _, n := range g.nodes[:4] {
		g.stop(n)
		g.start(g.nodes, n)
		g.write(1)
		g.converge(g.nodes[:4]...)
	}
}

// Four nodes cannot tell a plain cold start from the case of TestOldDisksWaitForTheNodeThatKnowsBetter.
func TestAColdStartWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	g := running(t, 5)
	g.stop(g.nodes...)
	g.start(g.nodes, g.nodes[:4]...)
	g.waiting(g.nodes[0], "--trust-disk")
	g.start(g.nodes, g.nodes[4])
	g.write(1)
	g.converge(g.nodes...)
}

func TestTwoWipedNodesDoNotStartANewGroup(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.stop(g.nodes...)
	for _, n := range g.nodes[:2] {
		g.must(os.RemoveAll(n.dir))
		g.start(g.nodes, n)
	}
	g.waiting(g.nodes[0], g.nodes[2].address)
	g.start(g.nodes, g.nodes[2])
	g.converge(g.nodes...)
}

func TestACutOffLeaderRefuses(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	old := g.leader()
	old.cut.Store(true)
	if g.tryWrite(old) {
		t.Error("it acknowledged a write alone")
	}
	g.write(1)
	if err := old.leadership.Load().Read(t.Context(), holds(nil)); !errors.Is(err, ErrNotLeader) {
		t.Errorf("its read returned %v", err)
	}
	old.cut.Store(false)
	g.converge(g.nodes...)
}

func TestALoneNodeKeepsACorruptFileForItsOperator(t *testing.T) {
	t.Parallel()
	g := running(t, 1)
	g.stop(g.nodes[0])
	g.corrupt(g.nodes[0], stateFile)
	node, err := Open(g.config(g.nodes[0], nil))
	g.must(err)
	if err := node.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "restore a backup") {
		t.Errorf("got %v", err)
	}
}

// failDisks makes every write of the process fail, so its test runs alone.
func (g *group) failDisks() (restore func()) {
	var usual unix.Rlimit
	g.must(unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	g.must(unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1, Max: usual.Max}))
	return func() { g.must(unix.Setrlimit(unix.RLIMIT_FSIZE, &usual)) }
}

func TestAFailingDiskStopsAcknowledgementsUntilItRecovers(t *testing.T) {
	g := running(t, 1)
	restore := g.failDisks()
	defer restore()
	acknowledged := g.tryWrite(g.nodes[0])
	g.waiting(g.nodes[0], "its disk failed")
	if restore(); acknowledged {
		t.Fatal("a write was acknowledged without a disk")
	}
	g.write(1)
	g.converge(g.nodes...)
}

func TestNoReadMissesAWriteUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			g := running(t, size)
			ctx, cancel := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			for _, n := range g.nodes {
				clients.Go(func() { g.exercise(ctx, n) })
			}
			defer clients.Wait()
			defer cancel()
			g.injectFaults(rand.New(rand.NewPCG(uint64(size), 7)), 12)
		})
	}
}

func (g *group) exercise(ctx context.Context, n *testNode) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, 2*tick) {
		if l := n.leadership.Load(); l != nil {
			if err := l.Read(ctx, holds(g.ackedSoFar())); errors.Is(err, errLost) {
				g.Error(err)
			}
			g.tryWrite(n)
		}
	}
}

// injectFaults harms one disk at a time, while any other node may be cut off or restarted.
func (g *group) injectFaults(r *rand.Rand, count int) {
	rollBacks := map[*testNode]func(){}
	for range count {
		victim, bystander := g.nodes[r.IntN(len(g.nodes))], g.nodes[r.IntN(len(g.nodes))]
		if r.IntN(2) == 0 {
			victim = g.leader()
		}
		bystander.cut.Store(true)
		time.Sleep(time.Duration(r.IntN(500)) * time.Millisecond)
		down := []*testNode{victim}
		if r.IntN(4) == 0 {
			down = g.nodes
		}
		g.stop(down...)
		switch harm := r.IntN(4); {
		case harm == 0:
			g.must(os.RemoveAll(victim.dir))
		case harm == 1:
			g.corrupt(victim, []string{stateFile, logFile}[r.IntN(2)])
		case rollBacks[victim] == nil:
			rollBacks[victim] = g.remember(victim)
		default:
			rollBacks[victim]()
		}
		g.start(g.nodes, down...)
		time.Sleep(time.Duration(r.IntN(200)) * time.Millisecond)
		bystander.cut.Store(false)
		g.write(1)
		g.converge(g.nodes...)
	}
}

func TestPromiseForbidsWhatAForgottenSelfMayHaveRuledOut(t *testing.T) {
	p := &promise{Term: 5, Log: position{4, 100}}
	for _, c := range []struct {
		term uint64
		last position
		want bool
	}{
		{6, position{4, 100}, true}, {6, position{5, 1}, true},
		{5, position{4, 100}, false}, {6, position{4, 99}, false}, {9, position{3, 500}, false},
	} {
		if got := p.allowsVote(c.term, c.last); got != c.want {
			t.Errorf("a vote in term %d for a log at %v: %t", c.term, c.last, got)
		}
	}
}

func TestCensusCountsOnlyNodesThatRemember(t *testing.T) {
	five := []string{"a", "b", "c", "d", "e"}
	old := standing{Meta: meta{Group: "g", Applied: position{1, 1}, Members: members{Voters: five[:3]}}, Peers: five[:3], Witness: true}
	grown := standing{Meta: meta{Group: "g", Applied: position{2, 9}, Members: members{Voters: five}}, Witness: true}
	starting := standing{Meta: grown.Meta}
	for name, c := range map[string]struct {
		answers map[string]standing
		want    bool
	}{
		"both of two":                   {map[string]standing{"b": old, "c": {}}, true},
		"one of two":                    {map[string]standing{"b": old}, false},
		"both, but the group has grown": {map[string]standing{"b": old, "c": grown}, false},
		"three of four":                 {map[string]standing{"b": old, "c": grown, "e": grown}, true},
		"three of four, one starting":   {map[string]standing{"b": starting, "c": grown, "e": grown}, false},
		"four of four, all starting":    {map[string]standing{"b": starting, "c": starting, "d": starting, "e": starting}, true},
		"three of four, one blank":      {map[string]standing{"b": {}, "c": grown, "e": grown}, false},
	} {
		if got := (&census{self: "a", own: old, answers: c.answers}).enough(); got != c.want {
			t.Errorf("%s: enough is %t", name, got)
		}
	}
}

// The third node is down while the group grows, so its disk is sound and knows of three members.
func TestTwoLostDisksWaitForTheNodesThatWereAdded(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 5)
	old, added := g.nodes[:3], g.nodes[3:]
	g.start(old, old...)
	g.write(1)
	g.converge(old...)
	g.stop(old[2])
	for i, n := range added {
		g.start(g.nodes, n)
		g.operate((*Leadership).Add, n)
		g.voters(4 + i)
	}
	g.write(3)
	g.converge(added...)
	g.stop(g.nodes...)
	g.wipe(old[0])
	g.wipe(old[1])
	g.start(g.nodes, old...)
	for _, n := range old {
		g.waiting(n, added[0].address)
	}
	g.start(g.nodes, added...)
	g.converge(g.nodes...)
}

func TestAPeerThatWasRemovedHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.stop(g.nodes[2])
	g.operate((*Leadership).Remove, g.nodes[2])
	g.write(1)
	g.converge(g.nodes[:2]...)
	for _, down := range [][]*testNode{g.nodes[:1], g.nodes[:2]} {
		g.stop(down...)
		g.start(g.nodes, down...)
		g.write(1)
	}
}

func TestABlankNodeThatLosesTouchInMidCensusStartsOver(t *testing.T) {
	t.Parallel()
	g := running(t, 5)
	blank := g.nodes[3]
	g.stop(blank, g.nodes[4])
	g.write(1)
	g.wipe(blank)
	var dropped atomic.Int32
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != pathStanding {
			return
		}
		var q question
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); api.Unmarshal(body, &q) == nil && q.Fence > 0 && dropped.Add(1) <= 3 {
			panic(http.ErrAbortHandler)
		}
	})
	g.start(g.nodes, blank)
	g.converge(blank)
}

func TestRemovedNodesInTheOthersPeersHoldUpNoStart(t *testing.T) {
	three := members{Voters: modelNames[:3]}
	running := standing{Meta: meta{Group: "g", Applied: position{1, 1}, Members: three}, Peers: modelNames} // 0.2.0 is never a witness
	own := standing{Meta: running.Meta, Peers: three.Voters}
	if c := (&census{self: "a", own: own, answers: map[string]standing{"b": running, "c": running}}); !c.enough() {
		t.Errorf("it waits for %v", c.unheard())
	}
}

// Two machines of five are back from before the group grew, with the flags of that time. The third was down while it grew.
func TestAWaitingNodesPeersShowAGrowthThatOthersHaveForgotten(t *testing.T) {
	three := members{Voters: modelNames[:3]}
	old := standing{Meta: meta{Group: "g", Applied: position{1, 1}, Members: three}, Peers: three.Voters, Starting: true}
	waiting := old
	waiting.Peers = modelNames
	if c := (&census{self: "a", own: old, answers: map[string]standing{"b": old, "c": waiting}}); c.enough() {
		t.Error("it starts without the nodes that were added")
	}
}
