package pauses

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Host b hangs off both ToRs.
const fabric = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.1,tor1,p1
b,host,eth0,198.18.0.2,tor1,p2
b,host,eth1,198.18.0.3,tor2,p2
c,host,eth0,198.18.0.4,tor2,p1
tor1,switch,up,198.19.0.1,spine,p1
tor2,switch,up,198.19.0.2,spine,p2
spine,switch,lo,198.19.0.3,,
`

func TestOrders(t *testing.T) {
	topo, err := topology.Parse([]byte(fabric))
	if err != nil {
		t.Fatal(err)
	}
	for orders, want := range map[string]string{
		"pause":                               "a b c",
		"pause A a":                           "a",
		"pause tor1":                          "a b",
		"pause; resume tor1":                  "c",
		"pause; resume tor1; pause a":         "a c",
		"pause; resume a; pause":              "a b c",
		"pause tor1; resume a":                "b",
		"pause tor1; resume a; pause tor1":    "a b",
		"pause tor1 tor2; resume tor1":        "b c",
		"pause a c; resume tor1":              "c",
		"resume b; pause tor2":                "b c",
		"pause tor1; resume a; resume tor1":   "",
		"pause c; pause; resume tor1; resume": "",
	} {
		var s Set
		for order := range strings.SplitSeq(orders, ";") {
			words := strings.Fields(order)
			if s, err = s.Apply(topo, api.PauseRequest{Resume: words[0] == "resume", Devices: words[1:]}, time.Time{}); err != nil {
				t.Fatal(err)
			}
		}
		var got []string
		for host := range s.Hosts(topo) {
			got = append(got, topo.Devices[host].Name)
		}
		if slices.Sort(got); strings.Join(got, " ") != want || want == "" && len(s) > 0 {
			t.Errorf("%s: %v are paused by %+v, want %q", orders, got, s, want)
		}
	}
	for _, name := range []string{"spine", "nobody", ""} {
		if _, err := (Set{{}}).Apply(topo, api.PauseRequest{Resume: true, Devices: []string{name}}, time.Time{}); err == nil {
			t.Errorf("resumed %q", name)
		}
	}
	if s, err := (Set{{Device: "retired"}}).Apply(topo, api.PauseRequest{Resume: true, Devices: []string{"retired"}}, time.Time{}); err != nil || len(s) > 0 {
		t.Errorf("a host that has left the topology: %v, %v", s, err)
	}
}
