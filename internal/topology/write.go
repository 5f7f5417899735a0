package topology

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"slices"

	"dropsight/internal/topology/table"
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
				records = append(records, []string{d.Name, role, port, a.String(), peerDevice, peerPort, t.addresses[a].vrf})
			}
			if addrs[port] == nil {
				records = append(records, []string{d.Name, role, port, "", peerDevice, peerPort, ""})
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
			records = append(records, []string{d.Name, role, "lo", "", "", "", ""})
		}
	}
	if last := len(columns) - 1; !slices.ContainsFunc(records[1:], func(r []string) bool { return r[last] != "" }) {
		for i := range records {
			records[i] = records[i][:last] // without VRFs there is no such column
		}
	}
	var out bytes.Buffer
	_ = csv.NewWriter(&out).WriteAll(records) // a buffer takes everything
	return out.Bytes()
}

// CheckSize fails if Parse would refuse the topology's CSV, which can be twice as long as the file that it came from.
func (t *Topology) CheckSize() error {
	const how = "with each cable stated from both ends, %w"
	switch text := t.CSV(); {
	case len(text) > MaxSize:
		return fmt.Errorf(how, ErrTooLarge)
	case bytes.Count(text, []byte("\n"))-1 > table.MaxRows:
		return fmt.Errorf(how, table.ErrTooManyRows)
	}
	return nil
}
