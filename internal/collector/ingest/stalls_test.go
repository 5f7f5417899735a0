package ingest

import (
	"testing"
	"time"
)

func TestAStallIsRememberedForAMoment(t *testing.T) {
	var v StallDetector
	for now := time.Hour; now < time.Hour+stall; now += stall / 10 {
		if v.Stalled(now) != (now < time.Hour+stall/2) {
			t.Errorf("%v after a pause, stalled is %v", now-time.Hour, v.Stalled(now))
		}
		v.tick(now)
	}
}
