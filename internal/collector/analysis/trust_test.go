package analysis

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/seam"
)

func TestTheLackOfAFindingIsTrustedOnlyWhileTheAnalysisSees(t *testing.T) {
	now := api.Instant(0).Add(time.Hour)
	ago := func(seconds time.Duration) api.Instant { return now.Add(-seconds * time.Second) }
	earlier, swamped := interval.Of(ago(100), ago(10)), seam.Coverage{Swamped: true}
	for _, c := range []struct {
		found Overview
		want  interval.Interval
	}{
		{Overview{}, interval.Interval{}},
		{Overview{Behind: api.FoundWithin, Blind: earlier}, earlier},
		{Overview{Behind: time.Minute}, interval.Of(ago(60), now)},
		{Overview{Coverage: swamped}, interval.Of(ago(15), now)},
		{Overview{Coverage: swamped, Blind: earlier}, interval.Of(ago(100), now)},
	} {
		why, last := c.found.Blindness(), c.found.LastBlind(now)
		if last != c.want || (why != "") != (c.want.Until == now) {
			t.Errorf("%v behind: it says %q, and was blind in %v, want %v", c.found.Behind, why, last, c.want)
		}
	}
}
