package store

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

func TestAFindingPagesOnceForEachTenfoldGrowth(t *testing.T) {
	for name, c := range map[string]struct {
		rates    []float64 // of versions that are 10 s apart
		upgraded int       // the first of them in the present format
		pages    []int
	}{
		"less than tenfold": {rates: []float64{2e-4, 1.9e-3, 1.9e-3}},
		"a slow creep":      {rates: []float64{2e-4, 6e-4, 1.8e-3, 5e-3, 5e-3}, pages: []int{3}},
		"one steep rise":    {rates: []float64{2e-4, 3e-3, 0.05, 0.05}, pages: []int{1}},
		"two rises":         {rates: []float64{2e-4, 3e-3, 3e-3, 0.05}, pages: []int{1, 3}},
		"up and down":       {rates: []float64{2e-4, 0.01, 2e-4, 2e-4, 0.01}, pages: []int{1}},
		"a steady upgrade":  {rates: []float64{0.01, 0.01, 0.01, 0.01}, upgraded: 2},
		"after an upgrade":  {rates: []float64{2e-4, 2e-4, 0.01, 0.01}, upgraded: 2, pages: []int{2}},
	} {
		f := newFixture(t)
		var pages []int
		for i, rate := range c.rates {
			change := Change{Format: Format, Findings: []api.Finding{{
				ID: "a", State: api.Open, Kind: api.Loss, Until: api.Instant(1).Add(time.Duration(i) * 10 * time.Second),
				LossRate: rate, LossRateLow: 0.8 * rate,
			}}}
			if i < c.upgraded {
				change.Format = Format7
			}
			f.change(change)
			f.view(func(tx *kv.Tx) error {
				got, err := Finding(tx, "a")
				if got.Acknowledged == nil && got.Worsened == got.Revision {
					pages = append(pages, i)
				} else if got.Acknowledged == nil && i > 0 && pages == nil {
					t.Errorf("%s: version %d lost the acknowledgement", name, i)
				}
				return err
			})
			if i == 0 {
				f.change(Change{Format: change.Format, Ack: &Ack{Finding: "a"}})
			}
		}
		if !slices.Equal(pages, c.pages) {
			t.Errorf("%s: versions %v paged, want %v", name, pages, c.pages)
		}
	}
}
