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

func TestAnAcknowledgementGoesOnWithAFaultWhosePlaceIsRenamed(t *testing.T) {
	for name, c := range map[string]struct {
		format  int
		was     api.Severity
		carried bool
	}{
		"the same fault":          {Format, api.Critical, true},
		"it has got worse":        {Format, api.Warning, false},
		"an older member applies": {4, api.Critical, false},
	} {
		f := newFixture(t)
		f.change(Change{Format: c.format, Findings: []api.Finding{{ID: "a", State: api.Open, Kind: api.Loss, Severity: c.was}}, Ack: &Ack{Finding: "a"}})
		harm, loss := api.Finding{ID: "b", State: api.Open, Kind: api.Harm}, api.Finding{ID: "b", State: api.Open, Kind: api.Loss, Continues: "a"}
		closed := loss
		closed.State = api.Closed
		for i, version := range []api.Finding{harm, loss, closed, loss} {
			f.change(Change{Format: c.format, Findings: []api.Finding{version}})
			f.view(func(tx *kv.Tx) error {
				got, err := Finding(tx, "b")
				if want := c.carried && (i == 1 || i == 2); (got.Acknowledged != nil) != want {
					t.Errorf("%s: version %d is acknowledged: %v", name, i, !want)
				}
				return err
			})
		}
	}
}

func TestACarriedAcknowledgementEndsIfTheFaultProvesToBeAnother(t *testing.T) {
	for _, format := range []int{Format6, Format7} {
		f := newFixture(t)
		first := api.Finding{ID: "a", State: api.Open, Kind: api.Loss}
		f.change(Change{Format: format, Findings: []api.Finding{first}, Ack: &Ack{Finding: "a"}})
		for _, continues := range []string{"a", "a", ""} {
			second := api.Finding{ID: "b", State: api.Open, Kind: api.Loss, Continues: continues}
			f.change(Change{Format: format, Findings: []api.Finding{second}})
			f.view(func(tx *kv.Tx) error {
				got, err := Finding(tx, "b")
				ends := continues == "" && format == Format7
				if (got.Acknowledged == nil) != ends || (got.Returned != 0) != ends {
					t.Errorf("format %d, continuing %q: %v, returned at %d", format, continues, got.Acknowledged, got.Returned)
				}
				return err
			})
		}
	}
}

// Version 0.6.0 knows confirmed, and neither of the others. Replicas would part if this one saved it differently.
func TestAVerificationInFormat7IsSavedAsOlderMembersSaveIt(t *testing.T) {
	for format, kept := range map[int]int{Format7: 0, Format8: 1} {
		f := newFixture(t)
		verified := Verified{Finding: "a"}
		verified.Traffic = api.Tested([]int{26}, 1500, 26)
		f.change(Change{Format: format, Findings: []api.Finding{{ID: "a", State: api.Open}}, Verified: []Verified{verified}})
		f.view(func(tx *kv.Tx) error {
			got, err := Finding(tx, "a")
			if err == nil && len(got.Verified[0].Traffic.ECT) != kept {
				t.Errorf("format %d saves %+v", format, got.Verified[0].Traffic)
			}
			return err
		})
	}
}

func TestAFindingInFormat7IsSavedAsOlderMembersSaveIt(t *testing.T) {
	f := newFixture(t)
	sent := api.Finding{ID: "a", State: api.Open, Confirmed: true, LossRatePeak: 0.1, DarkRacks: make([]api.DarkRack, 1)}
	f.change(Change{Format: Format7, Findings: []api.Finding{sent}})
	f.view(func(tx *kv.Tx) error {
		got, err := Finding(tx, "a")
		if err == nil && (!got.Confirmed || got.LossRatePeak != 0 || got.DarkRacks != nil) {
			t.Errorf("it is saved as %+v", got)
		}
		return err
	})
}
