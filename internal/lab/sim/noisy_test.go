package sim

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

var threePods = clos.Spec{Hosts: [][][]int{{{8, 8}, {8, 8}, {8, 8}}}, ECMP: 8}

func TestAFindingOnANoisyFabricKeepsToItsFault(t *testing.T) {
	topo := build(t, threePods)
	seeds(t, func(t *testing.T, seed uint64) {
		c := Campaign{
			Config: Config{Topology: topo, Seed: seed, Background: 3e-5, Uneven: 1.15, Tests: true},
			Rate:   0.0003, For: 2 * time.Second, Every: 3 * time.Second, WarmUp: 15 * time.Second,
		}
		f := fleet(t, c.Config)
		trials, last := c.inject(f, 8)
		run(t, f, last+20*time.Second)
		if r := score(f, trials); r.Counts[Named] != len(trials) || len(r.Notes) > 0 {
			t.Errorf("got %+v", r)
		}
		for _, found := range f.Findings() {
			if length := found.Until.Sub(found.From); found.Graded() == api.Critical && (length > 10*time.Second || found.State != api.Closed) {
				t.Errorf("%v is %s, and lasted %v", found.Link, found.State, length)
			}
		}
	})
}

// An instant on such a link holds more background hits than may count towards a score.
func TestAFloorFaultShowsOnABusyLinkOfANoisyFabric(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{12, 12, 12}}}, ECMP: 1})
	seeds(t, func(t *testing.T, seed uint64) {
		f := fleet(t, Config{Topology: topo, Seed: seed, Background: 1e-4, Target: 150_000, FollowUp: -1})
		fault := f.Inject(Fault{Link: uplinks(topo)[0], At: 10 * time.Second, For: 2 * time.Second, Rate: 0.0003})
		run(t, f, 18*time.Second)
		if r := score(f, []trial{{faults: []*Fault{fault}}}); r.Counts[Named] != 1 || len(r.Notes) > 0 {
			t.Errorf("at %.0f probes/s: %+v", f.Plan().Load(fault.Link), r)
		}
	})
}

func TestAPortThatAlwaysLosesALittlePagesNobody(t *testing.T) {
	topo := build(t, threePods)
	seeds(t, func(t *testing.T, seed uint64) {
		f := fleet(t, Config{Topology: topo, Seed: seed, Background: 1e-4, Uneven: 2})
		for l := range f.background.loss {
			f.background.loss[l] *= 0.85
		}
		run(t, f, 40*time.Second)
		for _, v := range f.Saved {
			if v.Graded() == api.Critical {
				t.Fatalf("%s", (&scorer{Fleet: f}).describe(&v))
			}
		}
	})
}

func TestRunsOfLossSecondsApartAddUp(t *testing.T) {
	topo := build(t, threePods)
	seeds(t, func(t *testing.T, seed uint64) {
		f := fleet(t, Config{Topology: topo, Seed: seed})
		link := uplinks(topo)[seed]
		for at := 5 * time.Second; at < 45*time.Second; at += 3 * time.Second {
			f.Inject(Fault{Link: link, At: at, For: 5 * time.Millisecond, Rate: 0.15})
		}
		run(t, f, 55*time.Second)
		if found := f.Findings(); len(found) != 1 || found[0].Link == nil || *found[0].Link != topo.API(link) {
			t.Errorf("got %+v", found)
		}
	})
}

func TestADrainedLinkIsNotBlamedForItsEarlierBackground(t *testing.T) {
	topo := build(t, threePods)
	seeds(t, func(t *testing.T, seed uint64) {
		f := fleet(t, Config{Topology: topo, Seed: seed, Background: 3e-5})
		f.LinkDown(uplinks(topo)[seed], 20*time.Second, 0, time.Hour, seed%2 == 1)
		if run(t, f, 60*time.Second); len(f.Saved) > 0 {
			t.Errorf("got %s", (&scorer{Fleet: f}).describe(&f.Saved[0]))
		}
	})
}

// Every sender follows up its losses on the link, which multiplies the link's traffic.
func TestFollowUpsDoNotHideAFaultOnABusyLink(t *testing.T) {
	topo := build(t, clos.Tessaloop())
	spine, _ := topo.Named("spine-0-0-0")
	f := fleet(t, Config{Topology: topo, Background: 3e-5, Target: 44_000, FollowUp: 4000})
	fault := f.Inject(Fault{Link: topo.Trunks(spine)[0], At: 9 * time.Second, For: 2 * time.Second, Rate: 0.0003})
	run(t, f, 13*time.Second)
	if r := score(f, []trial{{faults: []*Fault{fault}}}); r.Counts[Named] != 1 || len(r.Notes) > 0 {
		t.Errorf("got %+v", r.Notes)
	}
}

func TestANoisyFleetStartsWithoutAFinding(t *testing.T) {
	t.Parallel()
	f := fleet(t, Config{Topology: build(t, clos.Tessaloop()), Seed: 3<<16 + 2, Background: 3e-5, Uneven: 1.15})
	if run(t, f, 8*time.Second); len(f.Saved) > 0 {
		t.Errorf("got %s", (&scorer{Fleet: f}).describe(&f.Saved[0]))
	}
}
