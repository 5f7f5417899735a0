package collector

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/creds"
)

func TestOnlyFlagsAndFilesThatAreNotInUseGetANotice(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		n.TopologyFile, n.Options = filepath.Join(t.TempDir(), "topology.csv"), fleet.Options{MaxMbit: 10}
		c.must(os.WriteFile(n.TopologyFile, []byte(twoHosts), 0o600))
	}
	c.nodes[2].Options = fleet.Options{MaxMbit: 10, Profile: "standard", MTU: 1500} // the defaults
	c.start(c.nodes...)
	unused := func(what string) (count int) {
		for _, notice := range c.status().Notices {
			count += strings.Count(notice, what)
		}
		return count
	}
	c.leader()
	c.eventually("the topology is loaded after all offers", func() bool {
		c.request(creds.Operator, c.nodes[0], http.MethodPut, api.PathTopology, []byte(threeHosts))
		return unused("--topology") == 3
	})
	if n := unused("flags"); n != 0 {
		t.Errorf("%d nodes' flags are called unused", n)
	}
	for _, n := range c.nodes[:2] {
		c.must(os.WriteFile(n.TopologyFile, []byte(threeHosts), 0o600))
	}
	c.eventually("only the file that was not edited is unused", func() bool { return unused("--topology") == 1 && unused(c.nodes[2].Address) == 1 })
}

func TestRebuiltNodesChangeTheFlagsOnceMostHaveThemAndNeverTheTopology(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, threeHosts)
	for i, n := range c.nodes {
		c.eventually("all nodes are ready", func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.running.node.Ready() != nil })
		})
		c.stop(n)
		n.Dir, n.Topology, n.Options = t.TempDir(), c.parse(twoHosts), fleet.Options{MaxMbit: 200}
		c.start(n)
		c.eventually("the node's offer is taken", func() bool {
			return strings.Contains(strings.Join(c.status().Notices, ""), "--topology file of "+n.Address)
		})
		if s := c.status(); len(s.Agents) != 3 || (s.MaxMbit == 200) != (i > 0) {
			t.Errorf("with %d rebuilt, there are %d hosts and a limit of %g", i+1, len(s.Agents), s.MaxMbit)
		}
	}
}
