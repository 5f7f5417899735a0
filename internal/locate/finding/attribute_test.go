package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// The search shares untraced hits out between two like faults only roughly.
func TestAHeavyFaultKeepsItsShareWhenItsExposureIsOff(t *testing.T) {
	h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Trains: 1, Sent: 128, Harmed: 102}}
	chance := func(perTrain float64) float64 {
		c := claimant{trains: 50, sent: 50 * 128, harmed: 50 * 102}
		c.fit(perTrain, 128)
		return c.sharpen(min(perTrain, 1)/4, 0.25, h)
	}
	if low, high := chance(0.66), chance(1.3); alike*low < high {
		t.Errorf("its chance is %.2g, and its sibling's %.2g", low, high)
	}
}
