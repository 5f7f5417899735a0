package engine

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestASmallMTUIsReportedThoughNoProbeIsMissed(t *testing.T) {
	t.Parallel()
	n := newNet(1, 2)
	n.nodes[0].SetMTUs(map[netip.Addr]int{n.nodes[0].addr: 400})
	for _, nd := range n.nodes {
		nd.ReportSmallMTU()
		if n.run(tick); slices.Contains(nd.causes(), api.SmallMTU) != (nd.index == 0) {
			t.Errorf("node %d has the causes %v", nd.index, nd.causes())
		}
	}
}
