package locate_test

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestHostsThatAreHeldUpTogetherNameNoSwitch(t *testing.T) {
	for name, spec := range map[string]clos.Spec{"uneven": uneven, "two racks": {Hosts: [][][]int{{{6, 2}}}, ECMP: 2}} {
		t.Run(name, func(t *testing.T) { holdUpHosts(t, spec) })
	}
}

func holdUpHosts(t *testing.T, spec clos.Spec) {
	eachSeed(t, on(t, spec), func(r rig) {
		hosts := 0
		for _, d := range r.topo.Devices {
			if !d.Host {
				continue
			}
			if hosts++; hosts%3 != 0 {
				r.Inject(sim.Fault{Link: d.Out[0], At: 5 * sec, For: 3 * sec, Rate: 0.001, Delay: 30 * ms})
			}
		}
		r.run(12 * sec)
		for _, v := range r.Saved {
			if v.Kind == api.Delay {
				r.Fatalf("the fabric is blamed:%s", r.summary())
			}
		}
	})
}

func TestASlowSwitchIsReported(t *testing.T) {
	eachTier(t, on(t, uneven), []string{"agg-0-0-9", "tor-0-1-1"}, func(r rig, name string) {
		faults := r.FailSwitch(r.device(name), sim.Fault{At: 5 * sec, For: 3 * sec, Rate: 0.001, Delay: 80 * ms})
		r.run(11 * sec)
		for _, v := range r.Saved {
			if v.Kind == api.Delay && (v.Device == name || slices.Contains(v.Links(), r.topo.API(faults[0].Link))) {
				return
			}
		}
		r.Errorf("the switch was not reported:%s", r.summary())
	})
}
