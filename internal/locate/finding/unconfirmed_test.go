package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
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
		link        string
		unconfirmed int // of 20
		theHosts    bool
	}{{uplink, 20, false}, {hostLink, 10, false}, {hostLink, 19, true}} {
		d, troubled := newDesk(t), []string(nil)
		d.Hosts = troubledHosts{names: &troubled}
		hits := d.hits(overUplink, 20, 1, 0)
		for _, h := range hits[:c.unconfirmed] {
			h.Unconfirmed = true
		}
		f := d.finding(d.place(c.link), hits)
		f.state = api.Open
		d.stateOf(f, &Publisher{Now: at(3)})
		if withdrawn := d.stateOf(f, &Publisher{Now: at(3)}) == api.Withdrawn; withdrawn != c.theHosts || (len(troubled) == 1) != c.theHosts {
			t.Errorf("%+v: withdrawn %t; trouble on %v", c, withdrawn, troubled)
		}
	}
}
