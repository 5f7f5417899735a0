package flowpath

import (
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestNoFlowIsCleanWhileTheAnalysisIsBlind(t *testing.T) {
	r := newRig(t, 2, 2, 4)
	for why, want := range map[string]api.Outcome{"": api.Clean, "it is swamped": api.CannotSay} {
		p := (&Watch{Topology: r.Topology, Blindness: why}).Judge(api.Tuple{}, [2]*Way{{}, {}})
		if p.Outcome != want || why != "" && !slices.Contains(p.Doubts, why) {
			t.Errorf("%q: it is %s, with the doubts %q", why, p.Outcome, p.Doubts)
		}
	}
}
