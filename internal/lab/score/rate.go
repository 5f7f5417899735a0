package score

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// A lasting fault is on for lastingTime, and drops lastingProbes. Chance moves that count by only 5%.
	lastingTime, lastingProbes = 20 * time.Second, 400
	// Its finding's rate may be off by less than rateFactor.
	rateFactor = 2
)

// checkRate judges the rate of a lasting fault, named or listed, if nothing else can have changed its port's loss.
func (j *judge) checkRate(v *Fault, f *fault, final *api.Finding) {
	lasting := f.End.Sub(f.Start) >= lastingTime && f.Probes >= lastingProbes
	alone := !v.Overlaps && !slices.ContainsFunc(j.onPort(f), func(o *fault) bool { return o != f })
	if !f.plain() || !lasting || !alone {
		return
	}
	if rateFactor*final.LossRate <= f.Rate || final.LossRate >= rateFactor*(f.Rate+j.background[f.link]) {
		v.problem("loss_rate is %.2g, and the true rate %.2g", final.LossRate, f.Rate)
	}
}
