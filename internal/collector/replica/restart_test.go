package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/known"
)

func TestANodeRestartsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	restarted := g.nodes[1]
	g.stop(g.nodes[0], restarted)
	g.start(g.nodes, restarted)
	known.Expect(t, "restart-waits", "until it hears from "+regexp.QuoteMeta(g.nodes[0].address), g.whyNoLeader(restarted))
}

func TestADiskFailsForAMomentWhileAnotherNodeIsDown(t *testing.T) {
	g := running(t, 3)
	leader := g.leader()
	down := g.others(leader)[0]
	g.stop(down)
	restore := g.failDisks()
	defer restore()
	g.tryWrite(leader)
	g.waiting(leader, "its disk failed")
	restore()
	g.must(g.whyNoLeader(leader))
	g.write(1)
	g.converge(g.others(down)...)
}

func TestADiskThatFailsAndComesBackOldWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	a, b, c := g.nodes[0], g.nodes[1], g.nodes[2]
	g.stop(a)
	rollBack := g.remember(a)
	g.start(g.nodes, a)
	g.converge(g.nodes...)
	b.cut.Store(true)
	g.write(3)
	g.stop(c)

	s := a.node.Load().current.Load()
	s.fail(reopen{func() error { rollBack(); return syscall.EIO }})
	<-s.ended
	b.cut.Store(false)
	g.waiting(a, "until it hears from "+c.address)
	g.start(g.nodes, c)
	g.converge(g.nodes...)
}

// whyNoLeader waits until a node follows a leader, or waits for another node.
func (g *group) whyNoLeader(n *testNode) (failure error) {
	g.eventually("it follows a leader, or says why not", func() bool {
		_, failure = n.node.Load().Leader()
		return failure == nil || strings.Contains(failure.Error(), "until it hears from")
	})
	return failure
}

// b saw a stop in good order, and nothing of the run that --trust-disk then allowed. So b's word is not enough for a's next start.
func TestAnOldDiskWaitsAfterACleanStopAndATrustedStart(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.write(1)
	g.converge(g.nodes...)
	b := g.leader()
	a, c := g.others(b)[0], g.others(b)[1]
	g.must(a.halt())
	a.halt = nil
	a.node.Store(nil)
	rollBack := g.remember(a)

	b.cut.Store(true)
	cfg := g.config(a, g.nodes)
	cfg.TrustDisk = true
	g.launch(a, cfg)
	g.write(3)
	g.stop(a, c)

	rollBack()
	b.cut.Store(false)
	g.start(g.nodes, a)
	g.waiting(a, "until it hears from "+c.address)
	for began := time.Now(); time.Since(began) < 5*electionTicks*tick; time.Sleep(tick) {
		if n := g.leading(); n != nil {
			t.Fatalf("%s leads without the writes", n.address)
		}
	}
	g.start(g.nodes, c)
	g.converge(g.nodes...)
}

func TestTrustDoesNotCoverAFileThatWasSetAside(t *testing.T) {
	t.Parallel()
	for _, name := range []string{stateFile, logFile} {
		g := running(t, 3)
		a := g.leader()
		b, c := g.others(a)[0], g.others(a)[1]
		g.stop(c)
		g.write(3)
		g.stop(a, b)
		g.must(os.WriteFile(filepath.Join(b.dir, name), bytes.Repeat([]byte("bad"), 20_000), 0o600))
		for _, n := range []*testNode{b, c} {
			cfg := g.config(n, g.nodes)
			cfg.TrustDisk = true
			g.launch(n, cfg)
		}
		g.waiting(b, name+corruptSuffix)
		g.start(g.nodes, a)
		g.converge(g.nodes...)
	}
}
