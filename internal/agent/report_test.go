package agent

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestAStormIsBatchedButAFaintHitIsNot(t *testing.T) {
	p := newPace()
	storm := &api.Report{Hits: []api.Hit{{Kind: api.Loss, Sent: 64, Harmed: 64}}}
	reports, now := 0, time.Hour
	for ; now < time.Hour+20*time.Second; now += 20 * time.Millisecond {
		if p.due(&api.Report{}, now) {
			t.Fatal("an empty report is due")
		}
		if p.due(storm, now) {
			reports++
		}
	}
	if reports < 20 || reports > 25 {
		t.Errorf("%d reports in 20 s of storm", reports)
	}
	storm.Hits = append(storm.Hits, api.Hit{Kind: api.Loss, Sent: 64, Harmed: 1})
	if !p.due(storm, now) {
		t.Error("a faint hit waits for the storm's next report")
	}
}
