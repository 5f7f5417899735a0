package locate_test

import (
	"fmt"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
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
		if r.run(60 * sec); r.Locator().Swamped() {
			r.Error("the locator is still swamped, although all faults have ended")
		}
		if slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.State == api.Open }) {
			r.Errorf("a finding has outlasted all faults:%s", r.summary())
		}
	})
}

func TestAFloorFaultIsNamedBesideStandingFaults(t *testing.T) {
	besideStandingFaults(t, 12, 1e-3, func(r rig) string {
		fault := r.drop("tor-0-0-1>agg-0-0-7", 20*sec, 2*sec, floor)
		if r.run(35 * sec); r.Locator().Swamped() {
			r.Error("the locator says that it is swamped")
		}
		return r.named(fault, 15*sec).Link.String()
	})
}

// A new leader that took in the follow-ups of the old reports would count them, and be busy with them for seconds.
func TestAFloorFaultIsNamedJustAfterAFailoverBesideStandingFaults(t *testing.T) {
	besideStandingFaults(t, 12, 1e-3, func(r rig) string {
		fault := r.drop("tor-0-0-1>agg-0-0-7", 20*sec, 2*sec, floor)
		r.run(20 * sec)
		if r.Failover(); !r.Locator().Crowded() {
			r.Error("the new leader has read the old reports without knowing of the crowd")
		}
		r.run(35 * sec)
		return r.named(fault, 15*sec).Link.String()
	})
}

// A quarter of all links between switches are faulty, two on each side of each upper switch.
func TestEachOfAThrongOfFaultyLinksIsNamed(t *testing.T) {
	t.Parallel()
	const racks, aggs = 8, 16
	r := newRig(t, on(t, clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{16}, racks)}}, ECMP: aggs, AggUplinks: 2}))
	var links []topology.LinkID
	for agg := range aggs {
		for i := range 2 {
			up := fmt.Sprintf("tor-0-0-%d>agg-0-0-%d", (agg+3*i)%racks, agg)
			down := fmt.Sprintf("agg-0-0-%d>tor-0-0-%d", agg, (agg+1+5*i)%racks)
			links = append(links, r.drop(up, 2*sec, 60*sec, 2e-3).Link, r.drop(down, 2*sec, 60*sec, 2e-3).Link)
		}
	}
	r.run(17 * sec)
	r.blamesOnly(links...)
	for _, l := range links {
		pages := func(f api.Finding) bool {
			return f.Link != nil && *f.Link == r.topo.API(l) && f.State == api.Open && f.Severity == api.Critical
		}
		if !slices.ContainsFunc(r.Findings(), pages) {
			r.Fatalf("%s does not page:%s", r.topo.API(l), r.summary())
		}
	}
	if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Device != "" }) || !r.Locator().Swamped() {
		r.Errorf("no switch should be named, and the locator should say that it is swamped:%s", r.summary())
	}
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
		for at := 20 * sec; at <= 35*sec; at += sec {
			if r.run(at); !r.Locator().Swamped() {
				r.Fatalf("at %v the locator does not say that it is swamped", at)
			}
		}
		return r.named(fault, 15*sec).Link.String()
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
