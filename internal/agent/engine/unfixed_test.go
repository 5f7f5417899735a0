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
