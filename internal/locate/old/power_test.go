package old_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestAPodWithoutPowerPages(t *testing.T) {
	pod := []int{2, 2}
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{pod, pod, pod}}, ECMP: 2, AggUplinks: 2}), func(r rig) {
		r.run(10 * sec)
		for _, d := range r.topo.Devices {
			if !strings.Contains(d.Name, "-0-2-") || d.Tier > 2 {
				continue
			}
			if d.Host {
				r.Kill(r.device(d.Name), time.Hour)
			}
			for _, link := range d.In {
				r.Inject(sim.Fault{Link: link, At: r.Now(), For: time.Hour, Rate: 1})
			}
		}
		r.run(40 * sec)
		if !slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Cause == api.Silent }) {
			r.Fatalf("no host is silent:%s", r.summary())
		}
		known.Expect(r, "dead-pod-never-pages", "^nothing pages", r.failure(func(r rig) {
			if !slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Graded() == api.Critical }) {
				r.Errorf("nothing pages:%s", r.summary())
			}
		}))
	})
}
