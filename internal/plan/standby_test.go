package plan_test

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
)

func TestARackKeepsAShareOnlyWhileItsHostsAreSilent(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}})
	hosts := hostsOf(topo)
	want := mustPlan(t, topo, plan.Options{}).Assignment(hosts[0]).Sources[0].Shares
	p := mustPlan(t, topo, plan.Options{Absent: hosts[4:]})
	last := func(s api.Share) bool { return s.Rack == 2 && s.Rate > 0 && s.Hops == want[len(want)-1].Hops }
	for _, silent := range []bool{false, true} {
		a := p.Assignment(hosts[0])
		if silent {
			a.Silent = topo.Probed(hosts[5])
		}
		p.StandBy(&a, hosts[0])
		if slices.ContainsFunc(a.Sources[0].Shares, last) != silent {
			t.Errorf("silent %v: %+v", silent, a.Sources[0].Shares)
		}
	}
}
