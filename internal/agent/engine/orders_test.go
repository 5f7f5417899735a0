package engine

import (
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// loseSome drops a few probes on their way to node 0 for a second, and returns how many once their senders have had time to answer.
func loseSome(n *testNet) (lost int) {
	n.fate = func(_, to int, out *wire.Outgoing, _ []byte) []time.Duration {
		if to == 0 && isProbe(out) && n.random.IntN(200) == 0 {
			lost++
			return nil
		}
		return onTime
	}
	n.run(time.Second)
	n.fate = nil
	n.run(200 * time.Millisecond)
	return lost
}

func TestNewOrdersFinishOpenVerdicts(t *testing.T) {
	t.Parallel()
	old, fresh := api.ProbeKey{1}, api.ProbeKey{2}
	keys := func(keys ...api.ProbeKey) func(*api.Assignment) { return func(a *api.Assignment) { a.Keys = keys } }
	for name, steps := range map[string][]func(*api.Assignment){
		"pause":    {func(a *api.Assignment) { a.Paused = true }},
		"rotation": {keys(old, fresh), keys(fresh, old), keys(fresh)},
	} {
		n := newNet(1, 4)
		lost := loseSome(n)
		for _, step := range steps {
			reassign(step, n.nodes...)
			n.run(100 * time.Millisecond)
		}
		n.run(4 * time.Second)
		if _, harmed := n.hits(api.Loss); harmed != lost || lost == 0 {
			t.Errorf("%s: %d of %d losses are reported", name, harmed, lost)
		}
	}
}

func TestAnEngineIsSettledOnceItsLossesAreReported(t *testing.T) {
	t.Parallel()
	n := newNet(2, 4)
	if !n.nodes[0].Settled() {
		t.Error("a clean fabric holds up a stop")
	}
	lost := loseSome(n)
	for end := n.now + 3*time.Second; !n.nodes[0].Settled(); n.run(tick) {
		if n.now > end {
			t.Fatal("it never settles")
		}
	}
	if _, harmed := n.hits(api.Loss); harmed != lost || lost == 0 {
		t.Errorf("%d of %d losses are reported", harmed, lost)
	}
}

func TestEvidenceSaysOnWhichChannelItWasMade(t *testing.T) {
	t.Parallel()
	n := newNet(3, 4)
	stale, fresh := n.nodes[0], n.nodes[1]
	reassign(func(a *api.Assignment) { a.Keys = []api.ProbeKey{{2}} }, n.nodes[1:]...)
	rekeyed := fresh.Now()
	n.run(8 * time.Second)
	old := api.ChannelOf(api.DefaultPort, api.ProbeKey{1})
	if len(fresh.found.Unanswered) == 0 || fresh.found.Unanswered[0].Channel != api.ChannelOf(api.DefaultPort, api.ProbeKey{2}) {
		t.Errorf("unanswered: %+v", fresh.found.Unanswered)
	}
	if open := stale.tally().Channels; len(open) != 1 || open[0].Channel != old {
		t.Errorf("without the new key: %+v", open)
	}
	if open := fresh.tally().Channels; len(open) != 2 || open[0].Channel != old || open[0].Until > rekeyed || open[1].From != open[0].Until {
		t.Errorf("with it from %v: %+v", rekeyed, open)
	}
}
