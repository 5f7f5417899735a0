package topology

import (
	"fmt"
	"strings"
	"testing"

	"dropsight/internal/must"
)

func TestAToRIsKnownByHostsWhoseNICsAreRenamedToo(t *testing.T) {
	const header = "device,role,port,address,peer_device,peer_port\n"
	for name, rows := range map[string]string{
		"one leg":  "a,host,%[1]s0,198.18.0.2,tor1%[2]s,p1\nb,host,%[1]s0,198.18.0.3,tor1%[2]s,p2\ntor1%[2]s,switch,lo,198.19.0.1,,\n",
		"two legs": "a,host,%[1]s0,198.18.0.2,tor0%[2]s,p1\na,host,%[1]s1,198.18.0.3,tor1%[2]s,p1\nb,host,%[1]s0,198.18.0.4,tor0%[2]s,p2\ntor0%[2]s,switch,lo,198.19.0.2,,\ntor0%[2]s,switch,p9,,tor1%[2]s,p9\ntor1%[2]s,switch,lo,198.19.0.1,,\n",
	} {
		from := must.Get(Parse(fmt.Appendf([]byte(header), rows, "eth", "")))
		to := must.Get(Parse(fmt.Appendf([]byte(header), rows, "ens1f", ".dc1")))
		if renamed := Renamed(from, to); renamed["tor1"] != "tor1.dc1" {
			t.Errorf("%s: %v", name, renamed)
		}
	}
}

func TestToRsThatShareAnAddressAreNotTakenForEachOther(t *testing.T) {
	const file = `device,role,port,address,peer_device,peer_port
t1,switch,lo,198.19.0.1,,
t2,switch,lo,198.19.0.2,,
t1,switch,vlan1,198.18.0.1,,
t2,switch,vlan1,198.18.0.1,,
t1,switch,up,,t2,up
a,host,eth0,198.18.0.2,t1,p1
a,host,eth1,198.18.0.3,t2,p1
b,host,eth0,198.18.0.4,t1,p2
`
	from, to := must.Get(Parse([]byte(file))), must.Get(Parse([]byte(strings.Replace(file, "t1,p2", "t2,p2", 1))))
	if renamed := Renamed(from, to); len(renamed) > 0 {
		t.Errorf("renamed: %v", renamed)
	}
}
