package importer

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestNetBoxDevicesOfOneNameInTwoSitesStayApart(t *testing.T) {
	const rows = "web1,eth0,leaf1,swp1,North,North\nweb2,eth0,leaf1,swp2,South,South\nleaf1,swp9,core,swp1,North,Hub\nleaf1,swp9,core,swp2,South,Hub\n"
	for _, header := range []string{
		"Device A,Termination A,Device B,Termination B,Site A,Site B\n", "side_a_device,side_a_name,side_b_device,side_b_name,side_a_site,side_b_site\n",
	} {
		read := func(string) ([]byte, error) { return []byte(header + rows), nil }
		got, notes, err := Import([]string{"cables.csv"}, read, Options{Hosts: regexp.MustCompile("^web")})
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"leaf1 (North)", "leaf1 (South)", "core"} {
			if d, ok := got.Named(name); !ok || len(got.Devices[d].Out) != 2 || !strings.Contains(notes[0], "several sites") {
				t.Errorf("%s is amiss in\n%s%q", name, got.CSV(), notes)
			}
		}
	}
}

func TestNetBoxDevicesOfOneNameAndTwoTenantsAreNotMergedUnsaid(t *testing.T) {
	for name, c := range map[string]struct{ columns, first, second, want string }{
		"in two racks":        {"Rack A,Rack B", "swp1,R1,R1", "swp2,R2,R2", "leaf1 (R2),switch"},
		"with their tenants":  {"Tenant A,Tenant B", "swp1,Red,Red", "swp1,Blue,Blue", "leaf1 (Blue),switch"},
		"on one port":         {"Tenant", "swp1,Red", "swp1,Blue", "several tenants have a device named leaf1"},
		"or one that is both": {"Tenant", "swp1,Red", "swp2,Blue", "several tenants have cables on it: leaf1"},
	} {
		file := "Device A,Termination A,Device B,Termination B," + c.columns +
			"\nweb1,eth0,leaf1," + c.first + "\nweb2,eth0,leaf1," + c.second + "\n"
		read := func(string) ([]byte, error) { return []byte(file), nil }
		got, notes, err := Import([]string{"cables.csv"}, read, Options{Hosts: regexp.MustCompile("^web")})
		result := fmt.Sprint(notes, err)
		if err == nil {
			result += string(got.CSV())
		}
		if !strings.Contains(result, c.want) {
			t.Errorf("%s: %s", name, result)
		}
	}
}
