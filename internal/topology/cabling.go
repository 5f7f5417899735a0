package topology

import "dropsight/internal/api"

// CablingOf returns rows as the API has them.
func CablingOf(rows []Row) *api.Cabling {
	c := &api.Cabling{Rows: make([]api.CablingRow, len(rows))}
	for i, r := range rows {
		c.Rows[i] = api.CablingRow{
			Device: r.Device, Role: r.Role, Port: r.Port, Address: r.Address,
			PeerDevice: r.PeerDevice, PeerPort: r.PeerPort, VRF: r.VRF,
		}
	}
	return c
}

// FromCabling is New for rows as the API has them.
func FromCabling(c *api.Cabling) (*Topology, error) {
	rows := make([]Row, len(c.Rows))
	for i, r := range c.Rows {
		rows[i] = Row{
			Device: r.Device, Role: r.Role, Port: r.Port, Address: r.Address,
			PeerDevice: r.PeerDevice, PeerPort: r.PeerPort, VRF: r.VRF,
		}
	}
	return New(rows)
}
