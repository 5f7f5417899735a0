package old_test

import (
	"fmt"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// besideStandingFaults runs a test on six racks of so many hosts, with 12 links that lose so much until 36 s. Each pause
// of the search takes time, as on a real leader. The test returns what else may be named.
func besideStandingFaults(t *testing.T, hosts int, loss float64, test func(r rig) (place string)) {
	t.Helper()
	cfg := on(t, clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{hosts}, 6)}}, ECMP: 8, AggUplinks: 2})
	cfg.Pauses = 0.5
	eachSeed(t, cfg, func(r rig) {
		open := map[string]bool{}
		for i := range 6 {
			up, down := fmt.Sprintf("tor-0-0-%d>agg-0-0-%d", i, i), fmt.Sprintf("agg-0-0-%d>tor-0-0-%d", i, (i+2)%6)
			for _, link := range []string{up, down} {
				open[r.topo.API(r.drop(link, 2*sec, 34*sec, loss).Link).String()] = false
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
		r.run(60 * sec)
		if slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.State == api.Open }) {
			r.Errorf("a finding has outlasted all faults:%s", r.summary())
		}
	})
}

func TestAFloorFaultIsNamedBesideStandingFaults(t *testing.T) {
	besideStandingFaults(t, 12, 1e-3, func(r rig) string {
		fault := r.drop("tor-0-0-1>agg-0-0-7", 20*sec, 2*sec, floor)
		r.run(35 * sec)
		return r.named(fault, 15*sec).Link.String()
	})
}

func TestALossySwitchIsNamedBesideStandingFaults(t *testing.T) {
	const lossy = "agg-0-0-7"
	besideStandingFaults(t, 12, 1e-3, func(r rig) string {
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

// The standing faults use up the few hosts' traces.
func TestAFloorFaultIsNamedThoughMostHitsAreUntraced(t *testing.T) {
	besideStandingFaults(t, 4, 3e-3, func(r rig) string {
		fault := r.drop("tor-0-0-1>agg-0-0-7", 20*sec, 2*sec, floor)
		r.run(35 * sec)
		known.Expect(r, "standing-faults", "was not named within", r.failure(func(r rig) { r.named(fault, 15*sec) }))
		return r.topo.API(fault.Link).String()
	})
}

// The busiest links of a noisy fabric have as many hits as faulty ones.
func TestALateWeighingTakesNoBackgroundForStandingFaults(t *testing.T) {
	cfg := on(t, clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{12}, 6)}}, ECMP: 2, AggUplinks: 2})
	cfg.Background, cfg.Pauses = 1e-4, 0.02
	eachSeed(t, cfg, func(r rig) {
		for r.run(20 * sec); !r.Locator().Busy(); {
			r.run(r.Now() + ms)
		}
		was := r.Locator().Background()
		r.Stall(4 * sec)
		r.run(35 * sec)
		if now := r.Locator().Background(); now < 0.8*was {
			r.Errorf("the background has gone from %.2g to %.2g", was, now)
		}
		r.count(0)
	})
}
