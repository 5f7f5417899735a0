package seam_test

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestANewNameMovesNoCable(t *testing.T) {
	const csv = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.1,left,p1
b,host,eth0,198.18.0.2,right,p1
left,switch,lo,198.19.0.1,,
right,switch,lo,198.19.0.2,,
top,switch,lo,198.19.0.3,,
left,switch,up,,top,p8
right,switch,up,,top,p9
`
	first := must.Get(topology.Parse([]byte(csv)))
	edited := strings.NewReplacer("left", "west", "top,p9", "top,p7").Replace(csv)
	second := must.Get(topology.Parse([]byte(edited))).After(first)

	const loaded = 100
	cabling, _ := seam.Cabling{}.After(first, 0)
	cabling, _ = cabling.Renamed(first, second).After(second, loaded)
	for ends, want := range map[[2]string]api.Instant{{"west", "top"}: 0, {"west", "a"}: 0, {"top", "top"}: 0, {"right", "top"}: loaded} {
		if part, ok := cabling[seam.PartOf(ends[0], ends[1])]; !ok || part.Since != want {
			t.Errorf("%v: %+v, want it unchanged since %d", ends, part, want)
		}
	}
}
