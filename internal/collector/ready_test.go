package collector

import (
	"strings"
	"sync/atomic"
	"testing"
)

// announcing returns the latest message of the node's runs from now on.
func announcing(n *testNode) func() string {
	var latest atomic.Value
	latest.Store("")
	n.extend = func(c *Collector) { c.Announce(func(state string) { latest.Store(state) }) }
	return func() string { return latest.Load().(string) }
}

func TestANodeIsReadyOnceTheGroupCanCountOnIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, twoHosts)
	first := c.nodes[0]
	said := announcing(first)
	ready := func() bool { return strings.HasSuffix(said(), "READY=1") }
	c.start(first)
	c.eventually("the first node of a new group lets the others be started", ready)
	c.start(c.nodes[1:]...)
	c.eventually("all have the data", func() bool {
		return first.running.node.Ready() == nil && c.nodes[1].running.node.Ready() == nil && c.nodes[2].running.node.Ready() == nil
	})

	c.stop(c.nodes...)
	said = announcing(first)
	c.start(first)
	c.eventually("a node alone says what it waits for", func() bool { return strings.Contains(said(), "waiting") || ready() })
	if ready() {
		t.Fatal("one node of three is ready")
	}
	c.start(c.nodes[1:]...)
	c.eventually("it is ready with the others", ready)
}
