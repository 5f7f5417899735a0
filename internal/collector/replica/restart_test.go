package replica

import (
	"regexp"
	"strings"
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
	var failure error
	g.eventually("it follows a leader, or says why not", func() bool {
		_, failure = restarted.node.Load().Leader()
		return failure == nil || strings.Contains(failure.Error(), "until it hears from")
	})
	known.Expect(t, "restart-waits", "until it hears from "+regexp.QuoteMeta(g.nodes[0].address), failure)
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
