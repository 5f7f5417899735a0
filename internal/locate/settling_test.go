package locate_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

const (
	floodLoss, floodBackground = 3e-3, 1e-5
	mendedAt                   = 30 * sec
)

// flooded returns 100 hosts with 24 links that are faulty from the start. The first is mended at mendedAt.
func flooded(t *testing.T) (r rig, faults []*sim.Fault) {
	t.Parallel()
	cfg := on(t, clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{10}, 10)}}, ECMP: 8, AggUplinks: 2})
	cfg.Background, cfg.Uneven, cfg.Tests, cfg.Settles = floodBackground, 1.15, true, true
	r = newRig(t, cfg)
	for _, l := range rand.New(rand.NewPCG(1, 1)).Perm(len(r.topo.Links)) {
		link := &r.topo.Links[l]
		if used := max(r.topo.Devices[link.From].Tier, r.topo.Devices[link.To].Tier) <= 2; used && len(faults) < 24 {
			lasts := [...]time.Duration{mendedAt, time.Hour}[min(len(faults), 1)]
			faults = append(faults, r.Inject(sim.Fault{Link: topology.LinkID(l), For: lasts, Rate: floodLoss}))
		}
	}
	return r, faults
}

func linksOf(faults []*sim.Fault) (links []topology.LinkID) {
	for _, fault := range faults {
		links = append(links, fault.Link)
	}
	return links
}

func TestAFloodOfFaultsIsNamedRatedAndConfirmed(t *testing.T) {
	r, faults := flooded(t)
	r.run(mendedAt)
	r.blamesOnly(linksOf(faults)...)
	for _, fault := range faults {
		f := r.named(fault, 12*sec)
		if f.State != api.Open || f.Severity != api.Critical || f.LossRate < floodLoss/2 || f.LossRate > 2*floodLoss {
			t.Errorf("%s is %s and %s, at a rate of %.2g", f.Link, f.State, f.Severity, f.LossRate)
		}
		if !f.Confirmed {
			t.Errorf("%s is not confirmed", f.Link)
		}
	}
	if measured := r.Locator().Background(); measured < floodBackground/2 || measured > 2*floodBackground {
		t.Errorf("the background is taken to be %.2g", measured)
	}
}

func TestOnlyTheMendedOneOfManyFaultsClosesAcrossAFailover(t *testing.T) {
	r, faults := flooded(t)
	r.run(20 * sec)
	r.Failover()
	r.run(mendedAt + 25*sec)
	r.blamesOnly(linksOf(faults)...)
	mended := r.named(faults[0], 12*sec)
	if off := mended.Until.Sub(origin) - mendedAt; mended.State != api.Closed || off.Abs() > 2*sec {
		t.Errorf("the mended link is %s, and its end is off by %v", mended.State, off)
	}
	for _, v := range r.Saved {
		stands := slices.ContainsFunc(faults[1:], func(f *sim.Fault) bool { return v.Link != nil && *v.Link == r.topo.API(f.Link) })
		if stands && v.State != api.Open {
			t.Errorf("%s was %s at %v", v.Link, v.State, v.At)
		}
	}
	if planned := r.Plan().Options.Background; planned > 3*floodBackground {
		t.Errorf("the plan is for a background of %.2g", planned)
	}
}

func TestASettledLinkThatGetsFarWorseKeepsItsFinding(t *testing.T) {
	r, faults := flooded(t)
	worse := r.Inject(sim.Fault{Link: faults[1].Link, At: 15 * sec, For: time.Hour, Rate: 0.5})
	r.run(worse.At + deadline)
	r.blamesOnly(linksOf(faults)...)
	if f := r.named(faults[1], 12*sec); f.State != api.Open || f.LossRate < worse.Rate/3 {
		t.Errorf("it is %s, at a rate of %.2g:%s", f.State, f.LossRate, r.summary())
	}
}
