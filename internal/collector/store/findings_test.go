package store

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

func TestAnAcknowledgementEndsWhenLateReportsShowThatTheFaultReturned(t *testing.T) {
	first := api.Finding{ID: "a", State: api.Closed, Kind: api.Loss, Severity: api.Warning, Until: 1}
	for name, c := range map[string]struct {
		format  int
		change  func(*api.Finding)
		returns bool
	}{
		"more of the same fault":    {Format, func(f *api.Finding) { f.Until = f.Until.Add(api.CloseAfter / 2) }, false},
		"it came back, and is over": {Format, func(f *api.Finding) { f.Until = f.Until.Add(api.CloseAfter) }, true},
		"it was critical":           {Format, func(f *api.Finding) { f.Severity = api.Critical }, true},
		"an older member applies":   {4, func(f *api.Finding) { f.Until = f.Until.Add(api.CloseAfter) }, false},
	} {
		f, second := newFixture(t), first
		c.change(&second)
		f.change(Change{Format: c.format, Findings: []api.Finding{first}, Ack: &Ack{Finding: "a"}})
		f.change(Change{Format: c.format, Findings: []api.Finding{second, second}})
		f.view(func(tx *kv.Tx) error {
			got, err := Finding(tx, "a")
			if (got.Acknowledged == nil) != c.returns || (got.Returned == 3) != c.returns {
				t.Errorf("%s: acknowledged %v, returned at %d", name, got.Acknowledged, got.Returned)
			}
			return err
		})
	}
}
