package collector

import (
	"sync"
	"sync/atomic"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

func TestReportsOnStreamsAreListedOnceAcrossAFailover(t *testing.T) {
	t.Parallel()
	const agents = 4
	c := startCluster(t, 3, twoHosts)
	c.leader()
	var addresses []string
	for _, n := range c.nodes {
		c.crowd(n)
		addresses = append(addresses, n.Address)
	}
	var acknowledged [agents]atomic.Uint64
	var stopped atomic.Bool
	var uploading sync.WaitGroup
	stop := func() {
		stopped.Store(true)
		uploading.Wait()
	}
	defer stop()
	for i := range agents {
		agent := client.New(addresses, c.credentials(creds.Agent))
		uploading.Go(func() {
			defer agent.Close()
			for !stopped.Load() {
				id := api.ReportID{Run: uint64(i + 1), N: acknowledged[i].Load() + 1}
				if agent.Upload(t.Context(), []api.Report{{ID: id, Agent: "a"}}) == nil {
					acknowledged[i].Add(1)
				}
			}
		})
	}
	awaitMore := func() {
		for i := range agents {
			enough := acknowledged[i].Load() + 5
			c.eventually("an agent's reports are acknowledged", func() bool { return acknowledged[i].Load() >= enough })
		}
	}
	awaitMore()
	c.failOver()
	awaitMore()
	stop()

	listed := map[api.ReportID]int{}
	for _, saved := range c.reports() {
		listed[saved.ID]++
	}
	for i := range agents {
		for n := range acknowledged[i].Load() {
			if id := (api.ReportID{Run: uint64(i + 1), N: n + 1}); listed[id] != 1 {
				t.Errorf("%v is listed %d times", id, listed[id])
			}
		}
	}
}
