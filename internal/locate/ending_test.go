package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestAFindingEndsByWhatWasMeasured(t *testing.T) {
	ends := func(r rig, state api.State, ending api.Ending) {
		r.Helper()
		if f := r.losses(tiers[2])[0]; f.State != state || f.Ending != ending {
			r.Errorf("it is %s and ended %q:%s", f.State, f.Ending, r.summary())
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"repaired": func(r rig) {
			r.drop(tiers[2], 5*sec, 3*sec, 0.003)
			r.run(22 * sec)
			ends(r, api.Closed, api.UnderTraffic)
		},
		"drained": func(r rig) {
			r.LinkDown(r.drop(tiers[2], 5*sec, time.Hour, 0.003).Link, 9*sec, 0, time.Hour, true)
			r.run(35 * sec)
			ends(r, api.Closed, api.Drained)
		},
		"nobody probes for a while": func(r rig) {
			r.drop(tiers[2], 5*sec, 10*sec, 0.003)
			r.stop(r.Pause, "host-", 9*sec, 30*sec)
			r.run(33 * sec)
			ends(r, api.Open, "")
			r.run(45 * sec)
			ends(r, api.Closed, api.UnderTraffic)
		},
	})
}
