package load

import (
	"fmt"
	"slices"

	"dropsight/internal/lab/clos"
)

// Topology returns a topology file for collectors under test: racks of 20 hosts, pods of 70 racks, 16-way ECMP.
func Topology(hosts int) ([]byte, error) {
	if hosts < 2 || hosts > clos.MaxHosts {
		return nil, fmt.Errorf("a fleet has from 2 to %d hosts", clos.MaxHosts)
	}
	var racks []int
	for ; hosts > 0; hosts -= 20 {
		racks = append(racks, min(hosts, 20))
	}
	c, err := clos.New(clos.Spec{Hosts: [][][]int{slices.Collect(slices.Chunk(racks, 70))}, ECMP: 16, AggUplinks: 4})
	if err != nil {
		return nil, err
	}
	return c.CSV(), nil
}
