package topology

import (
	"bytes"
	"encoding/csv"
	"maps"
	"slices"
)

// CSV writes the topology as a clean file, with each cable stated from both ends.
// Parsing it gives the same device and link ids.
func (t *Topology) CSV() []byte {
	records := [][]string{columns}
	for id, d := range t.Devices {
		role := RoleSwitch
		if d.Host {
			role = RoleHost
		}
		before, addrs := len(records), maps.Clone(t.portAddrs[id])
		add := func(port, peerDevice, peerPort string) {
			for _, a := range addrs[port] {
				records = append(records, []string{d.Name, role, port, a.String(), peerDevice, peerPort})
			}
			if addrs[port] == nil {
				records = append(records, []string{d.Name, role, port, "", peerDevice, peerPort})
			}
			delete(addrs, port)
		}
		for _, l := range d.Out {
			link := t.API(l)
			add(link.FromPort, link.ToDevice, link.ToPort)
		}
		for _, port := range slices.Sorted(maps.Keys(addrs)) {
			add(port, "", "")
		}
		if len(records) == before { // a device with no cable and no address still needs a row
			records = append(records, []string{d.Name, role, "lo", "", "", ""})
		}
	}
	var out bytes.Buffer
	_ = csv.NewWriter(&out).WriteAll(records) // a buffer takes everything
	return out.Bytes()
}
