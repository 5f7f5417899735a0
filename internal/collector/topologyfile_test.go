package collector

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnEmptyTopologyFileStopsOnlyANodeThatNeedsIt(t *testing.T) {
	t.Parallel()
	for _, inUse := range []string{twoHosts, ""} {
		c, empty := startCluster(t, 1, inUse), filepath.Join(t.TempDir(), "topology.csv")
		c.must(os.WriteFile(empty, nil, 0o600))
		c.stop(c.nodes...)
		if err := c.nodes[0].ReadTopology(empty); (err == nil) != (inUse != "") {
			t.Errorf("with the topology %q: %v", inUse, err)
		}
	}
}
