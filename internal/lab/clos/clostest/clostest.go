// Package clostest gives tests the topologies of Clos fabrics.
package clostest

import (
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

// Topology returns the fabric as collectors would read it from its file.
func Topology(t testing.TB, spec clos.Spec) *topology.Topology {
	t.Helper()
	c, err := clos.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	topo, err := topology.Parse(c.CSV())
	if err != nil {
		t.Fatal(err)
	}
	return topo
}
