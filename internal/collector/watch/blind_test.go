package watch

import (
	"testing"
	"time"

	"dropsight/internal/locate/interval"
)

func TestTheTimeInWhichTheAnalysisWasBehindIsNeverClean(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	began := r.Now
	for now := 116.0; now <= 200; now += Period.Seconds() {
		r.runTo(now)
		r.Blind = interval.Of(began, r.Now)
	}
	r.runTo(400)
	r.Blind = interval.Interval{}
	r.elect(2 * time.Second)
	r.runTo(500)
	r.want("a1 a2", 50, 300, "unknown; analysis_behind 97-200")
	r.want("a1 a2", 10, 90, "clean")
	r.want("a1 a2", 210, 450, "clean")
}
