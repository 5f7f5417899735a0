package old_test

import (
	"fmt"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// besideStandingFaults runs a test on a fleet with 12 links that always lose 0.1%. Each pause of the search takes
// time, as on a real leader. The test returns what else may be named.
func besideStandingFaults(t *testing.T, test func(r rig) (place string)) {
	t.Helper()
	cfg := on(t, clos.Spec{Hosts: [][][]int{{{12, 12, 12, 12, 12, 12}}}, ECMP: 8, AggUplinks: 2})
	cfg.Pauses = 0.5
	eachSeed(t, cfg, func(r rig) {
		open := map[string]bool{}
		for i := range 6 {
			up, down := fmt.Sprintf("tor-0-0-%d>agg-0-0-%d", i, i), fmt.Sprintf("agg-0-0-%d>tor-0-0-%d", i, (i+2)%6)
			for _, link := range []string{up, down} {
				open[r.topo.API(r.drop(link, 2*sec, 100*sec, 1e-3).Link).String()] = false
			}
		}
		place := test(r)
		for _, v := range r.Saved {
			named := v.Device
			if v.Link != nil {
				named = v.Link.String()
			}
			if _, standing := open[named]; standing {
				open[named] = v.State == api.Open && v.Severity == api.Critical
			} else if named != "" && named != place {
				r.Fatalf("%s is healthy:%s", named, r.summary())
			}
		}
		for link, pages := range open {
			if !pages {
				r.Fatalf("%s does not page:%s", link, r.summary())
			}
		}
	})
}

func TestAFloorFaultIsNamedBesideStandingFaults(t *testing.T) {
	besideStandingFaults(t, func(r rig) string {
		fault := r.drop("tor-0-0-1>agg-0-0-7", 20*sec, 2*sec, floor)
		r.run(35 * sec)
		return r.named(fault, 15*sec).Link.String()
	})
}

func TestALossySwitchIsNamedBesideStandingFaults(t *testing.T) {
	const lossy = "agg-0-0-7"
	besideStandingFaults(t, func(r rig) string {
		r.FailSwitch(r.device(lossy), sim.Fault{At: 20 * sec, For: 8 * sec, Rate: 2e-3})
		r.run(35 * sec)
		for _, f := range r.Findings() {
			if f.Device == lossy && f.State != api.Withdrawn {
				return lossy
			}
		}
		r.Fatalf("the switch was not named:%s", r.summary())
		return ""
	})
}
