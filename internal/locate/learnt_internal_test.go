package locate

import (
	"strings"
	"testing"

	"dropsight/internal/locate/route"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestWhatFaultsHaveShownOfTracesOutlastsARenaming(t *testing.T) {
	const file = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.2,leaf,swp1
b,host,eth0,198.18.0.4,leaf,swp2
leaf,switch,swp1,198.18.0.3,a,eth0
leaf,switch,swp2,198.18.0.5,b,eth0
`
	before := must.Get(topology.Parse([]byte(file)))
	after := must.Get(topology.Parse([]byte(strings.ReplaceAll(file, "leaf", "tor")))).After(before)
	leaf, _ := before.Named("leaf")
	shown := map[route.Site]float64{route.LinkSite(0): 6, {Kind: route.Switch, Device: leaf}: 5}
	var inherited map[route.Site]float64
	New(after, Options{}, nil).inheritOdds(&inherited, New(before, Options{}, nil).nameOdds(shown))
	if len(inherited) != len(shown) {
		t.Errorf("it inherits %v", inherited)
	}
}
