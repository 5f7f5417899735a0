package exposure

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

func flow(from, until api.Instant, rate float64) span { return span{interval.Of(from, until), rate} }

func TestALaterTallyReplacesOnlyItsOwnTime(t *testing.T) {
	for name, c := range map[string]struct{ fresh, want spans }{
		"after":  {spans{flow(50, 60, 3)}, spans{flow(10, 20, 1), flow(30, 40, 2), flow(50, 60, 3)}},
		"across": {spans{flow(15, 35, 3)}, spans{flow(10, 15, 1), flow(15, 35, 3), flow(35, 40, 2)}},
		"within": {spans{flow(12, 14, 3)}, spans{flow(10, 12, 1), flow(12, 14, 3), flow(14, 20, 1), flow(30, 40, 2)}},
		"a gap":  {spans{flow(10, 12, 3), flow(38, 45, 3)}, spans{flow(10, 12, 3), flow(38, 45, 3)}},
	} {
		if got := (spans{flow(10, 20, 1), flow(30, 40, 2)}).overwrite(c.fresh); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTimeThatNobodyVouchesForCountsAsNoTraffic(t *testing.T) {
	if covered, rate := (spans{flow(10, 20, 4), flow(30, 60, 8)}).mean(interval.Of(0, 40)); covered != 0.5 || rate != 3 {
		t.Errorf("%g is covered, at a mean of %g", covered, rate)
	}
}

func TestSenselessSpansAreLeftOut(t *testing.T) {
	got := spansOf([]api.Span{
		{From: 1e6, Until: 3e6, Trains: 20}, {From: 2e6, Until: 1e6}, {From: 3e6, Until: 4e6, Trains: -1}, {From: 4e6, Until: 8e6, Trains: 20},
	}, 6e6)
	if want := (spans{flow(1e6, 3e6, 10), flow(4e6, 6e6, 5)}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
