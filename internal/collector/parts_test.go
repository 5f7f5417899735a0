package collector

import (
	"context"
	"net/http"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/ingest"
)

func TestAnUploadInPartsIsSavedOnceAndWholeThroughFailovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	reports := reportsOf(1, 7)
	original, parts := reports[:1], reports[1:]
	parts[5].Replaces = []api.IDRange{{First: original[0].ID, Last: 1}}
	send := func(upload uint64, n int) error {
		return c.agent.UploadPart(t.Context(), api.Part{Upload: upload, N: n, Of: 3}, parts[2*n-2:2*n])
	}
	for n := 1; n <= 2; n++ {
		c.eventually("a part is taken", func() bool { return send(1, n) == nil })
		c.failOver()
	}
	c.eventually("a last part alone is refused", func() bool { return client.StatusOf(send(2, 3)) == http.StatusConflict })
	if saved := c.reports(); len(saved) > 0 {
		t.Fatalf("%d reports are saved before their upload is complete", len(saved))
	}
	c.eventually("the last part is taken", func() bool { return send(1, 3) == nil })
	c.failOver()
	for _, n := range []int{3, 1, 3} {
		c.eventually("a repeat is taken", func() bool { return send(1, n) == nil })
	}
	c.must(c.agent.Upload(t.Context(), original))
	saved := c.reports()
	if len(saved) != len(parts) {
		t.Fatalf("%d reports are saved, want %d", len(saved), len(parts))
	}
	for i, r := range saved {
		if r.ID != parts[i].ID {
			t.Errorf("report %d is %v, want %v", i, r.ID, parts[i].ID)
		}
	}
	for _, part := range []api.Part{{N: 1, Of: 1}, {Upload: 3, N: 2, Of: 1}, {Upload: 3, N: 1, Of: api.MaxParts + 1}} {
		if err := c.agent.UploadPart(t.Context(), part, original); client.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("%+v: %v", part, err)
		}
	}
}

func TestALastPartWhoseFateIsUnknownGets500(t *testing.T) {
	t.Parallel()
	c := &Collector{catchUps: ingest.NewBatcher[struct{}](t.Context())}
	go c.catchUps.Run(0, func(context.Context, []struct{}) (string, error) {
		return "", httpapi.Refuse(http.StatusServiceUnavailable, "this node is behind the leader")
	})
	if err := c.checkSaved(1); httpapi.StatusOf(err) != http.StatusInternalServerError || err == nil {
		t.Errorf("got %v", err)
	}
}

func TestAnUploadInPartsStaysItsHostsThroughASwapOfNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	reports := reportsOf(1, 2)
	send := func(n int) error {
		reports[n-1].Agent, reports[n-1].Hits, reports[n-1].Unheard = "a", nil, []api.Unheard{{Src: addrB, Dst: addrA}}
		return c.agent.UploadPart(t.Context(), api.Part{Upload: 1, N: n, Of: 2}, reports[n-1:n])
	}
	c.eventually("a part is taken", func() bool { return send(1) == nil })
	c.load("a,host", "b,host", "b,host", "a,host")
	if err := send(2); client.StatusOf(err) != http.StatusConflict {
		t.Fatalf("the last part got %v", err)
	}
	c.must(send(1))
	c.must(send(2))
	if saved := c.reports(); len(saved) != 2 || saved[0].Agent != "b" || saved[1].Agent != "b" {
		t.Errorf("saved %+v", saved)
	}
}
