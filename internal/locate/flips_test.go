package locate_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

func (r rig) flip(l topology.LinkID, at, length time.Duration, rate float64, offset int) *sim.Fault {
	return r.Inject(sim.Fault{Link: l, At: at, For: length, Rate: rate, Flip: &api.Flip{Layer: "payload", Offset: offset, Bit: 3, Value: 1}})
}

// counted checks that the findings that stand hold every flip exactly once.
func (r rig) counted(faults ...*sim.Fault) {
	r.Helper()
	got, want := map[int]int{}, map[int]int{}
	for _, fault := range faults {
		if fault.Probes > 0 {
			want[fault.Flip.Offset] += fault.Probes
		}
	}
	for _, f := range r.Findings() {
		for _, flip := range f.Flips {
			got[flip.Offset] += flip.Count
		}
		if f.State == api.Withdrawn && len(f.Flips) > 0 {
			r.Errorf("withdrawn finding %s still has flips", f.ID)
		}
	}
	if !maps.Equal(got, want) {
		r.Fatalf("flips by offset are %v, want %v:%s", got, want, r.summary())
	}
}

func TestFlips(t *testing.T) {
	for _, rate := range []float64{5e-5, floor, 0.2} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
				length := max(time.Duration(6e-4/rate)*sec, sec)
				fault := r.flip(r.link(link), 5*sec, length, rate, 70)
				r.run(12*sec + length)
				r.counted(fault)
				r.exactly(length+3*sec, fault)
			})
		})
	}
}

func TestSingleFlipsNamePathsOnly(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		var faults []*sim.Fault
		for l := range topology.LinkID(len(r.topo.Links)) {
			perSecond := r.Plan().Load(l)
			faults = append(faults, r.flip(l, 5*sec+time.Duration(l)*300*ms, 100*ms, 5/perSecond, 100+int(l)))
		}
		r.run(50 * sec)
		r.counted(faults...)
		for _, f := range r.Findings() {
			for _, flip := range f.Flips {
				link := r.topo.API(topology.LinkID(flip.Offset - 100))
				if !slices.Contains(f.Suspects, link) && (f.Link == nil || *f.Link != link) {
					r.Fatalf("the flip on %s is in %s:%s", link, f.ID, r.summary())
				}
			}
		}
	})
}

func TestFlipsAreCountedOnceAcrossFailovers(t *testing.T) {
	eachSeed(t, on(t, uneven), func(r rig) {
		faults := []*sim.Fault{
			r.flip(r.link(tiers[2]), 5*sec, 8*sec, 0.01, 70),
			r.flip(r.link(tiers[5]), 6*sec, 30*sec, 2e-5, 71),
			r.flip(r.link(tiers[0]), 9*sec, 100*ms, floor, 72),
		}
		for at := 5300 * ms; at < 40*sec; at += 2300 * ms {
			r.At(at, r.Failover)
		}
		r.run(50 * sec)
		r.counted(faults...)
		r.blamesOnly(faults[0].Link, faults[1].Link, faults[2].Link)
		r.named(faults[0], 5*sec)
		r.named(faults[1], 35*sec)
	})
}

// Most of the faint fault's trains cross the heavy one too, so only their bits tell whose each is.
func TestPortsInSeriesKeepTheirOwnBits(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		faults := []*sim.Fault{r.flip(r.link("tor-0-0-0>agg-0-0-1"), 5*sec, 4*sec, 0.005, 20), r.flip(r.link("agg-0-0-1>spine-0-1-0"), 5*sec, 4*sec, 0.001, 44)}
		r.run(20 * sec)
		r.counted(faults...)
		for _, fault := range faults {
			if f := r.named(fault, deadline); len(f.Flips) != 1 || f.Host != "" {
				r.Errorf("%s has the host %q and the flips %v", f.Link, f.Host, f.Flips)
			}
		}
	})
}

func TestFlipsOnAHostsLinkMayBeTheHosts(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.flip(r.link(victim+">tor-0-1-0"), 5*sec, 2*sec, 0.003, 30)
		r.run(12 * sec)
		if f := r.named(fault, deadline); f.Host != victim || !strings.Contains(f.Why, "memory") {
			r.Errorf("it has the host %q, and says %s", f.Host, f.Why)
		}
	})
}
