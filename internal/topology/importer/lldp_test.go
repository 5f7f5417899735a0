package importer

import (
	"fmt"
	"slices"
	"testing"
)

func TestPortsThatShareADescriptionGoByTheirIDs(t *testing.T) {
	ports := map[string][2]string{"a.json": {"520", "servers"}, "b.json": {"521", "servers"}, "c.json": {"522", "xe-0/0/2"}}
	topo, _, err := Import([]string{"a.json", "b.json", "c.json"}, func(file string) ([]byte, error) {
		return fmt.Appendf(nil, `{"lldp": [{"interface": [{"name": "eno1", "chassis": [{"name": [{"value": "leaf1"}]}],
			"port": [{"id": [{"type": "local", "value": %q}], "descr": [{"value": %q}]}]}]}]}`,
			ports[file][0], ports[file][1]), nil
	}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, l := range topo.Links {
		if topo.Devices[l.To].Name == "leaf1" {
			got = append(got, l.ToPort)
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, []string{"520", "521", "xe-0/0/2"}) {
		t.Errorf("the switch has the ports %q", got)
	}
}
