package finding

import (
	"slices"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/route"
)

func TestOneCableAndAWholeBundleAreNoTwins(t *testing.T) {
	d := newDesk(t)
	d.Fabric = route.New(clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2, Parallel: 2}))
	up, down := d.Fabric.Parallel(d.link(uplink)), d.Fabric.Parallel(d.link(downlink))
	for n, want := range map[int]bool{1: false, 2: true} {
		var p place
		if p.add(slices.Concat(up[:n], down)...); d.twins(&p) != want {
			t.Errorf("%d cables up and %d down: twins is %v", n, len(down), !want)
		}
	}
}
