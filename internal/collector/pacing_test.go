package collector

import (
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
)

func TestAnUploadOfManyReportsWaitsForTheLastOneAtEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		c.eventually("the format is in force", func() bool { return n.running.node.Format() >= store.Format7 })
	}
	upload := func(n *testNode, run uint64, want int) {
		agent, reports := client.New([]string{n.Address}, c.credentials(creds.Agent)), reportsOf(run, ingest.UnpacedRecords+1)
		c.eventually("the last part gets its answer", func() bool {
			err := agent.UploadPart(t.Context(), api.Part{Upload: run, N: 1, Of: 2}, reports[1:])
			if err == nil {
				err = agent.UploadPart(t.Context(), api.Part{Upload: run, N: 2, Of: 2}, reports[:1])
			}
			return client.StatusOf(err) == want && (err == nil) == (want == 0)
		})
	}
	upload(c.nodes[0], 9, 0)
	for _, n := range c.nodes { // a turn that outlasts the test, whichever node leads
		c.must(n.running.gate.Pacer.Admit(1, clock.Mono()+time.Hour))
	}
	for i, n := range c.nodes {
		upload(n, uint64(i+1), http.StatusTooManyRequests)
	}
	c.must(c.agent.Upload(t.Context(), reportsOf(10, 1)))
}
