package load

import (
	"math"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

func TestAcksGiveLatenciesToAPercent(t *testing.T) {
	var a acks
	reports := make([]api.Report, 1000)
	for i := range reports {
		reports[i].Mono = clock.Mono() - time.Duration(i)*time.Second
	}
	a.add(reports)
	if s := a.spread(); math.Abs(s.P50/500e3-1) > 0.02 || math.Abs(s.P99/990e3-1) > 0.02 || s.Max < 999e3 {
		t.Errorf("got %v", s)
	}
}
