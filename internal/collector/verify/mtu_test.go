package verify

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

func TestAResultHoldsOnlyUpToTheMTUOfItsHosts(t *testing.T) {
	topo := newTopology(t, usual)
	for _, c := range []struct {
		small, cable string // the first begins the names of the hosts that take 1500 bytes
		loss         float64
		want         api.Outcome
		longest      int
	}{
		{"none", "tor0-0>agg0-1", 0, api.Clean, 9000},
		{"h", "tor0-0>agg0-1", 0, api.Clean, 1500},
		{"h", "tor0-0>agg0-1", 3e-4, api.Harmed, 1500},
		{"h0-0-1", "tor0-0>agg0-1", 3e-4, api.Harmed, 1500},
		{"h0-0-1", "h0-0-1>tor0-0", 0, api.Untested, 1500},
		{"h0-0-1", "h0-0-1>tor0-0", 3e-4, api.Harmed, 1500},
	} {
		f := newFabric(topo, 1)
		f.loss[f.link(c.cable)], f.mtus = c.loss, map[topology.DeviceID]int{}
		for id, d := range topo.Devices {
			if strings.HasPrefix(d.Name, c.small) {
				f.mtus[topology.DeviceID(id)] = 1500
			}
		}
		if v := f.verify(f.link(c.cable)); v.Outcome != c.want || v.Traffic.MaxBytes != c.longest {
			t.Errorf("%+v: %s up to %d bytes: %s", c, v.Outcome, v.Traffic.MaxBytes, v.Summary)
		}
	}
}
