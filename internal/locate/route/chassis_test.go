package route

import (
	"strings"
	"testing"

	"dropsight/internal/must"
	"dropsight/internal/topology"
)

const twoChassis = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.1,left,p1
b,host,eth0,198.18.0.2,right,p1
left,switch,up1,198.19.0.1,c1,p1
left,switch,up2,,c2,p1
right,switch,up1,198.19.0.2,c1,p2
right,switch,up2,,c2,p2
c1,switch,lo,198.19.0.3,,
c2,switch,lo,198.19.0.4,,
`

func TestAChassisThatAnswersSeveralTTLsFitsTheTopology(t *testing.T) {
	f := New(must.Get(topology.Parse([]byte(twoChassis))))
	if !f.LearnDetour(lay(f, "a left c1 * c1 right b")) {
		t.Fatal("the chassis went unnoticed")
	}
	for _, devices := range []string{"a left c2 c2 c2 right b", "a * * c2 b", "a left c2 right b", "a * * * c2 right b"} {
		got := lay(f, devices)
		if names := strings.Join(f.Names(got.Route), " "); got.Conflict != nil || got.Hidden > 0 || names != "a left c2 right b" {
			t.Errorf("%s: conflict %v, %d hidden, names %q", devices, got.Conflict, got.Hidden, names)
		}
	}
	for _, devices := range []string{"a left c1 c2 b", "a left c1 right c1 b", "a left c1 left b"} {
		if lay(f, devices).Conflict == nil {
			t.Errorf("%s fits the topology", devices)
		}
	}
	if got := f.Asking(lay(f, "a b").Prior, 0b101); got != 0b11101 {
		t.Errorf("the two leaves are asked by %b", got)
	}
}

func TestALoopIsNoChassis(t *testing.T) {
	for _, devices := range []string{"a left c1 left c1 left b", "a left c1 * c1 * c1 b"} {
		if f := New(must.Get(topology.Parse([]byte(twoChassis)))); f.LearnDetour(lay(f, devices)) {
			t.Errorf("%s was taken for one", devices)
		}
	}
}
