package score

import "testing"

func TestALastingFaultsRateMustBeWithinAFactorOfTwo(t *testing.T) {
	for rate, failure := range map[float64]string{0.0012: "", 0.003: "", 0.016: "loss_rate is", 0.0009: "loss_rate is"} {
		r := newRig(t, fleet, "{id: a, at: 10, for: 30, do: drop, rate: 0.002, "+uplink+"}")
		for i := range 299 {
			r.drop("a", r.near, 10.1+float64(i)/10)
			r.drop("a", r.far, 10.1+float64(i)/10)
		}
		f := r.loss("f", 10.1, 12)
		f.LossRate = rate
		r.show(13, f)
		r.expect(failure)
	}
}
