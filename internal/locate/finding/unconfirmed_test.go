package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

type troubledHosts struct {
	healthyHosts
	names *[]string
}

func (h troubledHosts) Trouble(host string, _ api.Cause, _ interval.Interval, _ string) {
	*h.names = append(*h.names, host)
}

func TestUnconfirmedLossesAccuseAnyLinkButTheirSendersOwn(t *testing.T) {
	for _, c := range []struct {
		links       []string
		unconfirmed int // of 20
		merged      int // trains in the last hit
		theHosts    bool
	}{
		{[]string{uplink}, 20, 1, false}, {[]string{hostLink}, 10, 1, false}, {[]string{hostLink}, 19, 100, false},
		{[]string{hostLink}, 19, 1, true}, {[]string{uplink, hostLink}, 20, 1, true},
	} {
		d, troubled := newDesk(t), []string(nil)
		d.Hosts = troubledHosts{names: &troubled}
		hits := d.hits(overUplink, 20, 1, 0)
		for _, h := range hits[:c.unconfirmed] {
			h.Unconfirmed = true
		}
		hits[19].Trains = c.merged
		f := d.finding(d.place(c.links...), hits)
		f.Published = api.Open
		d.stateOf(f, &publish.Publisher{Now: at(3)})
		if withdrawn := d.stateOf(f, &publish.Publisher{Now: at(3)}) == api.Withdrawn; withdrawn != c.theHosts || (len(troubled) == 1) != c.theHosts {
			t.Errorf("%+v: withdrawn %t; trouble on %v", c, withdrawn, troubled)
		}
	}
}
