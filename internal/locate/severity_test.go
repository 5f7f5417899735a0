package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func (r rig) neverPages() {
	r.Helper()
	if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Severity != api.Warning }) {
		r.Fatalf("it paged:%s", r.summary())
	}
}

func (r rig) pages(f api.Finding) {
	r.Helper()
	if f.Severity != api.Critical || f.Kind == api.Congestion {
		r.Fatalf("%s did not page:%s", f.ID, r.summary())
	}
}

func TestACableThatIsRoutedAroundIsOneWarning(t *testing.T) {
	for _, converge := range []time.Duration{600 * ms, 3 * sec} {
		t.Run(fmt.Sprint(converge), func(t *testing.T) {
			eachTier(t, on(t, fourWay), []string{tiers[2], tiers[4]}, func(r rig, link string) {
				l := r.link(link)
				r.LinkDown(l, 8*sec, converge, 8*sec, false)
				r.run(30 * sec)
				r.blamesOnly(l, r.topo.Links[l].Reverse)
				r.neverPages()
				if f := r.count(1)[0]; len(f.Suspects) != 2 {
					r.Errorf("want both directions:%s", r.summary())
				}
			})
		})
	}
}

func TestACableThatStaysInUsePages(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[0], tiers[2]}, func(r rig, link string) {
		l := r.link(link)
		r.LinkDown(l, 8*sec, 10*sec, 10*sec, false)
		r.run(8*sec + deadline)
		r.blamesOnly(l, r.topo.Links[l].Reverse)
		r.pages(r.count(1)[0])
	})
}

func TestADrainIsNoFindingAndHidesNoFault(t *testing.T) {
	eachTier(t, on(t, narrow), []string{"host-0-0-1-2>tor-0-0-1", "tor-0-0-1>agg-0-0-1"}, func(r rig, link string) {
		drained := r.link("tor-0-0-1>agg-0-0-0")
		r.LinkDown(drained, 5*sec, 0, time.Hour, false)
		r.run(35 * sec)
		r.count(0)
		rates, sibling := r.Locator().Rates(), r.link("tor-0-0-1>agg-0-0-1")
		if want := 2 * r.Plan().Load(sibling); rates[drained] != 0 || rates[sibling] < 0.8*want || rates[sibling] > 1.2*want {
			r.Errorf("the drained link is said to carry %.0f, and its sibling %.0f of %.0f", rates[drained], rates[sibling], want)
		}
		fault := r.drop(link, 36*sec, 2*sec, floor)
		r.run(50 * sec)
		r.exactly(6*sec, fault)
	})
}

func TestTheLineBetweenAWarningAndAPage(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[1], tiers[4]}, func(r rig, link string) {
		trickle := r.drop(link, 5*sec, time.Hour, 4e-5)
		r.run(50 * sec)
		r.neverPages()
		if f := r.named(trickle, 45*sec); f.LossRateLow > 1.1*trickle.Rate || f.LossRateHigh < 0.9*trickle.Rate || f.LossRateHigh > 3*f.LossRateLow {
			r.Errorf("the range is %g to %g", f.LossRateLow, f.LossRateHigh)
		}
		r.drop(link, 51*sec, 2*sec, 2*floor)
		r.run(51*sec + deadline)
		r.pages(r.count(1)[0])
	})
}

// congest gives a link a burst of congestion every 300 ms, for 12 s.
func (r rig) congest(link string) {
	for at := 5 * sec; at < 17*sec; at += 300 * ms {
		r.Inject(sim.Fault{Link: r.link(link), At: at, For: 40 * ms, Rate: 0.2, Queue: 2 * ms})
	}
}

func TestCongestionIsAWarning(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[1], tiers[2]}, func(r rig, link string) {
		r.congest(link)
		r.run(25 * sec)
		r.blamesOnly(r.link(link))
		if r.neverPages(); r.count(1)[0].Kind != api.Congestion {
			r.Errorf("want congestion:%s", r.summary())
		}
	})
}

func TestASilentFaultOnACongestedPortPages(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[1], tiers[2]}, func(r rig, link string) {
		r.congest(link)
		fault := r.drop(link, 12*sec, 3*sec, 2*floor)
		r.run(12*sec + deadline)
		r.blamesOnly(fault.Link)
		r.pages(r.count(1)[0])
	})
}

func TestAFloorFaultPagesInTheEnd(t *testing.T) {
	eachTier(t, on(t, uneven), tiers, func(r rig, link string) {
		r.drop(link, 5*sec, 2*sec, floor)
		r.run(5*sec + deadline)
		r.pages(r.count(1)[0])
	})
}

func TestHostsInTroubleBlameNoLink(t *testing.T) {
	for _, where := range []string{"host-0-1-0-1", "host-0-1-0-", "host-0-1-"} {
		for name, trouble := range map[string]func(r rig, host string){
			"kill":     func(r rig, host string) { r.Kill(r.device(host), 14*sec) },
			"pause":    func(r rig, host string) { r.Pause(r.device(host), 14*sec) },
			"overload": func(r rig, host string) { r.Overload(r.device(host), 14*sec) },
		} {
			t.Run(name+" "+where, func(t *testing.T) {
				t.Parallel()
				eachSeed(t, on(t, narrow), func(r rig) {
					for _, d := range r.topo.Devices {
						if strings.HasPrefix(d.Name, where) {
							r.At(8*sec, func() { trouble(r, d.Name) })
						}
					}
					// Without pod 1, this link carries just what the next one does.
					fault := r.drop("agg-0-0-1>spine-0-1-0", 9*sec, 4*sec, 2*floor)
					r.run(30 * sec)
					if r.blamesOnly(fault.Link); r.linkFindings() != 1 {
						r.Errorf("want one:%s", r.summary())
					}
				})
			})
		}
	}
}

// One receiver's backlog comes in well before its rack-mates'. Until theirs do, their silence is no sign of health.
func TestOneReceiversBacklogDoesNotConvictItsLink(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		r.At(7*sec, func() {
			for i, host := range numbered("host-0-1-0-%d", 4) {
				r.CutOff(r.device(host), 12*sec+time.Duration(min(i, 1))*10*sec)
			}
		})
		fault := r.drop("agg-0-1-0>tor-0-1-0", 7500*ms, 3*sec, 0.01)
		r.run(35 * sec)
		r.blamesOnly(fault.Link)
		r.named(fault, 22*sec)
	})
}

func TestUnevenNoiseAndTroubleAtOnce(t *testing.T) {
	cfg := on(t, uneven)
	cfg.Background, cfg.Uneven, cfg.Imbalance = 3e-5, 1.15, 0.3
	cfg.Trouble = sim.Trouble{Pauses: 0.1, Kills: 0.05, CutOffs: 0.05, Overloads: 0.1, Drains: 0.03, Bursts: 1}
	eachSeed(t, cfg, func(r rig) {
		cfg := cfg
		cfg.Seed = r.seed
		got, err := sim.Campaign{Config: cfg, Fleets: 1, Faults: 8, Rate: floor, For: 2 * sec, Every: 2 * sec, WarmUp: 20 * sec}.Run(r.Context())
		if err != nil {
			r.Fatal(err)
		}
		if n := got.Counts; n[sim.Named] < n[sim.Due]-1 || n[sim.FalseBlames]+n[sim.FalseFindings]+n[sim.BurstsPaged] > 0 {
			r.Errorf("%v\n%+v", n, got.Notes)
		}
	})
}

func TestAQueueIsEvidenceOfCongestion(t *testing.T) {
	for queue, want := range map[time.Duration]api.Kind{2 * ms: api.Congestion, 0: api.Loss} {
		t.Run(string(want), func(t *testing.T) {
			eachSeed(t, on(t, narrow), func(r rig) {
				for i := range time.Duration(12) {
					r.Inject(sim.Fault{Link: r.link(tiers[1]), At: 5*sec + i*300*ms, For: 40 * ms, Rate: 0.2, Queue: queue})
				}
				r.run(20 * sec)
				if r.blamesOnly(r.link(tiers[1])); len(r.Saved) == 0 || r.Saved[0].Kind != want {
					r.Errorf("want %s:%s", want, r.summary())
				}
			})
		})
	}
}

// A receiver that hears nothing has no gap to count, so only the senders can show such a loss while it lasts.
func TestATotalLossIsReportedWhileItLasts(t *testing.T) {
	eachTier(t, on(t, narrow), tiers[:2], func(r rig, link string) {
		fault := r.drop(link, 8*sec, 20*sec, 1)
		r.run(8*sec + deadline)
		r.blamesOnly(fault.Link)
		if f := r.count(1)[0]; len(f.Unreachable) == 0 {
			r.Errorf("nobody is unreachable:%s", r.summary())
		}
		r.run(45 * sec)
		if f := r.count(1)[0]; f.Harmed > fault.Probes*11/10 {
			r.Errorf("%d probes were lost, and the finding has %d", fault.Probes, f.Harmed)
		}
	})
}

// Links that nothing can tell apart are listed at once. Any other shortlist waits, in case it soon becomes a name.
func TestOnlyAFinalShortlistIsPublishedAtOnce(t *testing.T) {
	twoPods := clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}}
	mute := on(t, twoPods)
	mute.Mute = numbered("agg-0-0-%d", 4)
	for name, cfg := range map[string]sim.Config{"agg-0-0-1>spine-0-1-0": on(t, twoPods), "tor-0-0-0>agg-0-0-1": mute} {
		t.Run(name, func(t *testing.T) {
			cfg.Mute = slices.Concat(cfg.Mute, numbered("agg-0-1-%d", len(cfg.Mute)), numbered("spine-0-%d-0", len(cfg.Mute)), numbered("spine-0-%d-1", len(cfg.Mute)))
			eachSeed(t, cfg, func(r rig) {
				fault := r.drop(name, 5*sec, 2*sec, 4*floor)
				r.run(15 * sec)
				r.listed(fault, 4)
				if waited := r.Saved[0].At > fault.First+3500*ms; waited != (len(cfg.Mute) > 0) {
					r.Errorf("the first loss was at %v:%s", fault.First, r.summary())
				}
			})
		})
	}
}
