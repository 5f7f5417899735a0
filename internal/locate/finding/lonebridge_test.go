package finding

import (
	"testing"

	"dropsight/internal/locate/route"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestALoneSwitchIsNamedOnlyIfItCanAnswer(t *testing.T) {
	const rack = "device,role,port,address,peer_device,peer_port\na,host,0,198.18.0.1,leaf,a\nb,host,0,198.18.0.2,leaf,b\n"
	for row, want := range map[string]form{"leaf,switch,a,,,\n": shortlist, "leaf,switch,lo,198.19.0.1,,\n": oneSwitch} {
		tracker := Tracker{Fabric: route.New(must.Get(topology.Parse([]byte(rack + row))))}
		if got := tracker.withoutLoneBridge(place{form: oneSwitch}); got.form != want {
			t.Errorf("with %q the place is %+v", row, got)
		}
	}
}
