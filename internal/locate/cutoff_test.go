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
