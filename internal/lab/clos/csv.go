package clos

import (
	"bytes"
	"encoding/csv"
	"net/netip"
	"slices"
)

// CSV returns the topology file that an operator would write for this fabric.
// An interface with two addresses has two rows.
func (c *Clos) CSV() []byte {
	rows := [][]string{{"device", "role", "port", "address", "peer_device", "peer_port"}}
	for _, d := range c.Devices {
		if d.Service {
			continue
		}
		role := "switch"
		if d.Tier == Host {
			role = "host"
		}
		add := func(port string, addrs []netip.Addr, peer, peerPort string) {
			if len(addrs) == 0 {
				rows = append(rows, []string{d.Name, role, port, "", peer, peerPort})
			}
			for _, a := range addrs {
				rows = append(rows, []string{d.Name, role, port, a.String(), peer, peerPort})
			}
		}
		if d.Tier != Host || len(d.Up) > 1 {
			add("lo", d.Addrs, "", "")
		}
		for _, id := range slices.Concat(d.Down, d.Up) {
			if l := c.Links[id]; !c.Serves(id) {
				add(l.Port, l.Addrs, c.Devices[l.To].Name, c.Links[id^1].Port)
			}
		}
	}
	var buf bytes.Buffer
	_ = csv.NewWriter(&buf).WriteAll(rows) // a Buffer takes every write
	return buf.Bytes()
}
