package collector

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
)

func TestFindingsAreAcknowledgedTogetherOrNotAtAll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	_, l := c.leader()
	var findings []api.Finding
	var ids []string
	for i := range 200 {
		f := api.Finding{ID: fmt.Sprint("f", i), Kind: api.Loss, State: api.Closed, LastSeen: time.Now()}
		f.LossRate = float64(i%101) / 1000
		findings, ids = append(findings, f), append(ids, f.ID)
	}
	c.must(l.Change(store.Change{Findings: findings}))
	ack := func(by string, ids ...string) error {
		return c.operator.Do(t.Context(), http.MethodPost, api.PathAcks, api.AckRequest{Findings: ids, By: by}, nil)
	}
	waiting := func() []api.Urgency {
		_, l := c.leader()
		o, _, err := l.overview(t.Context())
		c.must(err)
		return o.Ranking
	}
	for status, err := range map[int]error{http.StatusNotFound: ack("kim", "f1", "typo"), http.StatusBadRequest: ack("kim")} {
		if client.StatusOf(err) != status {
			t.Errorf("want %d, and got %v", status, err)
		}
	}
	if ranking := waiting(); len(ranking) != 200 || ranking[0].ID != "f100" {
		t.Fatalf("after refusals, the ranking is %v", ranking)
	}
	began := time.Now()
	c.must(ack("kim", ids[1:]...))
	t.Logf("199 acknowledgements took %v", time.Since(began))
	c.failOver()
	if ranking := waiting(); len(ranking) != 1 || ranking[0].ID != "f0" {
		t.Errorf("after a failover, the ranking is %v", ranking)
	}
}
