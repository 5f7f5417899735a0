package locate_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

func TestFloorFault(t *testing.T) {
	for name, spec := range map[string]clos.Spec{"uneven": uneven, "narrow": narrow} {
		t.Run(name, func(t *testing.T) {
			eachTier(t, on(t, spec), tiers, func(r rig, link string) {
				fault := r.drop(link, 5*sec, 2*sec, floor)
				r.run(25 * sec)
				r.exactly(6*sec, fault)
				f := r.named(fault, 6*sec)
				r.timed(fault, f)
				if f.State != api.Closed || f.LossRate < floor/3 || f.LossRate > 3*floor || f.Harmed > fault.Probes {
					r.Errorf("%s with %d of %d probes at %g", f.State, f.Harmed, fault.Probes, f.LossRate)
				}
			})
		})
	}
}

func TestAnyRate(t *testing.T) {
	long(t)
	for _, rate := range []float64{0.003, 0.05, 0.5, 0.97} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
				fault := r.drop(link, 5*sec, 3*sec, rate)
				r.run(16 * sec)
				r.exactly(8*sec, fault)
				r.timed(fault, r.named(fault, 8*sec))
			})
		})
	}
}

func TestTenAtOnce(t *testing.T) {
	eachSeed(t, on(t, uneven), func(r rig) {
		var faults []*sim.Fault
		for _, link := range slices.Concat(tiers, []string{ // these four lie on one path
			"tor-0-0-0>agg-0-0-3", "agg-0-0-3>spine-0-3-1", "spine-0-3-1>agg-0-1-3", "agg-0-1-3>tor-0-1-2",
		}) {
			faults = append(faults, r.drop(link, 5*sec, 5*sec, floor))
		}
		r.run(20 * sec)
		r.exactly(12*sec, faults...)
	})
}

// Half of each fault's hits cross the same healthy link, which so collects as many as they do.
func TestLinkBetweenTwoFaults(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		a, b := r.drop("tor-0-0-0>agg-0-0-1", 5*sec, 3*sec, floor), r.drop("tor-0-0-1>agg-0-0-1", 5*sec, 3*sec, floor)
		r.run(20 * sec)
		r.exactly(10*sec, a, b)
	})
}

func TestWeakBesideHeavy(t *testing.T) {
	for _, heavy := range []float64{0.05, 1} {
		t.Run(fmt.Sprint(heavy), func(t *testing.T) {
			beside := []string{"tor-0-0-0>agg-0-0-2", "agg-0-0-1>spine-0-1-0", "tor-0-1-0>host-0-1-0-1"}
			eachTier(t, on(t, uneven), beside, func(r rig, link string) {
				strong, weak := r.drop("tor-0-0-0>agg-0-0-1", 5*sec, 12*sec, heavy), r.drop(link, 10*sec, 2*sec, floor)
				r.run(22 * sec)
				r.exactly(deadline, strong, weak)
				r.soon(10*sec, strong, weak)
			})
		})
	}
}

func TestFaintLossAddsUp(t *testing.T) {
	eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
		fault := r.drop(link, 5*sec, 200*sec, 1e-5)
		r.run(200 * sec)
		r.exactly(120*sec, fault)
	})
}

func TestFaultAtStartUp(t *testing.T) {
	eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
		fault := r.drop(link, 0, 10*sec, floor)
		r.run(10 * sec)
		r.exactly(7*sec, fault)
	})
}

func TestLargePacketsOnly(t *testing.T) {
	for _, rate := range []float64{0.05, 1} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachTier(t, on(t, narrow), tiers, func(r rig, link string) {
				fault := r.Inject(sim.Fault{Link: r.link(link), At: 5 * sec, For: 4 * sec, Rate: rate, LargeOnly: true})
				r.run(18 * sec)
				r.exactly(10*sec, fault)
			})
		})
	}
}

func TestBackground(t *testing.T) {
	for _, background := range []float64{1e-5, 1e-4} {
		t.Run(fmt.Sprint(background), func(t *testing.T) {
			cfg := on(t, uneven)
			cfg.Background = background
			eachSeed(t, cfg, func(r rig) {
				var faults []*sim.Fault
				for i, link := range tiers {
					faults = append(faults, r.drop(link, time.Duration(10+i)*sec, 3*sec, floor))
				}
				r.run(35 * sec)
				r.exactly(8*sec, faults...)
				if got := r.Locator().Background(); got < background/2 || got > 1.2*background {
					r.Errorf("measured a background of %g", got)
				}
				if open := slices.IndexFunc(r.Findings(), func(f api.Finding) bool { return f.State == api.Open }); open >= 0 {
					r.Errorf("background hits keep a finding open:%s", r.summary())
				}
			})
		})
	}
}

func TestBackgroundThatStartsSuddenly(t *testing.T) {
	for name, tier := range map[string]int{"everywhere": 0, "on spine links": 2} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, on(t, uneven), func(r rig) {
				for l, link := range r.topo.Links {
					if min(r.topo.Devices[link.From].Tier, r.topo.Devices[link.To].Tier) >= tier {
						r.Inject(sim.Fault{Link: topology.LinkID(l), At: 10 * sec, For: 15 * sec, Rate: 2e-5})
					}
				}
				r.run(25 * sec)
				r.count(0)
			})
		})
	}
}

func TestOneBurstConvictsNobody(t *testing.T) {
	for _, rate := range []float64{0.02, 0.3, 1} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachSeed(t, on(t, narrow), func(r rig) {
				for l := range r.topo.Links {
					if l%3 == 0 {
						r.Inject(sim.Fault{Link: topology.LinkID(l), At: 5*sec + time.Duration(l)*130*ms, For: 50 * ms, Rate: rate})
					}
				}
				r.run(30 * sec)
				r.blamesOnly()
			})
		})
	}
}

func TestBurstOnAFaultsPath(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("tor-0-0-0>agg-0-0-1", 5*sec, 2*sec, floor)
		r.drop("agg-0-0-1>spine-0-1-0", 5300*ms, 50*ms, 0.1)
		r.run(20 * sec)
		r.exactly(10*sec, fault)
	})
}

func TestBurstyAndFlapping(t *testing.T) {
	type shape struct {
		on, every time.Duration
		rate      float64
	}
	for _, s := range []shape{{20 * ms, 400 * ms, 0.02}, {30 * ms, 700 * ms, 1}, {2 * sec, 15 * sec, 0.001}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
				first := r.drop(link, 5*sec, s.on, s.rate)
				for i := range time.Duration(5) {
					r.drop(link, 5*sec+(i+1)*s.every, s.on, s.rate)
				}
				r.run(15*sec + 5*s.every)
				r.exactly(10*sec, first)
				r.timed(first, r.named(first, 10*sec))
			})
		})
	}
}

func TestLaterFaultIsANewFinding(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		r.drop(tiers[2], 5*sec, 2*sec, 2*floor)
		again := r.drop(tiers[2], 80*sec, 2*sec, 2*floor)
		r.run(90 * sec)
		r.blamesOnly(again.Link)
		r.timed(again, r.count(2)[1])
	})
}

func TestWholeSwitch(t *testing.T) {
	long(t)
	for _, rate := range []float64{floor, 0.02, 1} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachTier(t, on(t, uneven), []string{"spine-0-5-1", "agg-0-0-9", "tor-0-1-1"}, func(r rig, name string) {
				for _, in := range r.topo.Devices[r.device(name)].In {
					r.Inject(sim.Fault{Link: in, At: 5 * sec, For: 3 * sec, Rate: rate})
				}
				other := r.drop("agg-0-2-3>tor-0-2-0", 6*sec, 3*sec, floor)
				r.run(18 * sec)
				r.blamesOnly(append(slices.Clone(r.topo.Devices[r.device(name)].In), other.Link)...)
				if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil && *v.Link != r.topo.API(other.Link) }) {
					r.Errorf("one of its ports was named alone:%s", r.summary())
				}
				r.named(other, 10*sec)
				if !slices.ContainsFunc(r.count(2), func(f api.Finding) bool { return f.Device == name }) {
					r.Errorf("the switch was not named:%s", r.summary())
				}
			})
		})
	}
}

func TestLinksThatCannotBeToldApart(t *testing.T) {
	parallel, twoPods := narrow, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}}
	parallel.Parallel = 2
	for name, spec := range map[string]clos.Spec{"parallel": parallel, "in series": twoPods} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, on(t, spec), func(r rig) {
				fault := r.drop("agg-0-0-1>spine-0-1-0", 5*sec, 4*sec, floor)
				r.run(18 * sec)
				if name == "parallel" && r.count(1)[0].Link != nil { // the replies' addresses tell the member
					r.exactly(6*sec, fault)
					return
				}
				r.listed(fault, 2)
			})
		})
	}
}

func TestSwitchThatNeverAnswers(t *testing.T) {
	cfg := on(t, uneven)
	cfg.Mute = []string{"tor-0-2-1", "agg-0-1-0", "spine-0-1-0", "spine-0-0-0"}
	eachTier(t, cfg, tiers, func(r rig, link string) {
		fault := r.drop(link, 5*sec, 3*sec, floor)
		r.run(18 * sec)
		r.exactly(12*sec, fault)
	})
}

func TestProbesThatComeLateWithdrawTheFinding(t *testing.T) {
	eachSeed(t, on(t, uneven), func(r rig) {
		fault := r.Inject(sim.Fault{Link: r.link(tiers[3]), At: 5 * sec, For: 3 * sec, Rate: 0.001, Delay: 5 * sec})
		r.run(25 * sec)
		r.blamesOnly(fault.Link)
		if r.count(0); len(r.Saved) == 0 {
			r.Error("there was nothing to withdraw")
		}
	})
}

func TestDelay(t *testing.T) {
	eachTier(t, on(t, uneven), []string{tiers[1], tiers[3]}, func(r rig, link string) {
		fault := r.Inject(sim.Fault{Link: r.link(link), At: 5 * sec, For: 5 * sec, Rate: 0.001, Delay: 80 * ms})
		r.run(20 * sec)
		if r.topo.HostLink(fault.Link) {
			if f := r.count(1)[0]; f.Kind != api.Unknown || f.Host != "host-0-1-0-1" || f.Link != nil || f.Suspects != nil {
				r.Errorf("want the host labelled:%s", r.summary())
			}
			return
		}
		f := r.named(fault, 6*sec)
		if f.Kind != api.Delay || f.DelayMS < 70 || f.DelayMS > 90 {
			r.Errorf("%s of %g ms", f.Kind, f.DelayMS)
		}
	})
}

// Busy switches collect hundreds of background hits in a fault's 2 s. Those must not crowd its own out of the trial.
func TestManyFaultsOnALargeNoisyFabric(t *testing.T) {
	long(t)
	t.Parallel()
	got, err := sim.Campaign{
		Config: sim.Config{Topology: build(t, clos.Tessaloop()), Background: 1e-5, Seed: 1},
		Fleets: 1, Faults: 100, Rate: floor, For: 2 * sec, Every: 100 * ms, WarmUp: 10 * sec,
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if n := got.Counts; n[sim.Named] < 99 || n[sim.FalseBlames]+n[sim.FalseFindings] > 0 {
		t.Errorf("%v\n%+v", n, got.Notes)
	}
}
