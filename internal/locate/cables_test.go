package locate

import (
	"testing"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestASwitchThatLostAllItsUplinksIsNamed(t *testing.T) {
	f := route.New(must.Get(topology.Parse([]byte(`device,role,port,address,peer_device,peer_port
leaf,switch,1,,a,1
leaf,switch,2,,b,1
a,switch,lo,10.9.0.1,,
b,switch,lo,10.9.0.2,,
x,host,eth0,10.0.0.1,leaf,3
`))))
	leaf, a, b := route.Site{Kind: route.Switch}, f.CableSite(0), f.CableSite(1)
	for _, c := range []struct {
		sites []route.Site
		rate  float64
		named bool
	}{
		{[]route.Site{leaf, a, b}, 1, true}, {[]route.Site{a, b, leaf}, 2, true},
		{[]route.Site{leaf, a, b}, 0.5, false}, {[]route.Site{a, b, leaf}, 1, false}, {[]route.Site{leaf, a}, 1, false},
	} {
		v := infer.Verdict{Site: c.sites[0], Rivals: c.sites[1:]}
		v.Rate[infer.Whole] = c.rate
		if cutOff(f, &v); c.named != (v.Site == leaf && v.Rivals == nil) {
			t.Errorf("%v at %g gives %+v", c.sites, c.rate, v)
		}
	}
}
