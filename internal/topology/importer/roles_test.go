package importer

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// hostsOf imports one file, and returns its hosts or the error.
func hostsOf(name, text string, o Options) string {
	t, _, err := Import([]string{name}, func(string) ([]byte, error) { return []byte(text), nil }, o)
	if err != nil {
		return err.Error()
	}
	var hosts []string
	for _, d := range t.Devices {
		if d.Host {
			hosts = append(hosts, d.Name)
		}
	}
	slices.Sort(hosts)
	return strings.Join(hosts, " ")
}

func TestRolesInDOT(t *testing.T) {
	const racks = `a:eth1 -- l1:p1; b:eth1 -- l2:p1; `
	for _, test := range []struct{ graph, want string }{
		{racks + `l1:p9 -- l2:p9`, "a b"},
		{racks + `dc1_gpu7:p1 -- l1:p2; dc1_gpu7:p2 -- l2:p2`, "a b dc1_gpu7"},
		{racks + `x:ens1 -- l1:p2; x:ens2 -- l2:p2`, "a b x"},
		{racks + `x [os="generic/ubuntu2204"]; x:p1 -- l1:p2; x:p2 -- l2:p2`, "a b x"},
		{racks + `x:swp1 -- l1:p2; x:swp2 -- l2:p2`, "a b"},
		{racks + `l1:p9 -- l2:p9; l1:p8 -- leaf3:p8`, "a b"},
		{racks + `subgraph s { node [function=host]; x } y [function=spine]; x:p1 -- l1:p2; x:p2 -- l2:p2; y:p1 -- l1:p3; y:p2 -- l2:p3`, "a b x"},
		{racks + `x:p1 -- l1:p2; x:p2 -- l2:p2`, "cannot tell whether these are hosts or switches: x; give --hosts"},
		{racks + `server_leaf:p1 -- l1:p2; server_leaf:p2 -- l2:p2`, "cannot tell whether these are hosts or switches: server_leaf;"},
		{`a:eth1 -- storage1:p1; b:eth1 -- storage1:p2`, "cannot tell whether these are hosts or switches: storage1;"},
		// One image for everything says nothing.
		{`node [os=debian]; leaf1; leaf2; x; ` + `a:p -- leaf1:p1; b:p -- leaf2:p1; x:p1 -- leaf1:p2; x:p2 -- leaf2:p2`, "cannot tell whether these are hosts or switches: x;"},
	} {
		if got := hostsOf("a.dot", "graph {"+test.graph+"};", Options{}); got != test.want && (!strings.HasPrefix(test.want, "cannot") || !strings.HasPrefix(got, test.want)) {
			t.Errorf("%s: got %q, want %q", test.graph, got, test.want)
		}
	}
	if got := hostsOf("a.dot", "graph {"+racks+"x:p1 -- l1:p2; x:p2 -- l2:p2}", Options{Hosts: regexp.MustCompile("^[abx]$")}); got != "a b x" {
		t.Errorf("with --hosts: %s", got)
	}
}

func TestRolesInContainerlab(t *testing.T) {
	for node, want := range map[string]string{
		`kind: linux, image: "ghcr.io/x/network-multitool"`:                 "a b x",
		`kind: linux, exec: ["ip link add bond0 type bond"]`:                "a b x",
		`kind: linux, group: servers`:                                       "a b x",
		`kind: linux, image: "quay.io/frrouting/frr:9"`:                     "a b",
		`kind: linux, sysctls: {net.ipv4.ip_forward: 1}`:                    "a b",
		`kind: linux, image: frr, labels: {role: server}`:                   "a b x",
		`kind: arista_ceos`:                                                 "a b",
		`kind: linux, image: alpine, binds: ["x/daemons:/etc/frr/daemons"]`: "a b",
		`kind: linux`: "cannot",
	} {
		got := hostsOf("a.yml", `topology:
  nodes: {l1: {kind: srl}, sw2: {kind: linux, group: hosts}, a: {kind: linux}, b: {kind: linux}, x: {`+node+`}}
  links:
    - endpoints: ["a:eth1", "l1:e1-1"]
    - endpoints: ["b:eth1", "sw2:eth1"]
    - endpoints: ["x:eth1", "l1:e1-2"]
    - endpoints: ["x:eth2", "sw2:eth2"]
`, Options{})
		if got != want && (want != "cannot" || !strings.Contains(got, "switches: x;")) {
			t.Errorf("%s: got %q, want %q", node, got, want)
		}
	}
}

func TestARouterInAGroupOfHostsIsNoHost(t *testing.T) {
	csv, _, err := files{"a.yml": `topology:
  nodes: {pc1: {group: hosts}, inet: {group: hosts}, edge: {group: hosts, exec: [sysctl -w net.ipv4.ip_forward=1]}}
  links: [{endpoints: ["pc1:eth1", "edge:eth1"]}, {endpoints: ["inet:eth1", "edge:eth2"]}]`}.run(Options{})
	if err != nil || !strings.Contains(csv, "edge,switch") {
		t.Errorf("%v: %s", err, csv)
	}
}
