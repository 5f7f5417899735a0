package discover

import (
	"net/netip"

	"dropsight/internal/topology"
)

// A Newcomer is a host that has yet to be placed.
type Newcomer struct {
	Name string
	Addr netip.Addr
}

// WithNewcomers adds hosts, under Unplaced, to a topology that has come from a Map.
func WithNewcomers(t *topology.Topology, newcomers []Newcomer) (*topology.Topology, error) {
	rows := t.Rows()
	for _, h := range newcomers {
		port := topology.UnknownPort(h.Name)
		rows = append(rows,
			topology.Row{
				Device: h.Name, Role: topology.RoleHost, Port: "nic", Address: h.Addr.String(),
				PeerDevice: Unplaced, PeerPort: port,
			},
			topology.Row{Device: Unplaced, Role: topology.RoleSwitch, Port: port})
	}
	return topology.New(rows)
}

// UnplacedAmong returns those of some hosts' addresses that hang on a made-up switch.
func UnplacedAmong(t *topology.Topology, hosts map[netip.Addr]bool) (unplaced []netip.Addr) {
	for id, d := range t.Devices {
		if d.Host && hosts[d.Addrs[0]] && !Placed(t, topology.DeviceID(id)) {
			unplaced = append(unplaced, d.Addrs[0])
		}
	}
	return unplaced
}

// Placed reports whether a host is under a switch that traces have shown.
func Placed(t *topology.Topology, host topology.DeviceID) bool {
	return Found(t, t.Devices[host].Out[0])
}

// Found reports whether traces have shown a link. A made-up switch has no address.
func Found(t *topology.Topology, l topology.LinkID) bool {
	return len(t.Devices[t.Links[l].From].Addrs) > 0 && len(t.Devices[t.Links[l].To].Addrs) > 0
}
