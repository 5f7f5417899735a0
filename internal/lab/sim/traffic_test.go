package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// noLocator finds nothing.
type noLocator struct{}

func (noLocator) Heartbeat(string, *api.Heartbeat, api.Instant) {}
func (noLocator) Report(*api.SavedReport)                       {}
func (noLocator) Step(api.Instant, time.Time) []api.Finding     { return nil }
func (noLocator) Background() float64                           { return 0 }

func bareFleet(t testing.TB, cfg Config) *Fleet {
	f := fleet(t, cfg)
	f.locator = noLocator{}
	return f
}

func within(got, want, share float64) bool { return math.Abs(got-want) <= share*want }

// loads measures the probes/s on links, by the harm that faults do to them.
func loads(t *testing.T, f *Fleet, rate float64, links ...topology.LinkID) (perSecond []float64) {
	length := time.Second + time.Duration(0.01/rate*float64(time.Second))
	var faults []*Fault
	for _, l := range links {
		faults = append(faults, f.Inject(Fault{Link: l, At: f.Now() + time.Second, For: length, Rate: rate}))
	}
	run(t, f, f.Now()+time.Second+length)
	for _, fault := range faults {
		perSecond = append(perSecond, float64(fault.Probes)/rate/length.Seconds())
	}
	return perSecond
}

func uplinks(topo *topology.Topology) []topology.LinkID {
	tor, _ := topo.Named("tor-0-0-0")
	return topo.Trunks(tor)
}

func TestAnIntactFabricCarriesThePlannedLoads(t *testing.T) {
	topo := build(t, small)
	var links []topology.LinkID
	for l := 0; l < len(topo.Links); l += 41 {
		links = append(links, topology.LinkID(l))
	}
	seeds(t, func(t *testing.T, seed uint64) {
		for _, rate := range []float64{0.001, 0.02} {
			f := bareFleet(t, Config{Topology: topo, Seed: seed, FollowUp: -1, Mute: switchNames(topo)}) // without traces there are no retests
			for i, got := range loads(t, f, rate, links...) {
				if want := f.Plan().Load(links[i]); !within(got, want, 0.25) {
					t.Errorf("%s at %g: %.0f probes/s, want about %.0f", topo.API(links[i]), rate, got, want)
				}
			}
		}
	})
}

func switchNames(topo *topology.Topology) (names []string) {
	for _, d := range topo.Devices {
		names = append(names, d.Name)
	}
	return names
}

func TestLoadsFollowRoutesHashesAndHosts(t *testing.T) {
	topo := build(t, small)
	up := uplinks(topo)
	seeds(t, func(t *testing.T, seed uint64) {
		cfg := Config{Topology: topo, Seed: seed, FollowUp: -1}
		f := bareFleet(t, cfg)
		for _, l := range up[:4] {
			f.LinkDown(l, 0, 0, time.Hour, seed%2 == 1)
		}
		if got := loads(t, f, 0.001, up[0], up[4]); got[0] != 0 || !within(got[1], 2*f.Plan().Load(up[4]), 0.2) {
			t.Errorf("a drained link and its sibling carry %.0f, and the plan has %.0f for each", got, f.Plan().Load(up[4]))
		}

		f = bareFleet(t, cfg)
		for _, a := range f.traffic.racks[0].hosts[:4] {
			f.Pause(a.id, time.Hour)
		}
		if got := loads(t, f, 0.002, up[0])[0]; !within(got, f.Plan().Load(up[0])/2, 0.3) {
			t.Errorf("with half of its hosts paused, a link carries %.0f of the planned %.0f", got, f.Plan().Load(up[0]))
		}

		cfg.Imbalance = 0.9
		if got := loads(t, bareFleet(t, cfg), 0.001, up...); slices.Max(got) < 1.6*slices.Min(got) {
			t.Errorf("unevenly hashed links carry %.0f", got)
		}
	})
}

func TestBackgroundHasItsMeanAndStepsUp(t *testing.T) {
	topo := build(t, small)
	seeds(t, func(t *testing.T, seed uint64) {
		f := bareFleet(t, Config{Topology: topo, Seed: seed, Background: 3e-5, Uneven: 1.15, Target: 36_000, FollowUp: -1})
		want := 0.0
		for l, loss := range f.background.loss {
			want += 20 * loss * f.Plan().Load(topology.LinkID(l))
		}
		if loss := f.background.loss; slices.Max(loss) < 20*slices.Min(loss) || slices.Max(loss) > 3.01e-5 || !within(f.background.mean, 5e-6, 1e-9) {
			t.Errorf("links lose from %g to %g", slices.Min(loss), slices.Max(loss))
		}
		for _, factor := range []float64{1, 3} {
			f.cost = Cost{}
			f.ScaleBackground(factor)
			if run(t, f, f.Now()+20*time.Second); !within(f.cost.Hits, factor*want, 0.15) {
				t.Errorf("%.0f hits, want about %.0f", f.cost.Hits, factor*want)
			}
		}
	})
}

func TestFollowUpsLoseTheirShareAndKeepToTheirBudget(t *testing.T) {
	topo := build(t, small)
	seeds(t, func(t *testing.T, seed uint64) {
		f := bareFleet(t, Config{Topology: topo, Seed: seed, Target: 36_000, FollowUp: 4000})
		sender := f.hosts[0]
		f.Inject(Fault{Link: topo.Devices[sender.id].Out[0], At: 2 * time.Second, For: 20 * time.Second, Rate: 0.001})
		run(t, f, 26*time.Second)
		promised, lost := 0.0, 0.0
		for _, r := range f.log {
			for _, h := range r.Hits {
				if promised += float64(h.FollowUp); h.Retest && h.Before == nil {
					lost += float64(h.Harmed)
				}
			}
		}
		if _, sends := f.traffic.sends(sender); !within(promised, (20*0.35+0.6)*sends, 0.15) || !within(lost, 0.001*promised, 0.2) {
			t.Errorf("%.0f of %.0f follow-up probes were lost, at a host that sends %.0f a second", lost, promised, sends)
		}
	})
}

func TestTalliesVouchOnlyForWhatHappened(t *testing.T) {
	f := bareFleet(t, Config{Topology: build(t, small)})
	a := f.hosts[0]
	f.At(4*time.Second, func() { f.Pause(a.id, 6*time.Second) })
	f.At(8*time.Second, func() { f.Overload(a.id, 9*time.Second) })
	run(t, f, 12*time.Second)
	tally := a.tally(origin, func(*train) bool { return true })[0]
	covers := func(spans []api.Span, at time.Duration) bool {
		return slices.ContainsFunc(spans, func(s api.Span) bool { return s.From <= origin.Add(at) && origin.Add(at) < s.Until })
	}
	for at, want := range map[time.Duration][2]bool{1: {true, true}, 3: {true, false}, 5: {}, 10: {true, true}, 12: {}} {
		if got := [2]bool{covers(tally.Sent, at*time.Second), covers(tally.Heard, at*time.Second)}; got != want {
			t.Errorf("at %d s, sent and heard are %v", at, got)
		}
	}
	if at := 8500 * time.Millisecond; !covers(tally.Sent, at) || covers(tally.Heard, at) {
		t.Errorf("an overloaded receiver gives %+v", tally)
	}
	if s := tally.Sent[0]; !within(float64(s.Probes), 4*f.Plan().Sends(a.id), 0.01) {
		t.Errorf("the first span is %+v", s)
	}
}

func TestADeadHostLinkLeavesVisitsUnanswered(t *testing.T) {
	f := bareFleet(t, Config{Topology: build(t, small)})
	a := f.hosts[0]
	f.Inject(Fault{Link: f.network.Devices[a.id].Out[0], At: time.Second, For: 7 * time.Second, Rate: 1})
	run(t, f, 10*time.Second)
	var own, others, unheard int
	for _, r := range f.log {
		if r.Agent == a.name {
			own, unheard = own+len(r.Unanswered), unheard+len(r.Unheard)
		} else {
			others += len(r.Unanswered)
		}
	}
	if own == 0 || others == 0 || unheard < len(f.hosts)-1 {
		t.Errorf("%d own and %d other visits unanswered, %d unheard", own, others, unheard)
	}
}
