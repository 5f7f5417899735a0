package collector

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// tracer is an agent on a fabric of two spines. The third byte of its address is its rack.
type tracer struct {
	addr       netip.Addr
	beat       api.Heartbeat
	assignment *api.Assignment
}

func newTracer(rack, n int) *tracer {
	addr := netip.AddrFrom4([4]byte{198, 18, byte(rack), byte(10 + n)})
	hb := api.Heartbeat{Hostname: fmt.Sprintf("h%d%d", rack, n), Addresses: []netip.Addr{addr}, Run: uint64(rack*10 + n)}
	return &tracer{addr: addr, beat: hb}
}

func pathOf(task api.TraceTask) api.Path {
	leaf := func(host netip.Addr) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 1, host.As4()[2]}) }
	from, to := leaf(task.Tuple.Src), leaf(task.Tuple.Dst)
	if from == to {
		return api.Path{Asked: task.Ask, Hops: []netip.Addr{from}}
	}
	spine := netip.AddrFrom4([4]byte{198, 19, 2, byte(1 + task.Tuple.SrcPort%2)})
	return api.Path{Asked: task.Ask, Hops: []netip.Addr{from, spine, to}}
}

func (a *tracer) step(c *cluster) {
	reply, err := c.agent.Heartbeat(c.Context(), &a.beat)
	if err != nil {
		return // there may be no leader
	}
	if a.beat.Results = nil; reply.Assignment != nil {
		a.assignment, a.beat.Assignment = reply.Assignment, reply.Assignment.Version
	}
	for _, task := range reply.Tasks {
		result := api.TaskResult{ID: task.ID}
		for _, trace := range task.Traces {
			result.Paths = append(result.Paths, pathOf(trace))
		}
		a.beat.Results = append(a.beat.Results, result)
	}
}

func (a *tracer) probesAcrossSpines() bool {
	across := func(s api.Share) bool { return s.Hops == 3 && s.Rate > 0 }
	return a.assignment != nil && slices.ContainsFunc(a.assignment.Sources[0].Shares, across)
}

func TestTheCablingIsFoundAndKeptUntilAFileIsLoaded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	var agents []*tracer
	for n := range 16 {
		agents = append(agents, newTracer(1+n%2, n/2))
	}
	var found *topology.Topology
	awaitCables := func(want int) {
		c.eventually(fmt.Sprint(want, " cables are in use"), func() bool {
			for _, a := range agents {
				a.step(c)
			}
			time.Sleep(100 * time.Millisecond)
			var cabling api.Cabling
			if c.viewer.Do(t.Context(), http.MethodGet, api.PathObservedTopology, nil, &cabling) != nil {
				return false
			}
			var err error
			found, err = topology.FromCabling(&cabling)
			c.must(err)
			idle := func(a *tracer) bool { return !a.probesAcrossSpines() }
			return len(found.Links) == 2*want && !slices.ContainsFunc(agents, idle)
		})
	}
	awaitCables(16 + 4)

	c.failOver()
	agents = append(agents, newTracer(2, 9))
	awaitCables(17 + 4)
	_, l := c.leader()
	before := l.manager.Scope().Topology
	if leaf := found.API(found.Uplinks(agents[16].addr)[0]).ToDevice; leaf != "198.19.1.2" {
		t.Errorf("the newcomer is under %s", leaf)
	}

	rename := strings.NewReplacer("198.19.1.1,switch", "leaf1,switch", ",198.19.1.1,unknown", ",leaf1,unknown")
	file := rename.Replace(string(found.CSV()))
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(file), nil))
	_, l = c.leader()
	if renamed := topology.Renamed(before, l.manager.Scope().Topology); renamed["198.19.1.1"] != "leaf1" {
		t.Errorf("the file renames %v", renamed)
	}
	if _, err := c.agent.Heartbeat(t.Context(), &newTracer(1, 9).beat); err == nil {
		t.Error("a host that the file lacks is let in")
	}
}
