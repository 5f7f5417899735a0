package importer

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type files map[string]string

func (f files) run(o Options) (csv, notes string, err error) {
	t, said, err := Import(slices.Sorted(maps.Keys(f)), func(name string) ([]byte, error) { return []byte(f[name]), nil }, o)
	if err != nil {
		return "", "", err
	}
	rows := strings.Fields(string(t.CSV()))[1:]
	slices.Sort(rows)
	return strings.Join(rows, " "), strings.Join(said, "\n"), nil
}

func (f files) want(t *testing.T, o Options, rows string, notes ...string) {
	t.Helper()
	got, said, err := f.run(o)
	if want := strings.Join(strings.Fields(rows), " "); err != nil || got != want {
		t.Fatalf("got %v and\n%s\nwant\n%s", err, got, want)
	}
	for _, note := range notes {
		if !strings.Contains(said, note) {
			t.Errorf("the notes lack %q:\n%s", note, said)
		}
	}
	if len(notes) == 0 && said != "" {
		t.Errorf("unexpected notes:\n%s", said)
	}
}

const ptm = "\ufeff" + `graph "dc 1" {
	graph [hostidtype="hostname", LLDP="match_type=ifname"];
	"leaf1" [function="leaf" memory="768" address="10.9.0.1 fd00::1"]
	"db1" [function="host"]
	"oob" [function="oob-switch"]
	subgraph rack1 {
		"db1":"eth1" -- "leaf1":"swp1"; // cabled in March
		"db2:eth1" -- "leaf1:swp2"
	}
	"leaf1":"eth0" -- "oob":"swp1"
}`

func TestDOT(t *testing.T) {
	files{"topology.dot": ptm}.want(t, Options{}, `
		db1,host,eth1,,leaf1,swp1  db2,host,eth1,,leaf1,swp2
		leaf1,switch,lo,10.9.0.1,,  leaf1,switch,lo,fd00::1,,  leaf1,switch,swp1,,db1,eth1  leaf1,switch,swp2,,db2,eth1`,
		"took db2 for hosts", "no address for db1, db2")
}

func TestDOTWithAddresses(t *testing.T) {
	files{
		"cables.gv":     `graph { a:eth0 -- leaf:swp1; b:eth0 -- leaf:swp2; leaf:swp9 -- spine:e }`,
		"addresses.csv": "device,role,port,address,peer_device,peer_port\na,host,eth0,10.0.0.1/31,,\nleaf,switch,lo,10.9.0.1,,\nspine,switch,lo,10.9.0.2,,\n",
	}.want(t, Options{Hosts: regexp.MustCompile("^[ab]$"), Exclude: regexp.MustCompile("^b:eth0$")}, `
		a,host,eth0,10.0.0.1,leaf,swp1
		leaf,switch,lo,10.9.0.1,,  leaf,switch,swp1,,a,eth0  leaf,switch,swp9,,spine,e
		spine,switch,e,,leaf,swp9  spine,switch,lo,10.9.0.2,,`)
}

func TestContainerlab(t *testing.T) {
	files{"dc.clab.yml": `name: dc
topology:
  defaults: {kind: nokia_srlinux}
  groups:
    racked: {kind: linux, labels: {role: server}}
  nodes:
    leaf:
    frr: {kind: linux, group: spine, labels: {level: 3}}
    db:
      group: racked
      exec: ["ip link set eth1 up", "ip -6 addr add fd00::5/64 dev eth1"]
  links:
    - endpoints: ["leaf:e1-1", "db:eth1"]
      ipv4: ["", "10.0.0.5/31"]
    - type: veth
      endpoints:
        - {node: leaf, interface: ethernet-1/9, ipv4: 10.1.0.0/31}
        - {node: frr, interface: eth1, ipv6: "fd00:1::1/127"}
    - endpoints: ["frr:eth2", "host:frr-eth2"]
    - {type: dummy, endpoint: {node: leaf, interface: e1-3}}
`}.want(t, Options{}, `
		db,host,eth1,10.0.0.5,leaf,e1-1  db,host,eth1,fd00::5,leaf,e1-1
		frr,switch,eth1,fd00:1::1,leaf,ethernet-1/9
		leaf,switch,e1-1,,db,eth1  leaf,switch,ethernet-1/9,10.1.0.0,frr,eth1`)
}

func TestLLDP(t *testing.T) {
	const toLeaf = `"chassis": [{"name": [{"value": "leaf.example.com"}], "mgmt-ip": [{"value": "192.0.2.9"}, {"value": "fe80::9"}],
		"capability": [{"type": "Bridge", "enabled": true}, {"type": "Station", "enabled": false}]}]`
	files{
		"dumps/1.json": `{"local-chassis": [{"chassis": [{"name": [{"value": "db1"}], "capability": [{"type": "Station", "enabled": true}]}]}]}
			{"lldp": [{"interface": [{"name": "eth0", "via": "LLDP", ` + toLeaf + `, "port": [{"id": [{"type": "ifname", "value": "swp1"}]}]}]}]}
			[{"ifname": "lo", "addr_info": [{"local": "127.0.0.1", "scope": "host"}, {"local": "10.53.53.53", "scope": "global"}]},
			 {"ifname": "eth0", "master": "bond0", "addr_info": []},
			 {"ifname": "bond0.7", "link": "bond0", "addr_info": [{"local": "10.0.0.1", "scope": "global"}]},
			 {"ifname": "docker0", "addr_info": [{"local": "172.17.0.1", "scope": "global"}]}]`,
		"dumps/leaf.json": `{"lldp": [{"interface": [
			{"name": "swp1", "chassis": [{"name": [{"value": "db1"}], "mgmt-ip": [{"value": "192.0.2.1"}]}],
			 "port": [{"id": [{"type": "mac", "value": "02:00:00:00:00:01"}], "descr": [{"value": "eth0"}]}]},
			{"name": "swp2", "chassis": [{"name": [{"value": "db2"}], "mgmt-ip": [{"value": "10.0.0.2"}]}],
			 "port": [{"id": [{"type": "local", "value": "517"}], "descr": [{"value": "eno1"}]}]}]}]}
			[{"ifname": "lo", "addr_info": [{"local": "10.9.0.1", "scope": "global"}, {"local": "10.53.53.53", "scope": "global"}]}]`,
	}.want(t, Options{}, `
		db1,host,bond0.7,10.0.0.1,,  db1,host,eth0,,leaf.example.com,swp1
		db2,host,eno1,,leaf.example.com,swp2  db2,host,lo,10.0.0.2,,
		leaf.example.com,switch,lo,10.9.0.1,,  leaf.example.com,switch,swp1,,db1,eth0  leaf.example.com,switch,swp2,,db2,eno1`,
		"took db2 for hosts", "took leaf.example.com for switches", "only a management address is known for db2")
}

func TestErrors(t *testing.T) {
	for want, f := range map[string]files{
		"a.txt: unknown format":                       {"a.txt": ""},
		"a.dot: not a DOT graph":                      {"a.dot": "graph {"},
		"must join two ports":                         {"a.dot": "graph { a -- b }"},
		"b.dot: c:1 is cabled to b:1 here, but a.d":   {"a.dot": "graph { a:1 -- b:1 }", "b.dot": "graph { c:1 -- b:1 }"},
		"no topology.nodes":                           {"a.yml": "services: {}"},
		`a.yml: line 3: node "b" is not in`:           {"a.yml": "topology:\n  nodes: {a: }\n  links: [{endpoints: ['a:1', 'b:1']}]"},
		"a.json: not the output of `lldpcli -f json0": {"a.json": `{"lldp": {"interface": {"eth0": {}}}}`},
		"choose Export > All Data":                    {"a.csv": "ID,Termination A,Termination B\n1,eth0,swp1\n"},
		`line 2: the status "active"`:                 {"a.csv": "Device A,Termination A,Device B,Termination B,Status\na,1,b,1,Active\n"},
		"line 1: the header lacks port":               {"a.csv": "device,address\n"},
		"gives no hostname":                           {"config_db.json": `{"DEVICE_METADATA": {}}`},
		"named leaf1, and so is a/leaf1.json":         {"a/leaf1.json": dump(), "b/leaf1.json": dump()},
		"from one device":                             {"a.json": `{"lldp": [{}]} {"lldp": [{}]}`},
	} {
		if _, _, err := f.run(Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
