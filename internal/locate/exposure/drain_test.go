package exposure

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/survey/surveytest"
)

// The sibling of a drained link takes twice the traces, and so leaves some unanswered.
func TestADrainIsSeenThoughItsSiblingLimitsItsAnswers(t *testing.T) {
	const drained, sibling = "tor-0-0-0>agg-0-0-1", "tor-0-0-0>agg-0-0-0"
	seen := 0
	for seed := range uint64(20) {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2}, seed)
		m, now := New(f.Fabric), api.Instant(1000e6)
		for second := range 45 {
			now = now.Add(time.Second)
			for range 24 { // about one a second should cross the drained link
				var avoid []string
				if second >= 15 {
					avoid = []string{"!" + drained}
				}
				w := f.Draw(avoid...)
				path := f.True.Trace(w, now)
				if f.Crosses(w, sibling) && f.Random.IntN(4) == 0 {
					path.Hops[1] = netip.Addr{}
				}
				trace, _ := f.Fabric.Trace(w.Tuple, path)
				m.Cross(trace, now, false)
				m.Survey(trace, now)
			}
			m.Weigh(now)
		}
		if f.Fabric.Weight(f.Link(drained)) == 0 {
			seen++
		}
	}
	if seen < 16 {
		t.Errorf("after 30 s it is unused in only %d of 20 runs", seen)
	}
}
