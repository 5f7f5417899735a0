package locate_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestAPodWithoutPowerPages(t *testing.T) {
	pod := []int{2, 2}
	dies := func(part string, topTier, pages int) func(r rig) {
		return func(r rig) {
			r.run(10 * sec)
			for _, d := range r.topo.Devices {
				if !strings.Contains(d.Name, part) || d.Tier > topTier {
					continue
				}
				if d.Host {
					r.Kill(r.device(d.Name), time.Hour)
				}
				for _, link := range d.In {
					if topTier > 0 {
						r.Inject(sim.Fault{Link: link, At: r.Now(), For: time.Hour, Rate: 1})
					}
				}
			}
			r.run(40 * sec)
			if !slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Cause == api.Silent }) {
				r.Fatalf("no host is silent:%s", r.summary())
			}
			paged := map[string]bool{}
			for _, v := range r.Saved {
				if v.Graded() == api.Critical {
					paged[v.ID] = true
				}
			}
			if len(paged) != pages {
				r.Errorf("%d findings page:%s", len(paged), r.summary())
			}
		}
	}
	cfg := on(t, clos.Spec{Hosts: [][][]int{{pod, pod, pod}}, ECMP: 2, AggUplinks: 2})
	cfg.AwaitStopped = true
	eachCase(t, cfg, map[string]func(r rig){
		"a pod":          dies("-0-2-", 2, 1),
		"a rack":         dies("-0-2-1", 1, 1),
		"only its hosts": dies("-0-2-", 0, 0),
	})
}
