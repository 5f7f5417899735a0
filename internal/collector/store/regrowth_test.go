package store

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// reading is a version of a finding that is saved in some second. A rate of 0 closes it. Its range is 30% either way.
type reading struct {
	second int
	rate   float64
	over   bool // late reports show it, so it is saved as closed, with that peak
}

// growthPages returns the seconds in which a finding that nobody acknowledges pages for its growth.
func growthPages(t *testing.T, format int, readings []reading) (pages []int) {
	f, version := newFixture(t), api.Finding{ID: "a", Kind: api.Loss, Severity: api.Critical}
	for _, r := range readings {
		f.now = api.Instant(1).Add(time.Duration(r.second) * time.Second)
		version.State, version.LossRatePeak = api.Closed, max(version.LossRatePeak, r.rate)
		if r.rate > 0 {
			version.Until = f.now
		}
		if r.rate > 0 && !r.over {
			version.State = api.Open
			version.LossRate, version.LossRateLow, version.LossRateHigh = r.rate, r.rate/1.3, r.rate*1.3
		}
		f.change(Change{Format: format, Findings: []api.Finding{version}})
		f.view(func(tx *kv.Tx) error {
			saved, err := Finding(tx, "a")
			if saved.Worsened == saved.Revision {
				pages = append(pages, r.second)
			}
			return err
		})
	}
	return pages
}

func TestGrowthIsMeasuredFromTheRateThatPaged(t *testing.T) {
	open := func(second int, rate float64) reading { return reading{second: second, rate: rate} }
	spell := func(rate float64, later ...reading) []reading {
		return append([]reading{open(0, rate), open(20, rate), open(30, 0)}, later...)
	}
	for name, c := range map[string]struct {
		readings  []reading
		pages     []int
		inFormat8 []int
	}{
		"far worse after a lull": {spell(5e-4, open(35, 0.05), open(40, 0.05), open(90, 0.05)), []int{35}, nil},
		"a rough first figure":   {spell(5e-4, open(35, 1e-3), open(37, 0.02), open(39, 0.05)), []int{37}, nil},
		"after a long lull":      {spell(5e-4, open(130, 1e-4), open(132, 0.05), open(190, 0.05)), []int{132}, nil},
		"soon after the page":    {[]reading{open(0, 5e-4), open(10, 0), open(11, 1e-3), open(13, 0.05)}, []int{13}, nil},
		"a step in each lull":    {spell(5e-4, open(99, 2e-3), open(110, 0), open(200, 8e-3)), []int{200}, nil},
		"shown once it is over":  {spell(5e-4, reading{50, 0.05, true}, reading{70, 0.05, true}), []int{50}, nil},
		"unchanged after lulls": {
			spell(0.05, open(35, 1e-3), open(37, 0.05), open(50, 0), open(150, 1e-3), open(152, 0.05), open(190, 0.05)),
			nil, nil,
		},
		"light for a while":       {spell(0.05, open(35, 2e-4), open(60, 2e-4), open(70, 0.05)), nil, []int{70}},
		"it paged anew, and grew": {spell(0.05, open(130, 2e-4), open(160, 0.01)), []int{160}, []int{160}},
		"tenfold, read high at first": {
			[]reading{open(0, 6.6e-4), open(4, 5.7e-4), open(12, 5.4e-4), open(30, 3.2e-3), open(33, 4.8e-3), open(90, 5e-3)},
			[]int{33}, nil,
		},
		"sevenfold":      {[]reading{open(0, 5e-4), open(20, 5e-4), open(30, 3.5e-3), open(90, 3.5e-3)}, nil, nil},
		"an early swing": {[]reading{open(0, 0.01), open(5, 2e-4), open(10, 2e-4), open(30, 0.01)}, nil, nil},
	} {
		for format, want := range map[int][]int{Format9: c.pages, Format8: c.inFormat8} {
			if pages := growthPages(t, format, c.readings); !slices.Equal(pages, want) {
				t.Errorf("%s, in format %d: it pages at %v s, want %v", name, format, pages, want)
			}
		}
	}
}
