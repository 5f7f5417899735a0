package topology_test

import (
	"slices"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

func BenchmarkFortyThousand(b *testing.B) {
	spec := clos.Tessaloop()
	spec.Hosts = slices.Repeat(spec.Hosts, 10)
	c, err := clos.New(spec)
	if err != nil {
		b.Fatal(err)
	}
	file := c.CSV()
	parse := func(b *testing.B) *topology.Topology {
		t, err := topology.Parse(file)
		if err != nil {
			b.Fatal(err)
		}
		return t
	}
	b.Run("Parse", func(b *testing.B) {
		for b.Loop() {
			parse(b)
		}
	})
	b.Run("Stages", func(b *testing.B) {
		t := parse(b)
		src := c.Devices[c.Agents[0]].Addrs[0]
		for i := 0; b.Loop(); i++ {
			t.Stages(src, c.Devices[c.Agents[i*7919%len(c.Agents)]].Addrs[0])
		}
	})
}
