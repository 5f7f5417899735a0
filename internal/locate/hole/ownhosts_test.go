package hole_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
)

// The leaf answers their traces, and then forwards nothing, not even within its rack.
func TestALeafThatForwardsNothingFromItsHostsIsOneOutage(t *testing.T) {
	const leaf = "tor-0-1-0"
	fromItsHosts := func(r *rig, w played.Flow, i int) bool {
		devices := r.Fabric.Devices
		return devices[r.Fabric.Links[w.Links[i]].From].Name == leaf && strings.HasPrefix(devices[w.From].Name, "host-0-1-0")
	}
	for _, spec := range []clos.Spec{pods, {Hosts: [][][]int{{{3}, {3}, {3}}}, ECMP: 2, AggUplinks: 1}} {
		for seed := range uint64(3) {
			r := newRig(t, spec, seed, fromItsHosts)
			r.sparesAnswers = true
			if r.run(3500 * time.Millisecond); !slices.Equal(r.places(), []string{leaf}) {
				t.Errorf("%d hosts, seed %d: got %q", len(r.True.Hosts), seed, r.places())
			}
		}
	}
}
