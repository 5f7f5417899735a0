package locate_test

import (
	"strings"
	"testing"
	"time"
)

func TestAFaultOnTheWayOutOfACutOffPodIsNamedMeanwhile(t *testing.T) {
	cfg := on(t, middling)
	cfg.Background = 1e-5 // the traces of its hits show that the pod's other links are in use
	eachSeed(t, cfg, func(r rig) {
		r.At(8*sec, func() {
			for _, d := range r.topo.Devices {
				if strings.HasPrefix(d.Name, "host-0-1-") {
					r.CutOff(r.device(d.Name), time.Hour)
				}
			}
		})
		fault := r.drop("tor-0-1-0>agg-0-1-3", 30*sec, 2*sec, 2*floor)
		r.run(50 * sec)
		r.blamesOnly(fault.Link)
		r.named(fault, deadline)
	})
}

func TestALongStormsBacklogLeavesAWeakFaultItsOwnRate(t *testing.T) {
	eachSeed(t, on(t, middling), func(r rig) {
		storm := r.drop("agg-0-0-0>tor-0-0-0", 2*sec, 60*sec, 0.05)
		weak := r.drop("agg-0-0-1>tor-0-0-0", 30*sec, 2*sec, 2*floor)
		r.At(sec, func() { r.cutOffAll(65 * sec) })
		r.run(80 * sec)
		r.exactly(75*sec, storm, weak)
		if f := r.named(weak, 75*sec); f.LossRate > 3*weak.Rate {
			r.Errorf("the weak fault's rate is %g:%s", f.LossRate, r.summary())
		}
	})
}
