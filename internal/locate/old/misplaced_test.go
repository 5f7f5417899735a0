package old_test

import (
	"fmt"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/sim"
)

func TestAFaultBesideAMisplacedHostPagesOnce(t *testing.T) {
	truth := build(t, narrow)
	address := func(name string) string {
		d, _ := truth.Named(name)
		return truth.Devices[d].Addrs[0].String() + ","
	}
	a, b := address("host-0-0-0-0"), address("host-0-0-1-0")
	cfg := sim.Config{Topology: truth, Believed: parse(t, strings.NewReplacer(a, b, b, a).Replace(string(truth.CSV()))), Tests: true}
	r := newRig(t, cfg)
	fault := r.drop("tor-0-0-0>agg-0-0-1", 15*sec, 8*sec, floor)
	r.run(25 * sec)
	r.blamesOnly(fault.Link)
	paged := map[string]bool{}
	for _, v := range r.Saved {
		if v.Severity == api.Critical {
			paged[v.ID] = true
		}
	}
	var failure error
	if len(paged) != 1 {
		failure = fmt.Errorf("%d pages:%s", len(paged), r.summary())
	}
	known.Expect(t, "misplaced-host", "^2 pages", failure)
}
