package importer

import (
	"regexp"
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
