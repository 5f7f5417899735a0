package exposure

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

func TestAMoveBetweenOtherLinksShowsABriefDrain(t *testing.T) {
	const drained, start = "tor-0-0-0>agg-0-0-1", api.Instant(1000e6)
	for name, c := range map[string]struct {
		traced [2]time.Duration // the five-tuple that moved
		lapse  bool
	}{
		"as it began":    {[2]time.Duration{5 * time.Second, 21 * time.Second}, true},
		"after it ended": {[2]time.Duration{21 * time.Second, 30 * time.Second}, true},
		"another time":   {[2]time.Duration{5 * time.Second, 30 * time.Second}, false},
	} {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: 4}, 1)
		m, link, now := New(f.Fabric), f.Link(drained), start
		cable := []topology.LinkID{link, f.Fabric.Links[link].Reverse}
		trace := func(way ...string) route.Trace {
			w := f.Draw(way...)
			trace, _ := f.Fabric.Trace(w.Tuple, f.True.Trace(w, now))
			return trace
		}
		drain := interval.Of(start.Add(20*time.Second), start.Add(22*time.Second))
		for m.Start(now); now.Sub(start) < 45*time.Second; now = now.Add(20 * time.Millisecond) {
			if survey := trace(); !drain.Holds(now) || survey.Way.P(cable[0])+survey.Way.P(cable[1]) == 0 {
				m.Cross(survey, now, false)
			}
			if now.Sub(start) == c.traced[1] {
				m.Moved(trace("tor-0-0-0>agg-0-0-2").Route, trace("tor-0-0-0>agg-0-0-3").Route, interval.Of(start.Add(c.traced[0]), now))
			}
			m.Weigh(now)
		}
		lapses := m.Unwatched(now)
		wrong := slices.ContainsFunc(lapses, func(l seam.Lapse) bool {
			return !slices.Contains(cable, l.Link) || !l.Unshown || l.From > drain.From || l.Until < drain.Until
		})
		if wrong || (len(lapses) == len(cable)) != c.lapse {
			t.Errorf("%s: the lapses are %v", name, lapses)
		}
	}
}

func TestATraceThatComesLateSplitsAGap(t *testing.T) {
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2}, 1)
	m, link := New(f.Fabric), f.Link("tor-0-0-0>agg-0-0-1")
	for _, second := range []api.Instant{100, 110, 101, 104, 109} {
		m.show(link, second*1e6)
	}
	want := []gap{{Interval: interval.Of(101e6, 104e6)}, {Interval: interval.Of(104e6, 109e6)}}
	if s, _ := m.cable(link); !slices.Equal(s.gaps, want) {
		t.Errorf("got %v", s.gaps)
	}
}
