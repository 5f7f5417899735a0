package finding

import "testing"

func TestWholeTrainsThatWereTracedTooLateListALargerLoss(t *testing.T) {
	for name, c := range map[string]struct {
		tracedAt      float64
		larger        int
		moved, listed bool
	}{
		"traced meanwhile":   {0.5, 400, false, false},
		"traced afterwards":  {8, 400, false, true},
		"routes moved":       {0.5, 400, true, true},
		"the other is small": {8, 60, false, false},
	} {
		d := newDesk(t)
		first := d.finding(d.place(uplink), d.hits(overUplink, c.larger, 128, 0))
		first.vetting.public, first.perTrain = first.place, 0.08
		hits := d.hits(overSibling, 50, 128, 0)
		hits[0].Path.At = at(c.tracedAt) // they share it
		second := d.finding(d.place(sibling), hits)
		second.perTrain = 0.02
		if c.moved {
			d.Meter.Changed(d.device("tor-0-0-0"), first.total.during)
		}
		if err := d.published(second, uplink, c.listed); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
