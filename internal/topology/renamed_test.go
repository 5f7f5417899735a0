package topology

import (
	"fmt"
	"strings"
	"testing"

	"dropsight/internal/must"
)

func renamedBy(from, to *Topology) map[string]string { return Renamed(from, to.After(from)) }

func TestAToRIsKnownByHostsWhoseNICsAreRenamedToo(t *testing.T) {
	const header = "device,role,port,address,peer_device,peer_port\n"
	for name, rows := range map[string]string{
		"one leg":  "a,host,%[1]s0,198.18.0.2,tor1%[2]s,p1\nb,host,%[1]s0,198.18.0.3,tor1%[2]s,p2\ntor1%[2]s,switch,lo,198.19.0.1,,\n",
		"two legs": "a,host,%[1]s0,198.18.0.2,tor0%[2]s,p1\na,host,%[1]s1,198.18.0.3,tor1%[2]s,p1\nb,host,%[1]s0,198.18.0.4,tor0%[2]s,p2\ntor0%[2]s,switch,lo,198.19.0.2,,\ntor0%[2]s,switch,p9,,tor1%[2]s,p9\ntor1%[2]s,switch,lo,198.19.0.1,,\n",
	} {
		from := must.Get(Parse(fmt.Appendf([]byte(header), rows, "eth", "")))
		to := must.Get(Parse(fmt.Appendf([]byte(header), rows, "ens1f", ".dc1")))
		if renamed := renamedBy(from, to); renamed["tor1"] != "tor1.dc1" {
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
	if renamed := renamedBy(from, to); len(renamed) > 0 {
		t.Errorf("renamed: %v", renamed)
	}
}

func TestAToRsNameFollowsMostOfItsHostsAndAddresses(t *testing.T) {
	file := func(tor0, tor1, first string, hosts int, addresses bool) *Topology {
		rows := fmt.Sprintf("device,role,port,address,peer_device,peer_port\n%s,switch,up,,%s,up\n%[2]s,switch,up,,%[1]s,up\n", tor0, tor1)
		if addresses {
			rows += fmt.Sprintf("%s,switch,lo,198.19.0.1,,\n%s,switch,lo,198.19.0.2,,\n", tor0, tor1)
		}
		rows += fmt.Sprintf("a,host,eth0,198.18.0.2,%s,p9\n", first)
		for n := range hosts {
			rows += fmt.Sprintf("b%d,host,eth0,198.18.1.%[1]d,%s,p%[1]d\nc%[1]d,host,eth0,198.18.2.%[1]d,%[3]s,p%[1]d\n", n+1, tor0, tor1)
		}
		return must.Get(Parse([]byte(rows)))
	}
	for by, c := range map[string]struct {
		tor0, tor1 string
		hosts      int
		addresses  bool
	}{"hosts": {"x", "y", 2, false}, "a host and an address": {"x", "y", 1, true}, "its name": {"t0.dc1", "t1.dc1", 0, false}, "hosts, against its name": {"t1.dc1", "t0.dc1", 4, true}} {
		renamed := renamedBy(file("t0", "t1", "t1", c.hosts, c.addresses), file(c.tor0, c.tor1, c.tor0, c.hosts, c.addresses))
		if renamed["t1"] != c.tor1 || c.hosts > 0 && renamed["t0"] != c.tor0 {
			t.Errorf("by %s: %v", by, renamed)
		}
	}
}

func TestAnMLAGPairWithoutAddressesIsKnownByHostsWhoseNICsAreRenamedToo(t *testing.T) {
	const rows = "device,role,port,address,peer_device,peer_port\na,host,%[1]s0,,%[2]s,p1\na,host,%[1]s1,,%[3]s,p1\na,host,bond0,198.18.0.2,,\n%[2]s,switch,peer,,%[3]s,peer\n%[3]s,switch,peer,,,\n"
	from := must.Get(Parse(fmt.Appendf(nil, rows, "eth", "ta", "tb")))
	for _, names := range [][2]string{{"ta.dc1", "tb.dc1"}, {"x", "y"}} {
		if renamed := renamedBy(from, must.Get(Parse(fmt.Appendf(nil, rows, "ens1f", names[0], names[1])))); renamed["ta"] != names[0] || renamed["tb"] != names[1] {
			t.Errorf("%v: %v", names, renamed)
		}
	}
}

func TestARenamedToRIsKnownAfterMostOfItsHostsMoveToAnotherRack(t *testing.T) {
	file := func(tor0, tor1 string, moved int) *Topology {
		rows := fmt.Sprintf("device,role,port,address,peer_device,peer_port\n%s,switch,up,,%s,up\n%[1]s,switch,lo,198.19.0.1,,\n%[2]s,switch,lo,198.19.0.2,,\n", tor0, tor1)
		for n := range 5 {
			tor := tor1
			if n < moved {
				tor = tor0
			}
			rows += fmt.Sprintf("b%d,host,eth0,198.18.1.%[1]d,%s,p%[1]d\nc%[1]d,host,eth0,198.18.2.%[1]d,%[3]s,q%[1]d\n", n+1, tor0, tor)
		}
		return must.Get(Parse([]byte(rows)))
	}
	for _, names := range [][2]string{{"t0", "y"}, {"x", "y"}, {"t0.dc1", "t1.dc1"}} {
		for moved := range 5 {
			if renamed := renamedBy(file("t0", "t1", 0), file(names[0], names[1], moved)); renamed["t1"] != names[1] || names[0] != "t0" && renamed["t0"] != names[0] {
				t.Errorf("%v, with %d moved: %v", names, moved, renamed)
			}
		}
	}
}
