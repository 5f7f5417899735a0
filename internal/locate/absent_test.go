package locate_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// holds checks that there is a finding about a port, and that each names the fault's link or has it among its suspects.
func (r rig) holds(fault *sim.Fault) {
	r.Helper()
	if r.blamesOnly(fault.Link); !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.State != api.Withdrawn && (f.Link != nil || len(f.Suspects) > 0) }) {
		r.Fatalf("no finding about %s:%s", r.topo.API(fault.Link), r.summary())
	}
}

// With a pod of three gone, a link into a spine and one out of it carry the same traffic, though the plan says otherwise.
func TestAPodThatStopsClearsNoLink(t *testing.T) {
	for name, pods := range map[string][][]int{
		"small": {{3, 3}, {3, 3}, {6, 6, 6, 6}},
		"large": {{4, 4}, slices.Repeat([]int{4}, 8), slices.Repeat([]int{8}, 12)},
	} {
		t.Run(name, func(t *testing.T) {
			eachTier(t, on(t, clos.Spec{Hosts: [][][]int{pods}}), []string{"spine-0-1-0>agg-0-1-1", "agg-0-0-1>spine-0-1-0"}, func(r rig, link string) {
				r.stop(r.Kill, "host-0-2-", 8*sec, time.Hour)
				fault := r.drop(link, 8*sec, 2*sec, floor)
				r.run(18 * sec)
				r.holds(fault)
			})
		})
	}
}

// The flips of one rack's receivers come after the leader has changed. Alone they would look like that rack's own link.
func TestFlipsThatComeAfterAFailoverJoinTheirFinding(t *testing.T) {
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{5, 5}, {2, 5}}}, ECMP: 8}), func(r rig) {
		r.stop(r.CutOff, "host-0-1-0-", 5*sec, 20*sec)
		fault := r.flip(r.link("agg-0-0-1>spine-0-1-0"), 5*sec, 2*sec, 0.003, 70)
		r.At(17*sec, r.Failover)
		r.run(35 * sec)
		r.holds(fault)
		if r.counted(fault); r.linkFindings() != 1 {
			r.Errorf("want one:%s", r.summary())
		}
	})
}

// In a pod of one rack, a ToR's uplink carries just what the links above it do. One fault is likelier than two at once.
func TestOneFaultBeatsAWholeGroup(t *testing.T) {
	t.Parallel()
	const trials = 40
	cfg, named := on(t, clos.Spec{Hosts: [][][]int{{{7, 3}, {3, 7}, {4}}}, ECMP: 2}), 0
	for cfg.Seed = range uint64(trials) {
		r := newRig(t, cfg)
		fault := r.drop("agg-0-2-0>tor-0-2-0", 5*sec, 2*sec, floor)
		r.run(15 * sec)
		if r.holds(fault); r.count(1)[0].Link != nil {
			named++
		}
	}
	if named < trials*9/10 { // by chance the hits of the others do look like two faults
		t.Errorf("%d of %d were named", named, trials)
	}
}

// The plan's rates follow the background, as far as hosts that are in touch show it.
func TestThePlanFollowsTheBackgroundAndNoHeavyFault(t *testing.T) {
	follows := func(rate float64, want bool) func(r rig) {
		return func(r rig) {
			for i := range 16 {
				link := fmt.Sprintf("agg-0-%d-%d>tor-0-%[1]d-%[3]d", i%2, i/2%4, i/8)
				if rate < floor || i%5 == 0 {
					r.drop(link, 5*sec, 10*sec, rate)
				}
			}
			r.run(15 * sec)
			if got := r.Locator().Background(); got > 0 != want {
				r.Errorf("the background to plan for is %g", got)
			}
		}
	}
	eachCase(t, on(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}}), map[string]func(r rig){
		"background": follows(3e-5, true), "heavy": follows(0.3, false),
		"partition": func(r rig) {
			r.stop(r.CutOff, "host-0-0-", 4*sec, time.Hour)
			follows(3e-5, true)(r)
			if got := r.Locator().Background(); got > 3e-5 {
				r.Errorf("the missing hosts have raised the background to %g", got)
			}
			r.blamesOnly()
		},
	})
}

// A restored finding covers both sorts of loss, since it does not say which it was made from.
func TestARepairedLinkDoesNotTakeAStrayHitAfterAFailover(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop(tiers[3], 5*sec, 3*sec, floor)
		r.At(28*sec, r.Failover)
		stray := r.drop(tiers[3], 33*sec, 2*ms, 0.8)
		r.run(33 * sec)
		for at := r.Now(); stray.Trains == 0; at += 2 * ms {
			stray = r.drop(tiers[3], at, 2*ms, 0.8)
			r.run(at + 2*ms)
		}
		r.run(r.Now() + 8*sec)
		r.exactly(6*sec, fault)
		if f := r.count(1)[0]; f.State != api.Closed || f.Hits > fault.Trains {
			r.Errorf("it is %s with %d hits, of which %d are its own", f.State, f.Hits, fault.Trains)
		}
	})
}

// A heavy fault's hits are seldom traced, and a new leader gets them all at once. They must still be tried together.
func TestAHeavyFaultIsNotSplitAmongItsReceivers(t *testing.T) {
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{2, 3}, {5}}}, ECMP: 6}), func(r rig) {
		r.At(4*sec, func() { r.cutOffAll(10 * sec) })
		fault := r.drop("agg-0-1-0>tor-0-1-0", 5*sec, 2400*ms, 0.3)
		r.At(12*sec, r.Failover)
		r.run(30 * sec)
		r.blamesOnly(fault.Link)
		r.losses("agg-0-1-0>tor-0-1-0")
	})
}

// One receiver loses the background. That is its link's fault only if the others would have said so too.
func TestTheLastWitnessIsNotBlamedForTheBackground(t *testing.T) {
	cfg := on(t, clos.Spec{Hosts: [][][]int{{{16, 16, 16}}}})
	cfg.Background = 1e-5
	const witness = "host-0-0-0-0"
	t.Run("none", func(t *testing.T) {
		eachSeed(t, sim.Config{Topology: cfg.Topology}, func(r rig) {
			fault := r.drop("tor-0-0-0>"+witness, 20*sec, 100*sec, 3e-5)
			r.run(120 * sec)
			r.named(fault, 100*sec)
		})
	})
	eachCase(t, cfg, map[string]func(r rig){
		"overload": func(r rig) {
			for _, d := range r.topo.Devices {
				if d.Host && d.Name != witness {
					for at := 20 * sec; at < 120*sec; at += sec {
						r.At(at, func() { r.Overload(r.device(d.Name), at+sec) })
					}
				}
			}
			r.run(120 * sec)
			r.losses()
		},
	})
	t.Run("counters", func(t *testing.T) {
		d := newDesk(t, cfg.Topology)
		self, _ := d.topo.Named(witness)
		for i := range 100 {
			for host, hb := range d.beats {
				// A blind agent vouches for nothing that it should have heard.
				id, _ := d.topo.Named(host)
				trains := int64(330 * d.now.Seconds())
				spans := []api.Span{{From: at(0), Until: at(d.now), Trains: trains, Probes: 128 * trains}}
				if hb.Tallies = []api.Tally{{Addr: d.topo.Devices[id].Addrs[0], Sent: spans, Heard: spans}}; host != witness {
					hb.Behind, hb.Tallies[0].Heard = hb.Behind+sec, nil
				}
			}
			peer, _ := d.topo.Named(fmt.Sprint("host-0-0-0-", 1+i%15))
			tuple := api.Tuple{Src: d.topo.Devices[peer].Addrs[0], Dst: d.topo.Devices[self].Addrs[0], SrcPort: uint16(i)}
			d.report(witness, api.Report{Hits: []api.Hit{{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: 128, Harmed: 1, At: at(d.now - 2100*ms)}}})
			d.wait(sec)
		}
		if len(d.findings) != len(d.beats)-1 || slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Cause != api.Blind }) {
			t.Errorf("want %d blind hosts, and got %d findings, the last of kind %s", len(d.beats)-1, len(d.findings), d.findings[len(d.findings)-1].Kind)
		}
	})
}
