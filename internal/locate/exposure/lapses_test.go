package exposure

import (
	"errors"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey/surveytest"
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
		return slices.ContainsFunc(m.Lapses(now), func(l Lapse) bool { return l.Link == link && l.From <= v.From && l.Until >= v.Until })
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

func TestABriefDrainThatNoRepeatedTraceMeetsIsALapse(t *testing.T) {
	const drained = "tor-0-0-0>agg-0-0-1"
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2}, 1)
	m, now := New(f.Fabric), api.Instant(1000e6)
	for second := range 50 {
		now = now.Add(time.Second)
		for range 16 {
			var avoid []string
			if second >= 20 && second < 28 {
				avoid = []string{"!" + drained}
			}
			w := f.Draw(avoid...)
			trace, _ := f.Fabric.Trace(w.Tuple, f.True.Trace(w, now))
			m.Cross(trace, now, false)
			m.Survey(trace, now)
		}
		m.Weigh(now)
	}
	var failure error
	if len(m.Lapses(now)) == 0 {
		failure = errors.New("a drain of 8 s passes for watched")
	}
	known.Expect(t, "brief-drains", "passes for watched", failure)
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
	if !slices.ContainsFunc(m.Lapses(back), func(l Lapse) bool { return l.Link == link && l.From < began && l.Until == back }) {
		t.Errorf("the lapses are %v", m.Lapses(back))
	}
}
