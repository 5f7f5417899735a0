package importer

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

const twoCables = `leaf1,switch,swp1,,web1,eth0  leaf1,switch,swp2,,web2,eth0  web1,host,eth0,,leaf1,swp1  web2,host,eth0,,leaf1,swp2`

func TestLoopsAndManagementAreLeftOut(t *testing.T) {
	files{"a.dot": `graph { web1:eth0 -- leaf1:swp1; web2:eth0 -- leaf1:swp2; leaf1:swp45 -- leaf1:swp46
		leaf1:eth0 -- "oob-1":swp1; web1:eno9 -- "oob-1":swp2; web2:eno9 -- "oob-1":swp3 };`}.
		want(t, Options{}, twoCables, "loop cables on leaf1:swp45, leaf1:swp46", "management network: oob-1")
}

func TestAddressesAlone(t *testing.T) {
	files{"a.dot": `graph { web1:eth0 -- leaf1:swp1 }`, "b.csv": "Device;Port;Address\nWEB1;eth0;10.0.0.1/31\nleaf1;lo;10.9.0.1\n"}.
		want(t, Options{}, `leaf1,switch,lo,10.9.0.1,,  leaf1,switch,swp1,,web1,eth0  web1,host,eth0,10.0.0.1,leaf1,swp1`, "took web1")
}

func TestContainerlabCommands(t *testing.T) {
	files{"a.yml": `topology:
  nodes:
    leaf1: {kind: linux, exec: ["ip a add 10.0.0.254/24 dev br0"]}
    leaf2: {kind: linux, exec: ["ip a add 10.0.0.254/24 dev br0"]}
    web1:
      kind: linux
      exec:
        - sh -c 'ip link add bond0 type bond && ip link set eth1 master bond0; ip link set dev eth2 master bond0'
        - ip link add link bond0 name bond0.7 type vlan id 7
        - ip address add dev bond0.7 10.0.0.1/24
        - ip -6 addr replace fd00::1/64 nodad dev eth3
        - ip addr add $ADDRESS dev eth3
  links: [{endpoints: ["web1:eth1", "leaf1:eth1"]}, {endpoints: ["web1:eth2", "leaf2:eth1"]}, {endpoints: ["web1:eth3", "leaf2:eth2"]}]
`}.want(t, Options{}, `
		leaf1,switch,br0,10.0.0.254,,  leaf1,switch,eth1,,web1,eth1
		leaf2,switch,br0,10.0.0.254,,  leaf2,switch,eth1,,web1,eth2  leaf2,switch,eth2,,web1,eth3
		web1,host,eth1,10.0.0.1,leaf1,eth1  web1,host,eth2,10.0.0.1,leaf2,eth1  web1,host,eth3,fd00::1,leaf2,eth2`, "took web1")
}

// dump is what lldpd prints for neighbours written as "LOCAL_PORT NAME PORT". A name with colons is only a chassis id.
func dump(neighbours ...string) string {
	for i, n := range neighbours {
		f, field := strings.Fields(n), "name"
		if strings.Contains(f[1], ":") {
			field = "id"
		}
		neighbours[i] = fmt.Sprintf(`{"name": %q, "chassis": [{%q: [{"value": %q}]}], "port": [{"id": [{"type": "local", "value": %q}]}]}`, f[0], field, f[1], f[2])
	}
	return `{"lldp": [{"interface": [` + strings.Join(neighbours, ",") + `]}]}`
}

func TestLLDPNeighbours(t *testing.T) {
	const leaf = "swp1 web1 eth0"
	for note, f := range map[string]files{
		"took leaf1": {"leaf1.json": dump(leaf, leaf, "swp2 web2 eth0"), "web1.json": dump("eth0 leaf1 etp1"), "web2.json": dump("eth0 leaf1 etp2")},
		"nameless neighbour: 02:00:00:00:00:09 on leaf1:swp1": {"leaf1.json": dump("swp1 02:00:00:00:00:09 x", leaf, "swp2 web2 eth0")},
		"second neighbour: vm7 on leaf1:swp1":                 {"leaf1.json": dump("swp1 vm7 eth0", leaf, "swp2 web2 eth0"), "web1.json": dump("eth0 leaf1 swp1")},
		"neighbours seen on leaf1:swp3":                       {"leaf1.json": dump(leaf, "swp2 web2 eth0", "swp3 vm7 eth0", "swp3 vm8 eth0")},
		"loop cables on leaf1:swp8, leaf1:swp9":               {"leaf1.json": dump(leaf, "swp2 web2 eth0", "swp8 leaf1 swp9", "swp9 leaf1 swp8")},
	} {
		f.want(t, Options{}, twoCables, note)
	}
	files{"leaf1.json": dump(leaf, "swp2 web2 eth0", "swp2 vm8 eth0")}.want(t, Options{Exclude: regexp.MustCompile("^vm")}, twoCables, "took leaf1")
}

func TestAliasesAtBothEnds(t *testing.T) {
	files{
		"leaf1.json":  dump("Ethernet0 spine1 etp10", "Ethernet4 spine1 etp9"),
		"spine1.json": dump("Ethernet32 leaf1 etp2", "Ethernet100 leaf1 etp1"),
	}.want(t, Options{}, `
		leaf1,switch,Ethernet0,,spine1,Ethernet100  leaf1,switch,Ethernet4,,spine1,Ethernet32
		spine1,switch,Ethernet100,,leaf1,Ethernet0  spine1,switch,Ethernet32,,leaf1,Ethernet4`, "in the order of their ports")
}

func TestDumpsThatDisagreeAreRefused(t *testing.T) {
	f := files{"leaf1.json": dump("swp1 web1 eth0", "swp2 web2 eth0"), "web1.json": dump("eth0 leaf1 swp2")}
	if _, _, err := f.run(Options{}); err == nil || !strings.Contains(err.Error(), "web1:eth0 is cabled to leaf1:swp2 here") {
		t.Error(err)
	}
}

func TestSONiC(t *testing.T) {
	files{
		"t0/config_db.json": `{
			"DEVICE_METADATA": {"localhost": {"hostname": "sonic", "type": "ToRRouter"}},
			"PORT": {"Ethernet0": {"alias": "etp1"}, "Ethernet4": {"alias": "etp2", "admin_status": "down"}, "Ethernet8": {"alias": "etp3"}},
			"DEVICE_NEIGHBOR": {"Ethernet0": {"name": "n1", "port": "eth0"}, "Ethernet4": {"name": "n2", "port": "eth0"},
				"Ethernet8": {"name": "t1", "port": "etp9"}, "eth0": {"name": "m0", "port": "1"}},
			"DEVICE_NEIGHBOR_METADATA": {"n1": {"type": "Server", "lo_addr": "10.0.0.2/32", "lo_addr_v6": "::/0"},
				"t1": {"type": "LeafRouter", "lo_addr": "None"}, "m0": {"type": "MgmtToRRouter"}},
			"INTERFACE": {"Ethernet8": {}, "Ethernet8|10.1.0.0/31": {}},
			"VLAN_INTERFACE": {"Vlan10|10.0.0.1/24": {}},
			"MGMT_INTERFACE": {"eth0|192.0.2.1/24": {}}}`,
		"x.json": `{"DEVICE_METADATA": {"localhost": {"hostname": "t1"}}, "PORT": {"Ethernet32": {"alias": "etp9"}},
			"LOOPBACK_INTERFACE": {"Loopback0|FC00:1::32/128": {}}}`,
	}.want(t, Options{}, `
		n1,host,eth0,,t0,Ethernet0  n1,host,lo,10.0.0.2,,
		t0,switch,Ethernet0,,n1,eth0  t0,switch,Ethernet8,10.1.0.0,t1,Ethernet32  t0,switch,Vlan10,10.0.0.1,,
		t1,switch,Ethernet32,,t0,Ethernet8  t1,switch,Loopback0,fc00:1::32,,`, "t0:Ethernet4, which are shut down")
}

func TestASONiCSwitchsBGPPeerIsNotTakenForAHost(t *testing.T) {
	for _, session := range []string{
		`"BGP_NEIGHBOR": {"10.7.0.1": {"name": "X1"}}`,
		`"BGP_NEIGHBOR": {"Ethernet0": {}}`,
		`"BGP_NEIGHBOR": {"default|10.1.0.1": {}}, "INTERFACE": {"Ethernet0": {}, "Ethernet0|10.1.0.0/31": {}}`,
		`"BGP_NEIGHBOR": {"10.1.0.1": {}}, "PORTCHANNEL_MEMBER": {"PortChannel1|Ethernet0": {}}, "PORTCHANNEL_INTERFACE": {"PortChannel1|10.1.0.0/31": {}}`,
	} {
		for port, want := range map[string]string{"Ethernet1": "x1,switch,", "enp1s0": "x1,host,", "eth1": "hosts or switches: x1;"} {
			got, _, err := files{"t1.json": `{"DEVICE_METADATA": {}, "DEVICE_NEIGHBOR": {"Ethernet0": {"name": "x1", "port": "` + port + `"}}, ` + session + `}`}.run(Options{})
			if err != nil {
				got = err.Error()
			}
			if !strings.Contains(got, want) {
				t.Errorf("%s on %s: got %s", session, port, got)
			}
		}
	}
}

func TestNetBox(t *testing.T) {
	files{"a.csv": `side_a_device,side_a_type,side_a_name,side_b_device,side_b_type,side_b_name,status
web1,dcim.interface,eth0,leaf1,dcim.interface,swp1,connected
web2,dcim.interface,eth0,leaf1,dcim.interface,swp2,connected
web3,dcim.interface,eth0,leaf1,dcim.interface,swp3,planned
web1,dcim.powerport,1,pdu1,dcim.poweroutlet,1,connected
`}.want(t, Options{}, twoCables, "not marked connected, on web3:eth0")

	const export = `ID,Label,Termination A,Termination B,Status,Type,Device A,Device B
1,,eth0,swp1,Connected,DAC (Passive),web1,leaf1
2,#2,swp2,eth0,Connected,,leaf1,web2
3,,PSU1,7,Connected,,web1,pdu1
4,,swp9,Termination Z,Connected,,leaf1,
5,,swp10,"eth1,eth2",Connected,,leaf1,web9
`
	files{"a.csv": export}.want(t, Options{}, twoCables, "in line 5", "several terminations at one end, on web9:eth1,eth2")
	panelled := files{"a.csv": export + "6,,swp11,Port 1,Connected,,leaf1,PP-R1\n"}
	if _, _, err := panelled.run(Options{}); err == nil || !strings.Contains(err.Error(), "patch panel ports PP-R1:Port 1") {
		t.Error(err)
	}
	panelled.want(t, Options{Exclude: regexp.MustCompile("^PP")}, twoCables, "took leaf1")
}
