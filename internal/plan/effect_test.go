package plan_test

import (
	"strings"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/must"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func TestWhichChangesAreDrastic(t *testing.T) {
	from := build(t, clos.Spec{Hosts: [][][]int{{{3, 3, 3}, {3, 3, 3}}}, ECMP: 2})
	among := func(device string, hosts int) bool {
		d, _ := from.Named(device)
		return device != "" && from.Devices[d].Host && d <= hostsOf(from)[hosts-1]
	}
	rename := func(device string) string {
		if device != "" && among(device, 18) {
			return device + ".example.com"
		}
		return device
	}
	for name, c := range map[string]struct {
		keep    func(*topology.Row) bool
		stopped int
		drastic string
	}{
		"a rack goes":   {func(r *topology.Row) bool { return !among(r.Device, 3) && !among(r.PeerDevice, 3) }, 3, ""},
		"most hosts go": {func(r *topology.Row) bool { return !among(r.Device, 15) && !among(r.PeerDevice, 15) }, 15, "stops 15 of the 18"},
		"hosts are renamed": {func(r *topology.Row) bool {
			r.Device, r.PeerDevice = rename(r.Device), rename(r.PeerDevice)
			return true
		}, 0, ""},
		"addresses are missing": {func(r *topology.Row) bool {
			if among(r.Device, 9) {
				r.Address = ""
			}
			return true
		}, 9, "stops 9 of the 18"},
		"racks are not joined": {func(r *topology.Row) bool {
			if !among(r.Device, 18) {
				r.PeerDevice, r.PeerPort = "", ""
			}
			return true
		}, 0, "leaves 0 of the"},
	} {
		var rows []topology.Row
		for _, r := range must.Get(topology.ParseRows(from.CSV())) {
			if c.keep(&r) {
				rows = append(rows, r)
			}
		}
		e := must.Get(plan.EffectOf(from, must.Get(topology.New(rows))))
		if got := e.Drastic(); len(e.Stopped) != c.stopped || !strings.Contains(got, c.drastic) || (got == "") != (c.drastic == "") {
			t.Errorf("%s: %v stop, and %q", name, e.Stopped, got)
		}
	}
	if e := must.Get(plan.EffectOf(new(topology.Topology), from)); len(e.Hosts.Added) != 18 || e.Drastic() != "" {
		t.Errorf("a first topology: %+v", e)
	}
}
