package watch

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/topology"
)

func TestAHostThatAnEarlierReleaseRenamedKeepsItsPaths(t *testing.T) {
	const doubt = "unknown; no_path 90-110"
	for name, test := range map[string]struct {
		swaps  []string
		a1, a3 string
	}{
		"another host renamed": {[]string{"b2,", "z2,"}, "harmed; f harmed", "clean"},
		"names swapped":        {[]string{"a1,", "a3,", "a3,", "a1,"}, "clean", "harmed; f harmed"},
		"racks renumbered": {
			[]string{"1,host", "3,host", "3,host", "1,host", "leaf1,", "leaf3,", "leaf3,", "leaf1,"}, doubt, doubt,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, leafSpine())
			r.runTo(200)
			r.change(store.Change{Findings: []api.Finding{r.lossOn("f", link("leaf1", "s1"), 100, 102)}})
			old, note := layoutOf(r.Topology), layoutNote(subjectOf(r.Digest))
			next, err := topology.Parse([]byte(strings.NewReplacer(test.swaps...).Replace(leafSpine())))
			r.must(err)
			r.Topology, r.Digest = next.After(r.Topology), "without a record of what it changed"
			r.runTo(300)
			old.DeviceIDs, old.LinkIDs = nil, nil
			r.unsaved[note] = old.encode()
			r.want("a1 a2", 90, 110, test.a1)
			r.want("a3 a2", 90, 110, test.a3)
		})
	}
}
