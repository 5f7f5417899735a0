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

func TestAnAgentSurveysARoundAgainOnlyWhenItIsAskedTo(t *testing.T) {
	t.Parallel()
	n := newNet(8, 3)
	n.run(5 * time.Second)
	for _, c := range []struct{ resurvey, least, most int }{{0, 0, 2}, {1, 8, 10}, {1, 0, 2}} {
		n.nodes[0].Surveys()
		reassign(func(a *api.Assignment) { a.Survey, a.SurveyRate, a.Resurvey = 8, 0.01, c.resurvey }, n.nodes...)
		n.run(3 * time.Second)
		if got := len(n.nodes[0].Surveys()); got < c.least || got > c.most {
			t.Errorf("%+v: %d surveys", c, got)
		}
	}
}
