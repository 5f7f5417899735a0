package topology

import (
	"bytes"
	"encoding/csv"
	"slices"
)

// CSV writes the topology as a clean file, with each cable stated from both ends.
// Parsing it gives the same device and link ids.
func (t *Topology) CSV() []byte {
	records := [][]string{columns}
	for _, d := range t.Devices {
		role := RoleSwitch
		if d.Host {
			role = RoleHost
		}
		addrs := map[string][]string{} // by port
		var numbered []string
		for _, a := range d.Addrs {
			for _, port := range t.addresses[a].ports {
				addrs[port] = append(addrs[port], a.String())
				numbered = append(numbered, port)
			}
		}
		before := len(records)
		add := func(port, peerDevice, peerPort string) {
			for _, a := range addrs[port] {
				records = append(records, []string{d.Name, role, port, a, peerDevice, peerPort})
			}
			delete(addrs, port)
		}
		for _, l := range d.Out {
			link := t.API(l)
			if addrs[link.FromPort] == nil {
				addrs[link.FromPort] = []string{""}
			}
			add(link.FromPort, link.ToDevice, link.ToPort)
		}
		slices.Sort(numbered)
		for _, port := range numbered {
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
