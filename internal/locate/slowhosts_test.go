package locate_test

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestHostsThatAreHeldUpTogetherNameNoSwitch(t *testing.T) {
	t.Run("two in three", func(t *testing.T) { holdUpHosts(t, uneven, 3) })
	t.Run("all of two racks", func(t *testing.T) { holdUpHosts(t, clos.Spec{Hosts: [][][]int{{{2, 4}}}, ECMP: 2}, 7) })
}

// holdUpHosts spares one host in so many.
func holdUpHosts(t *testing.T, spec clos.Spec, spared int) {
	eachSeed(t, on(t, spec), func(r rig) {
		hosts := 0
		for _, d := range r.topo.Devices {
			if !d.Host {
				continue
			}
			if hosts++; hosts%spared != 0 {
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
