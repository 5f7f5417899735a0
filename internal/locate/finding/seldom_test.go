package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestOnlyACostlyPlaceOfDelayIsVettedSeldom(t *testing.T) {
	const farAway = hostLink + ">agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
	for _, c := range []struct {
		kind    api.Kind
		uplinks int
		seldom  bool
	}{{api.Delay, 32, true}, {api.Delay, 2, false}, {api.Loss, 32, false}} {
		d := deskWith(t, [][]int{{2, 2}, {2, 2}}, c.uplinks)
		hits, kept := d.hits(farAway, 1600, 1, 0), pool.New(c.kind, d.Fabric, d.Meter)
		for _, h := range hits {
			h.Kind = c.kind
			kept.Add(h)
		}
		f := d.finding(d.place(uplink, hostLink), hits)
		f.pool, f.perTrain = kept, 0.03
		vettedAt := func(now api.Instant) bool {
			f.Changed = true
			d.vet(f, now)
			return f.vetting.at == now
		}
		if !vettedAt(at(2)) || vettedAt(at(3)) == c.seldom || !vettedAt(at(4)) {
			t.Errorf("%+v was last vetted at %v", c, f.vetting.at)
		}
	}
}
