package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

func TestAFaintSwitchHasNoClaimToAHeavyPortsHits(t *testing.T) {
	for lost, heavy := range map[int]bool{2: false, 40: true} {
		d := newDesk(t)
		tor := route.Site{Kind: route.Switch, Device: d.device("tor-0-0-0")}
		hits := d.hits(overUplink, 30, lost, 0)
		f := d.finding(place{form: oneSwitch, sites: []route.Site{tor}, links: d.place(hostLink).links}, append(d.hits(overSibling, 200, 1, 0), hits...))
		f.perProbe, f.perTrain, f.critical, f.vetting = 0.002, 0.4, true, vetting{proposed: f.place, proven: true}
		port := d.place(uplink)
		v := &infer.Verdict{Site: port.sites[0], On: []interval.Interval{interval.Of(at(0), at(2))}, Rate: [infer.Classes]float64{1}}
		if got := d.accounting(api.Loss, v, hits) == nil; got != heavy {
			t.Errorf("%d lost: the switch does not account for them: %v", lost, got)
		}
		if got := len(d.sparing(hits, &port, nil)) > 0; got != heavy {
			t.Errorf("%d lost: the port may take them: %v", lost, got)
		}
		d.finding(port, hits).Published = api.Open
		if got := len(d.leavingHeavier(f, hits)) == 0; got != heavy {
			t.Errorf("%d lost: the port keeps them: %v", lost, got)
		}
	}
}
