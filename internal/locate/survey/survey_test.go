package survey_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/survey"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

const uplink = "tor-0-0-0>agg-0-0-1"

var racks = clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: 4}

func at(seconds float64) api.Instant {
	return api.Instant(1000e6).Add(time.Duration(seconds * float64(time.Second)))
}

func times(paths []*survey.Path) (seconds []float64) {
	for _, p := range paths {
		seconds = append(seconds, p.Trace.At.Sub(at(0)).Seconds())
	}
	return seconds
}

func TestAPathIsFiledUnderTheLinksThatItIsKnownToCross(t *testing.T) {
	f := surveytest.New(t, racks, 1)
	filed := func() (links []topology.LinkID) {
		for l := range topology.LinkID(len(f.Fabric.Links)) {
			if len(f.Book.Across(l)) > 0 {
				links = append(links, l)
			}
		}
		return links
	}
	w := f.Draw(uplink)
	unanswered := f.Path(w, at(0))
	unanswered.Trace.Hops[1] = netip.Addr{}
	trace, _ := f.Fabric.Trace(w.Tuple, &unanswered.Trace)
	unanswered.Route = trace.Route
	if f.Book.Add(unanswered); !slices.Equal(filed(), slices.Sorted(slices.Values([]topology.LinkID{w.Links[0], w.Links[3]}))) {
		t.Errorf("without its middle hop, %v is under %v", w.Links, filed())
	}
	if f.Book.Add(f.Path(w, at(1))); !slices.Equal(filed(), slices.Sorted(slices.Values(w.Links))) {
		t.Errorf("%v is under %v", w.Links, filed())
	}
}

func TestAPathOverParallelCablesIsFiledUnderEach(t *testing.T) {
	spec := racks
	spec.Parallel = 2
	f := surveytest.New(t, spec, 1)
	f.Survey(1, at(0), uplink)
	for _, l := range f.Fabric.Parallel(f.Link(uplink)) {
		if len(f.Book.Across(l)) != 1 {
			t.Errorf("%s has %d paths", f.Fabric.API(l), len(f.Book.Across(l)))
		}
	}
}

func TestLateSurveysTakeTheirPlaceInTime(t *testing.T) {
	f := surveytest.New(t, racks, 1)
	for _, second := range []float64{3, 1, 4, 2} {
		f.Survey(1, at(second), uplink)
	}
	all, some := f.Book.Across(f.Link(uplink)), f.Book.During(f.Link(uplink), interval.Of(at(2), at(3)))
	if !slices.Equal(times(all), []float64{1, 2, 3, 4}) || !slices.Equal(times(some), []float64{2, 3}) {
		t.Errorf("all are at %v, and from 2 to 3 at %v", times(all), times(some))
	}
}

// A fault that is weighed again a minute later still needs a survey from before it and one from after.
func TestThePastThinsOutButAnyMomentKeepsSurveysAroundIt(t *testing.T) {
	f := surveytest.New(t, racks, 1)
	const last = 400
	for tenth := range 10*last + 1 {
		f.Survey(1, at(float64(tenth)/10), uplink)
	}
	kept := times(f.Book.Across(f.Link(uplink)))
	if len(kept) > 64 || kept[0] < last-240 || kept[len(kept)-1] != last {
		t.Fatalf("it keeps %v", kept)
	}
	for second := float64(last - 70); second < last; second++ {
		near := times(f.Book.During(f.Link(uplink), f.Book.Around(interval.At(at(second)), 2500*time.Millisecond)))
		if len(near) < 2 || near[0] > second || near[len(near)-1] < second {
			t.Errorf("around %v there are %v, of %v", second, near, kept)
		}
	}
}

func TestATimeWithoutSurveysIsBridged(t *testing.T) {
	f := surveytest.New(t, racks, 1)
	for tenth := 0; tenth <= 200; tenth++ {
		if tenth <= 100 || tenth >= 190 { // there was no leader in between
			f.Survey(1, at(float64(tenth)/10))
		}
	}
	for second, want := range map[float64]interval.Interval{19.5: interval.Of(at(8), at(21.5)), 23: interval.Of(at(21), at(25))} {
		if got := f.Book.Around(interval.At(at(second)), 2*time.Second); got.From != want.From || got.Until < want.Until-1e6 {
			t.Errorf("around %v is %v; want %v", second, got, want)
		}
	}
	if got := f.Book.Around(interval.At(at(1)), 2*time.Second); got.From != 0 {
		t.Errorf("before the first survey, it begins at %v", got.From)
	}
}
