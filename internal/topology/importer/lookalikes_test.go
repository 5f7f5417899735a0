package importer

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestDevicesAreNotTakenForWhatTheirNamesResemble(t *testing.T) {
	const cables = "Device A,Termination A,Device B,Termination B\n"
	managed := func(port string) string {
		return strings.ReplaceAll(cables+"web1,eno1,leaf1,xe-0/0/1\nweb2,eno1,leaf2,xe-0/0/1\nweb3,eno1,leaf3,xe-0/0/1\nleaf1,P,oob,1\nleaf2,P,oob,2\nleaf3,P,oob,3\n", "P", port)
	}
	for _, c := range []struct {
		file    string
		devices int
		note    string
	}{
		{"device,port,peer_device,peer_port\nweb1,eth0,leaf1,swp1\nweb1.staging,eno1,leaf1,swp2\n", 3, ""},
		{cables + "web1,eth0,leaf1,swp1\nweb1.staging,eno1,leaf1,swp2\n", 2, "web1 and web1.staging"},
		{managed("em0"), 6, "left out the management network: oob"},
		{managed("aux"), 7, "kept oob"},
		{cables + "pp-web1,eth0,leaf1,swp1\nweb2,frontend0,leaf1,frontend1\n", 3, ""},
	} {
		got, notes, err := Import([]string{"f.csv"}, func(string) ([]byte, error) { return []byte(c.file), nil }, Options{Hosts: regexp.MustCompile("web")})
		if err != nil || len(got.Devices) != c.devices || !strings.Contains(strings.Join(notes, "\n"), c.note) {
			t.Errorf("%v, %q, from\n%s", err, notes, c.file)
		}
	}
}

func TestNamesakesInLLDPAreToldApartByTheirChassis(t *testing.T) {
	chassis := func(name, id string) string {
		return fmt.Sprintf(`"chassis":[{"id":[{"value":%q}],"name":[{"value":%q}]}]`, id, name)
	}
	neighbour := func(port, peer, id, peerPort string) string {
		return fmt.Sprintf(`{"name":%q,%s,"port":[{"id":[{"type":"ifname","value":%q}]}]}`, port, chassis(peer, id), peerPort)
	}
	file := func(name, id string, neighbours ...string) string {
		return fmt.Sprintf(`{"local-chassis":[{%s}],"lldp":[{"interface":[%s]}]}`, chassis(name, id), strings.Join(neighbours, ","))
	}
	for _, c := range []struct {
		short, long, note string
		devices           int
	}{{"1", "2", "", 3}, {"1", "1", "", 2}, {"", "", "web1 and web1.staging", 2}} {
		own := map[string]string{
			"a.json": file("web1", c.short, neighbour("eno1", "leaf1", "9", "swp1")), "b.json": file("web1.staging", c.long, neighbour("eno2", "leaf1", "9", "swp2")),
		}
		seen := map[string]string{"l.json": file("leaf1", "9", neighbour("swp1", "web1", c.short, "eno1"), neighbour("swp2", "web1.staging", c.long, "eno2"))}
		for _, files := range []map[string]string{own, seen} {
			read := func(name string) ([]byte, error) { return []byte(files[name]), nil }
			got, notes, err := Import(slices.Sorted(maps.Keys(files)), read, Options{Hosts: regexp.MustCompile("web")})
			if err != nil || len(got.Devices) != c.devices || len(files) > 1 && !strings.Contains(strings.Join(notes, "\n"), c.note) {
				t.Errorf("%+v in %d files: %v, %q", c, len(files), err, notes)
			}
		}
	}
}
