package loop_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"dropsight/internal/lab/played"
)

// One link at a time has warnings, as when a finding or a storm has taken the others. The controls must show the switch.
func TestALinkIsNotNamedForASwitchThatPicksPairs(t *testing.T) {
	const tor = "tor-0-1-0"
	seeds(t, pods, func(r *rig) {
		salt := r.Random.Uint64()
		r.loss = func(w played.Flow) float64 {
			if sum := sha256.Sum256(fmt.Append(nil, salt, w.Src, w.Dst)); r.Crosses(w, tor) && sum[0] < 200 {
				return 0.05
			}
			return 0
		}
		for host := range 3 {
			r.warn(6, fmt.Sprintf("%s>host-0-1-0-%d", tor, host))
			r.run(1500 * ms)
		}
		r.namesNothing()
	})
}
