package watch

import (
	"net/netip"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestAFindingWithoutAPlaceKeepsItsBearingAfterALoad(t *testing.T) {
	const c1 = "c1,host,eth0,198.18.1.3,leaf1,c"
	for name, later := range map[string]string{
		"renamed switches": strings.ReplaceAll(leafSpine(c1), "leaf", "tor"),
		"a moved host":     leafSpine("c1,host,eth0,198.18.1.3,leaf3,c"),
		"a host that left": leafSpine(),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, leafSpine(c1))
			tuple := api.Tuple{Src: netip.MustParseAddr("198.18.1.3"), Dst: netip.MustParseAddr("198.18.3.1")}
			r.change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Unknown, State: api.Closed, Tuples: []api.Tuple{tuple}, Started: at(45), LastSeen: at(47)}}})
			r.runTo(100)
			r.load(later)
			r.runTo(200)
			r.want("a1 a2", 40, 50, "unknown; f maybe")
			r.want("a2 b2", 40, 50, "clean")
		})
	}
}
