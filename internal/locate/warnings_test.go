package locate_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
)

// first returns the version that first named the fault's link.
func (r rig) first(fault *sim.Fault) sim.Version {
	r.Helper()
	r.named(fault, time.Minute)
	return r.Saved[slices.IndexFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil && *v.Link == r.topo.API(fault.Link) })]
}

func (r rig) noLoss() {
	r.Helper()
	if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Kind == api.Loss }) {
		r.Fatalf("late probes were taken for loss:%s", r.summary())
	}
}

func TestTheFirstFindingKnowsTheWholeFault(t *testing.T) {
	eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
		fault := r.drop(link, 5*sec, 2*sec, 2*floor)
		r.run(25 * sec)
		v := r.first(fault)
		if v.At < fault.First+2*sec || v.Pending.Hits < fault.Trains/3 || len(v.Reports) == 0 || v.LossRate < floor || v.LossRate > 4*floor {
			r.Errorf("first lost at %v, %d trains; at %v, %+v of %d hits, loss %g, reports %v", fault.First, fault.Trains, v.At, v.Pending, v.Hits, v.LossRate, v.Reports)
		}
		if f := r.named(fault, 3*sec); f.Pending.Hits != 0 || f.Harmed > fault.Probes || f.Harmed < fault.Probes*9/10 {
			r.Errorf("in the end %d of %d probes, and %+v", f.Harmed, fault.Probes, f.Pending)
		}
	})
}

func TestLateProbesAreNeverLoss(t *testing.T) {
	for _, rate := range []float64{floor, 0.02} {
		for _, late := range []time.Duration{300 * ms, 1950 * ms} {
			t.Run(fmt.Sprint(rate, " by ", late), func(t *testing.T) {
				t.Parallel()
				cfg := on(t, narrow)
				cfg.Background = 1e-5
				eachSeed(t, cfg, func(r rig) {
					for i, link := range slices.Repeat(tiers, 2) {
						r.Inject(sim.Fault{Link: r.link(link), At: time.Duration(10+8*i) * sec, For: 5 * sec, Rate: rate, Delay: late})
					}
					r.run(115 * sec)
					r.noLoss()
				})
			})
		}
	}
}

func TestABurstConfirmsNoLateProbes(t *testing.T) {
	for name, slow := range map[string]string{"same link": "tor-0-0-0>agg-0-0-1", "next link": "agg-0-0-1>spine-0-1-0"} {
		for _, rate := range []float64{floor, 0.005} {
			t.Run(fmt.Sprint(name, " ", rate), func(t *testing.T) {
				eachSeed(t, on(t, narrow), func(r rig) {
					for i, burst := range []float64{0.001, 0.003, 0.01, 0.1} {
						at := time.Duration(5+100*i) * sec
						r.drop("tor-0-0-0>agg-0-0-1", at, 40*ms, burst)
						r.Inject(sim.Fault{Link: r.link(slow), At: at + 40*ms, For: 3 * sec, Rate: rate, Delay: 1900 * ms})
					}
					r.run(320 * sec)
					r.noLoss()
				})
			})
		}
	}
}

func TestLossAmongLateProbes(t *testing.T) {
	for name, slow := range map[string]string{"same link": "tor-0-0-0>agg-0-0-1", "link before": "host-0-0-0-1>tor-0-0-0"} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, on(t, narrow), func(r rig) {
				r.Inject(sim.Fault{Link: r.link(slow), At: 5 * sec, For: 10 * sec, Rate: 0.003, Delay: 1900 * ms})
				fault := r.drop("tor-0-0-0>agg-0-0-1", 5*sec, 2*sec, floor)
				r.run(30 * sec)
				r.Saved = slices.DeleteFunc(r.Saved, func(v sim.Version) bool { return v.Kind != api.Loss })
				r.exactly(8*sec, fault)
				f := r.named(fault, 8*sec)
				if r.timed(fault, f); max(f.Harmed, r.first(fault).Harmed) > fault.Probes {
					r.Errorf("%d probes were lost:%s", fault.Probes, r.summary())
				}
			})
		})
	}
}

func TestPeersTellACutOffHostFromADeadOne(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	d.wait(15 * sec)
	id, _ := d.topo.Named(victim)
	peer := d.beats["host-0-1-0-0"]
	d.down[victim], peer.Heard = true, []netip.Addr{d.topo.Devices[id].Addrs[0]}
	d.wait(40 * sec)
	if cut := d.locator.CutOff(); len(cut) != 1 || !cut[victim] || !strings.Contains(d.findings[0].Why, "cannot reach") {
		t.Errorf("cut off: %v; %q", cut, d.findings[0].Why)
	}
	peer.Heard = nil
	d.wait(40 * sec)
	if cut := d.locator.CutOff(); len(cut) != 0 {
		t.Errorf("cut off: %v", cut)
	}
}
