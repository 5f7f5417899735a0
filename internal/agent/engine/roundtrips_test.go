package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
)

func TestRoundTripsShowAPathThatOthersOvertake(t *testing.T) {
	t.Parallel()
	n := newNet(6, 3)
	n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if isProbe(out) && out.Tuple.SrcPort%2 == 0 {
			return []time.Duration{1500 * time.Millisecond}
		}
		return onTime
	}
	n.run(2 * time.Second)
	n.nodes[0].RoundTrips()
	n.run(2 * time.Second)
	if trips := n.nodes[0].RoundTrips(); slices.Max(trips[0].Micros) < 1_500_000 {
		t.Errorf("half the paths take 1.5 s, and the round trips are %v µs", trips[0].Micros)
	}
}
