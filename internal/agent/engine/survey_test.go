package engine

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestASurveyThatTookAnotherPathIsRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	n := newNet(8, 3)
	reassign(func(a *api.Assignment) { a.SurveyRate = 4 }, n.nodes...)
	n.reply = func(out *wire.Outgoing) netip.Addr { return router(out.Tuple, out.TTL+uint8(n.random.IntN(50))) }
	n.run(12 * time.Second)
	surveys, repeats := n.nodes[0].Surveys(), 0
	for _, s := range surveys {
		if s.Before != nil && s.Path.At.Sub(s.Before.At) < 100*time.Millisecond {
			repeats++
		}
	}
	if repeats < 3 || len(surveys) > 64 {
		t.Errorf("%d of %d surveys repeat the one before", repeats, len(surveys))
	}
}
