package watch

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestAFindingWhoseEndsAreDatedByTwoClocksBearsOnItsTimeAlone(t *testing.T) {
	for wrong, lastSeen := range map[time.Duration]time.Time{time.Hour: at(644 + 3600), -5 * time.Minute: at(600)} {
		r := newRig(t, leafSpine())
		r.runTo(600)
		from := r.Now
		r.runTo(640)
		r.Wall = r.Wall.Add(wrong)
		r.runTo(664 + wrong.Seconds())
		r.change(store.Change{Findings: []api.Finding{{
			ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("s1", "leaf1")), Hits: 1000,
			From: from, Until: from.Add(44 * time.Second), Started: at(600), LastSeen: lastSeen,
		}}})
		r.Wall = r.Wall.Add(-wrong)
		r.runTo(800)
		r.want("a1 a2", 604, 608, "harmed; f harmed")
		r.want("a1 a2", 500, 590, "clean")
		r.want("a1 a2", 700, 750, "clean")
	}
}
