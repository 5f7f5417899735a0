package exposure

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

func TestALinkIsKnownToBeInUseOnlyBetweenTraces(t *testing.T) {
	const drained = "tor-0-0-0>agg-0-0-1"
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2}, 1)
	m, link, now := New(f.Fabric), f.Link(drained), api.Instant(1000e6)
	trace := func(way ...string) route.Trace {
		w := f.Draw(way...)
		trace, _ := f.Fabric.Trace(w.Tuple, f.True.Trace(w, now))
		return trace
	}
	run := func(seconds int, way ...string) interval.Interval {
		from := now
		for range seconds {
			now = now.Add(time.Second)
			for range 24 {
				trace := trace(way...)
				m.Cross(trace, now, false)
				m.Survey(trace, now)
			}
			m.Weigh(now)
		}
		return interval.Of(from, now)
	}
	lapsed := func(v interval.Interval) bool {
		return slices.ContainsFunc(m.Lapses(now), func(l seam.Lapse) bool { return l.Link == link && l.From <= v.From && l.Until >= v.Until })
	}
	if run(30); len(m.Lapses(now)) > 0 {
		t.Errorf("a quiet fabric has lapses: %v", m.Lapses(now))
	}

	brief := run(8, "!"+drained)
	if shown := m.Uses(nil, now)[link].Shown; shown > brief.From {
		t.Errorf("it is shown to be in use %v into a drain", shown.Sub(brief.From))
	}
	run(10)
	if m.Moved(trace("!"+drained).Route, trace(drained).Route, interval.Of(brief.Middle(), now)); !lapsed(brief) {
		t.Errorf("a five-tuple has moved back, and the lapses are %v", m.Lapses(now))
	}

	if long := run(40, "!"+drained); !lapsed(long) || !m.Uses(nil, now)[link].Bypassed {
		t.Errorf("a long drain has the lapses %v", m.Lapses(now))
	}
}

// surveyFor has a small fabric surveyed for 50 s, 16 times a second. draw gives each five-tuple and its trace.
func surveyFor(f *surveytest.Fleet, draw func(second int, now api.Instant) (api.Tuple, *api.Path)) (*Meter, api.Instant) {
	m, now := New(f.Fabric), api.Instant(1000e6)
	m.Start(now)
	for second := range 50 {
		now = now.Add(time.Second)
		for range 16 {
			trace, _ := f.Fabric.Trace(draw(second, now))
			m.Cross(trace, now, false)
			m.Survey(trace, now)
			m.Passed(trace.Route, now)
		}
		m.Weigh(now)
	}
	return m, now
}

// drainFor returns an error unless a drain of so many seconds, which no repeated trace meets, is a lapse of its cable alone.
func drainFor(t *testing.T, seconds, parallel int) error {
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2, Parallel: parallel}, 1)
	link := f.Link("tor-0-0-0>agg-0-0-1")
	cable := []topology.LinkID{link, f.Fabric.Links[link].Reverse}
	m, now := surveyFor(f, func(second int, now api.Instant) (api.Tuple, *api.Path) {
		w := f.Draw()
		for second >= 20 && second < 20+seconds && (slices.Contains(w.Links, cable[0]) || slices.Contains(w.Links, cable[1])) {
			w = f.Draw()
		}
		return w.Tuple, f.True.Trace(w, now)
	})
	lapses, began := m.Lapses(now), now.Add(-29*time.Second)
	if slices.ContainsFunc(lapses, func(l seam.Lapse) bool { return !slices.Contains(cable, l.Link) }) {
		t.Errorf("other links have lapses: %v", lapses)
	}
	if !slices.ContainsFunc(lapses, func(l seam.Lapse) bool {
		return l.From <= began && l.Until >= began.Add(time.Duration(seconds)*time.Second)
	}) {
		return fmt.Errorf("a drain of %d s passes for watched", seconds)
	}
	return nil
}

func TestABriefDrainThatNoRepeatedTraceMeetsIsALapse(t *testing.T) {
	if err := drainFor(t, 8, 1); err != nil {
		t.Error(err)
	}
}

func TestADrainThatTracesCannotShowIsALapse(t *testing.T) {
	t.Run("for 2 s", func(t *testing.T) { known.Expect(t, "brief-drains", "passes for watched", drainFor(t, 2, 1)) })
	t.Run("of a parallel cable", func(t *testing.T) { known.Expect(t, "brief-drains", "passes for watched", drainFor(t, 25, 2)) })
}

func TestALinkThatNoAnswerShowsIsNotWatched(t *testing.T) {
	for name, test := range map[string]struct {
		silent  string
		watched bool
	}{"no switch answers": {"", false}, "no spine does": {"agg-", false}, "one spine does not": {"agg-0-0-1", true}} {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 4}, 1)
		m, now := surveyFor(f, func(_ int, now api.Instant) (api.Tuple, *api.Path) {
			w := f.Draw()
			path := f.True.Trace(w, now)
			for i, hop := range path.Hops {
				if d, _ := f.Fabric.Owner(hop); strings.HasPrefix(f.Fabric.Devices[d].Name, test.silent) {
					path.Hops[i] = netip.Addr{}
				}
			}
			trace, _ := f.Fabric.Trace(w.Tuple, path)
			f.Fabric.Learn(trace, path)
			f.Fabric.Sampled(path)
			return w.Tuple, path
		})
		link := f.Link("tor-0-0-0>agg-0-0-1")
		shown := now.Sub(m.Uses(nil, now)[link].Shown) < 10*time.Second
		lapsed := slices.ContainsFunc(m.Unwatched(now), func(l seam.Lapse) bool { return l.Link == link && l.Unshown && l.Length() > 50*time.Second })
		if shown != test.watched || lapsed == test.watched {
			t.Errorf("%s: shown is %v, and the lapses are %v", name, shown, m.Unwatched(now))
		}
	}
}

func TestADrainedLegOfADualHomedHostIsALapse(t *testing.T) {
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2, DualHomed: true}, 1)
	leg := f.Fabric.Devices[f.Device("host-0-0-0-0")].Out[0]
	cable := []topology.LinkID{leg, f.Fabric.Links[leg].Reverse}
	m, now := surveyFor(f, func(second int, now api.Instant) (api.Tuple, *api.Path) {
		draw := func(links []topology.LinkID) topology.DeviceID {
			links = slices.DeleteFunc(slices.Clone(links), func(l topology.LinkID) bool { return second >= 20 && l == leg })
			return f.Fabric.Links[links[f.Random.IntN(len(links))]].To
		}
		w := f.Draw("agg-0-0-0")
		first, last := draw(f.Fabric.Devices[w.From].Out), draw(f.Fabric.Devices[w.To].Out)
		path := &api.Path{At: now, Asked: 7}
		for _, d := range []topology.DeviceID{first, draw(f.Fabric.Trunks(first)), last} {
			path.Hops = append(path.Hops, f.Fabric.Devices[d].Addrs[0])
		}
		return w.Tuple, path
	})
	lapses := m.Unwatched(now)
	if len(lapses) != 2 || slices.ContainsFunc(lapses, func(l seam.Lapse) bool {
		return !slices.Contains(cable, l.Link) || l.Unshown || l.Length() < 29*time.Second || !m.Uses(nil, now)[l.Link].Bypassed
	}) {
		t.Errorf("the lapses are %v, want those of %v", lapses, cable)
	}
}

func TestANewLeaderAnswersForTheTimeBeforeItsFirstTrace(t *testing.T) {
	const drained = "tor-0-0-0>agg-0-0-1"
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2}, 1)
	m, link, began := New(f.Fabric), f.Link(drained), api.Instant(1000e6)
	trace := func(way string) route.Trace {
		w := f.Draw(way)
		trace, _ := f.Fabric.Trace(w.Tuple, f.True.Trace(w, began))
		return trace
	}
	if m.Start(began); m.Uses(nil, began)[link].Shown >= began {
		t.Error("it is shown to be in use before any trace")
	}
	back := began.Add(40 * time.Second)
	m.Cross(trace(drained), back, false)
	m.Moved(trace("!"+drained).Route, trace(drained).Route, interval.Of(began.Add(20*time.Second), back))
	if !slices.ContainsFunc(m.Lapses(back), func(l seam.Lapse) bool { return l.Link == link && l.From < began && l.Until == back }) {
		t.Errorf("the lapses are %v", m.Lapses(back))
	}
}

// lapsesOfAnAgg returns those of a fabric in which, from 15 s on, traffic keeps to some ways, and some switches give no answer.
func lapsesOfAnAgg(t *testing.T, seed uint64, ecmp int, silent func(f *surveytest.Fleet, name string) bool, way ...string) []seam.Lapse {
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: ecmp}, seed)
	m, now := surveyFor(f, func(second int, now api.Instant) (api.Tuple, *api.Path) {
		w := f.Draw()
		if second >= 15 {
			w = f.Draw(way...)
		}
		path := f.True.Trace(w, now)
		for i, hop := range path.Hops {
			if d, _ := f.Fabric.Owner(hop); second >= 15 && silent(f, f.Fabric.Devices[d].Name) {
				path.Hops[i] = netip.Addr{}
			}
		}
		trace, _ := f.Fabric.Trace(w.Tuple, path)
		f.Fabric.Learn(trace, path)
		f.Fabric.Sampled(path)
		return w.Tuple, path
	})
	return m.Unwatched(now)
}

func TestASwitchThatStopsAnsweringIsNotTakenForDrained(t *testing.T) {
	if lapses := lapsesOfAnAgg(t, 1, 4, func(_ *surveytest.Fleet, name string) bool { return name == "agg-0-0-1" }); len(lapses) > 0 {
		t.Errorf("%d links are not watched", len(lapses))
	}
}

// Its sibling gets twice the traces, and leaves a third unanswered.
func TestADrainedSwitchIsNotTakenForOneThatStoppedAnswering(t *testing.T) {
	limited := func(f *surveytest.Fleet, name string) bool { return name == "agg-0-0-0" && f.Random.IntN(3) == 0 }
	for seed := range uint64(20) {
		lapses := lapsesOfAnAgg(t, seed, 2, limited, "!agg-0-0-1")
		if !slices.ContainsFunc(lapses, func(l seam.Lapse) bool { return l.Open && l.Length() > 33*time.Second }) {
			t.Errorf("seed %d: the lapses are %v", seed, lapses)
		}
	}
}

func TestADrainInOneDirectionIsNotWatched(t *testing.T) {
	for _, seconds := range []int{0, 20} {
		for seed := range uint64(20) {
			f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2}, seed)
			link := f.Link("agg-0-0-1>tor-0-0-0")
			m, now := surveyFor(f, func(second int, now api.Instant) (api.Tuple, *api.Path) {
				w := f.Draw()
				for second >= 20 && second < 20+seconds && slices.Contains(w.Links, link) {
					w = f.Draw()
				}
				return w.Tuple, f.True.Trace(w, now)
			})
			lapses := m.Unwatched(now)
			lapsed := slices.ContainsFunc(lapses, func(l seam.Lapse) bool { return l.Link == link || seconds == 0 })
			if lapsed != (seconds > 0) {
				t.Errorf("a drain of %d s, for seed %d, has the lapses %v", seconds, seed, lapses)
			}
		}
	}
}
