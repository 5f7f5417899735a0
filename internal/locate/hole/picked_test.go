package hole_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/hole"
)

const deadUplink = "tor-0-0-0>agg-0-0-0"

func leafSpine(spines int) clos.Spec { return clos.Spec{Hosts: [][][]int{{{4, 4, 4}}}, ECMP: spines} }

// discardsAPair returns a fault at a switch, which looks at the TTL first if it answers.
func discardsAPair(place string, answers bool) fault {
	return func(r *rig, w played.Flow, i int) bool {
		d, devices := r.Fabric.Links[w.Links[i]].To, r.Fabric.Devices
		if answers {
			d = r.Fabric.Links[w.Links[i]].From
		}
		return devices[d].Name == place && devices[w.From].Name == "host-0-0-0-0" && devices[w.To].Name == "host-0-0-1-0"
	}
}

// The dead link is no rival: its finding would take the pair's hits, and nobody would be paged.
func TestAPairThatIsCutOffBesideADeadLinkIsPlaced(t *testing.T) {
	for _, c := range []struct {
		place   string
		answers bool
		spines  int
	}{
		{"tor-0-0-0", true, 2}, {"tor-0-0-0", false, 2}, {"tor-0-0-1", true, 2}, {"tor-0-0-1", false, 2}, {"agg-0-0-1", false, 2},
		{"tor-0-0-0", true, 4}, {"tor-0-0-1", false, 4},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(c, seed), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, leafSpine(c.spines), seed, at(deadUplink, nil))
				r.run(7 * time.Second)
				clear(r.answers)
				r.faults = append(r.faults, discardsAPair(c.place, c.answers))
				r.run(6 * time.Second)
				others := slices.DeleteFunc(r.places(), func(p string) bool { return p == deadUplink })
				if len(others) == 0 || slices.ContainsFunc(others, func(p string) bool { return !strings.Contains(p, c.place) || strings.Contains(p, deadUplink) }) {
					t.Errorf("got %q", r.places())
				}
			})
		}
	}
}

// The pairs between two racks lose everything, although the first link is on only half of their paths.
func TestPairsThatASecondDeadLinkCutsOffAreNotPicked(t *testing.T) {
	const second = "agg-0-0-1>tor-0-0-1"
	for seed := range uint64(6) {
		r := newRig(t, leafSpine(2), seed, at(deadUplink, nil))
		r.run(7 * time.Second)
		clear(r.answers)
		r.faults = append(r.faults, at(second, nil))
		r.run(6 * time.Second)
		if slices.ContainsFunc(r.hunter.Outages(), func(o *hole.Outage) bool { return o.Grain == deduce.Pair }) {
			t.Errorf("seed %d: got %q", seed, r.places())
		}
	}
}

// Each rack has one host, so no rack-mate can show that the pair's other paths are in use.
func TestAPairWithoutRackMatesThatIsCutOffBesideADeadLinkIsPlaced(t *testing.T) {
	r := newRig(t, clos.Spec{Hosts: [][][]int{{{1, 1, 1}}}, ECMP: 4}, 0, at(deadUplink, nil))
	r.run(7 * time.Second)
	clear(r.answers)
	r.faults = append(r.faults, discardsAPair("tor-0-0-0", true))
	r.run(10 * time.Second)
	var failure error
	if len(r.places()) < 2 {
		failure = fmt.Errorf("only the dead link is placed: %q", r.places())
	}
	known.Expect(t, "unreported", "^only the dead link", failure)
}
