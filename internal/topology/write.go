package topology

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"slices"

	"dropsight/internal/topology/table"
)

// Rows returns those of a clean file, with each cable stated from both ends.
// New gives them the same device and link ids.
func (t *Topology) Rows() (rows []Row) {
	for id, d := range t.Devices {
		role := RoleSwitch
		if d.Host {
			role = RoleHost
		}
		before, addrs := len(rows), maps.Clone(t.portAddrs[id])
		add := func(port, peerDevice, peerPort string) {
			row := Row{Device: d.Name, Role: role, Port: port, PeerDevice: peerDevice, PeerPort: peerPort}
			for _, a := range addrs[port] {
				row.Address, row.VRF = a.String(), t.addresses[a].vrf
				rows = append(rows, row)
			}
			if addrs[port] == nil {
				rows = append(rows, row)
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
		if len(rows) == before { // a device with no cable and no address still needs a row
			add("lo", "", "")
		}
	}
	return rows
}

// CSV writes the topology's Rows as a file.
func (t *Topology) CSV() []byte {
	records := [][]string{columns}
	for _, r := range t.Rows() {
		records = append(records, []string{r.Device, r.Role, r.Port, r.Address, r.PeerDevice, r.PeerPort, r.VRF})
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
