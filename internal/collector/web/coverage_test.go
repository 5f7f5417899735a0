package web

import (
	"fmt"
	"testing"

	"dropsight/internal/api"
)

func TestCoverageListsTheThinnestPorts(t *testing.T) {
	f := newFleet(t, 1, 1, 2, 2, 2, 0)
	set := func(from, to string, port api.FabricPort) {
		port.Link = f.link(from, to)
		for i := range f.fabric.Ports {
			if f.fabric.Ports[i].Link == port.Link {
				f.fabric.Ports[i] = port
			}
		}
	}
	set("tor-0-0-0", "agg-0-0-0", api.FabricPort{Rate: 28000, PlannedRate: 31000}) // noise
	if c := Cover(&f.fabric, "", ""); c.Thin != 0 || len(c.Ports) != lowestListed || c.Ports[0].Rate != 28000 {
		t.Errorf("%+v", c)
	}
	set("host-0-0-1-0", "tor-0-0-1", api.FabricPort{Rate: 29000, PlannedRate: 29000})
	set("agg-0-0-1", "tor-0-0-0", api.FabricPort{PlannedRate: 31000, Unwatched: true})
	c := Cover(&f.fabric, "", "")
	if c.Thin != 2 || c.Unwatched != 1 || !c.Ports[0].Unwatched || fmt.Sprint(c.Switches) != "[agg-0-0-1 tor-0-0-1]" {
		t.Errorf("%+v", c)
	}
	up := f.link("tor-0-0-0", "agg-0-0-1")
	if c := Cover(&f.fabric, "TOR-0-0-0", up.FromPort); len(c.Ports) != 2 || c.Ports[0].Link != up || !c.Ports[1].Unwatched {
		t.Errorf("%+v", c)
	}
}
