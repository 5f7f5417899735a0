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

func (p *play) blamesOtherThan(want string) error {
	if got := p.nodes[0].blames(); got != want {
		return fmt.Errorf("it blames %s", got)
	}
	return nil
}

func TestSendsThatIPsecDiscardsBlameNoLink(t *testing.T) {
	t.Parallel()
	p := start(func(_ *play, c *Check) { c.Unkeyed = true }, wayOut(0, 1))
	p.run(2 * lapse)
	known.Expect(t, "ipsec-pages-link", "^it blames the link or the host$", p.blamesOtherThan("nothing"))
}

func TestABlackHoleForOnePeerIsReportedAmidUnreadRoutes(t *testing.T) {
	t.Parallel()
	p := start(func(_ *play, c *Check) { c.Unread = true }, toPeer(0))
	p.run(2 * lapse)
	known.Expect(t, "amid-route-bursts", "^it blames nothing$", p.blamesOtherThan("the link"))
}

// The host's clock stops with it, so all that it sees is that its peers' clocks jump.
func TestAVirtualMachineThatStopsFor40msReportsNoLoss(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	for range 5 {
		nd.paused = true
		n.run(2 * tick)
		nd.paused, nd.inbox, nd.offset = false, nil, nd.offset.Add(-2*tick)
		n.run(time.Second / 2)
	}
	n.drain()
	var err error
	if _, harmed := n.hits(api.Loss); harmed > 0 {
		err = errors.New("loss is reported")
	}
	known.Expect(t, "brief-vm-stops", "^loss is reported$", err)
}

func TestOneStarvedQueueOfANICGivesNoDelay(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	n.fate = func(_, to int, out *wire.Outgoing, _ []byte) []time.Duration {
		if to == 0 && onLeg(out, 4) {
			return []time.Duration{2 * tick}
		}
		return onTime
	}
	n.run(lapse)
	var err error
	if late, _ := n.hits(api.Delay); len(late) > 0 {
		err = errors.New("delay is reported")
	}
	known.Expect(t, "starved-queue", "^delay is reported$", err)
}
