package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/known"
)

// lossTowards plays loss on the way to a host that has trouble with a next hop, and fails if none is reported.
func lossTowards(g unvouched.Gateway, lose loss) error {
	p := start(doubting(g), func(p *play, from, to int, out *wire.Outgoing) bool {
		faulty := from == 2 && to == 0 && isProbe(out) && p.after(2*lapse)
		return faulty && p.random.IntN(200) == 0 || lose(p, from, to, out)
	})
	if g.Direct {
		p.shareALink()
	}
	p.run(4 * lapse)
	if _, harmed := p.hits(api.Loss); harmed == 0 {
		return errors.New("no loss is reported")
	}
	return nil
}

func TestLossTowardsAHostWithABadNextHopIsReported(t *testing.T) {
	t.Parallel()
	known.Expect(t, "behind-host-route", "^no loss is reported$", lossTowards(unvouched.Gateway{}, wayOut(lapse, 1)))
}

func TestLossTowardsAHostThatCannotReachARackMateIsReported(t *testing.T) {
	t.Parallel()
	if err := lossTowards(unvouched.Gateway{Direct: true}, toPeer(lapse)); err != nil {
		t.Error(err)
	}
}

func TestAWayOutThatDiesAsItsEntryIsFlushedIsBlamed(t *testing.T) {
	t.Parallel()
	p := lasting(func(p *play, c *Check) {
		p.doubt(c, unvouched.Gateway{Last: new(wire.Neighbour), Peers: p.roster.Racks[0][1:]})
	}, wayOut(lapse-10*time.Millisecond, 1))
	var err error
	if got := p.nodes[0].blames(); got != "the link" && got != "the link or the host" {
		err = fmt.Errorf("it blames %s", got)
	}
	known.Expect(t, "behind-host-route", "^it blames the host$", err)
}

func TestVisitsThatTheKernelDiscardsForARackMateAreNoLoss(t *testing.T) {
	t.Parallel()
	p := start(doubting(unvouched.Gateway{Direct: true}), func(p *play, from, to int, out *wire.Outgoing) bool {
		return from == 1 && p.after(lapse-asksFor) || toPeer(lapse)(p, from, to, out)
	})
	p.shareALink()
	p.run(3 * lapse)
	p.nodes[0].found.Unanswered = nil
	var err error
	if p.run(lapse); len(p.nodes[0].found.Unanswered) > 0 {
		err = errors.New("they are reported")
	}
	known.Expect(t, "dead-mate-pages-leaf", "^they are reported$", err)
}
