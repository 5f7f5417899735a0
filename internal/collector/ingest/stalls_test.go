package ingest

import (
	"testing"
	"time"
)

func TestAStallIsRememberedForAMoment(t *testing.T) {
	var v StallDetector
	for now := time.Hour; now < time.Hour+Stall; now += Stall / 10 {
		if v.Stalled(now) != (now < time.Hour+Stall/2) {
			t.Errorf("%v after a pause, stalled is %v", now-time.Hour, v.Stalled(now))
		}
		v.tick(now)
	}
}
