package load

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

func noisyFabric(t *testing.T, seed uint64) *harm {
	t.Helper()
	csv, err := Topology(60)
	if err != nil {
		t.Fatal(err)
	}
	fabric, err := topology.Parse(csv)
	if err != nil {
		t.Fatal(err)
	}
	return newHarm(played.NewFabric(fabric), 1e-4, seed)
}

func TestFindingsAreJudgedByLinkAndTime(t *testing.T) {
	h := noisyFabric(t, 1)
	second := func(n time.Duration) api.Instant { return api.Instant(0).Add(n * time.Second) }
	names := func(id string, fault, evidence, seen time.Duration) sighting {
		link, _, _ := h.fault(second(fault))
		return sighting{api.Finding{ID: id, Kind: api.Loss, Link: new(h.API(link)), From: second(evidence), Until: second(evidence + 1)}, second(seen)}
	}
	got := h.judge([]sighting{
		names("right", 40, 40, 43), names("right", 40, 40, 49), names("late", 50, 50, 66), names("wrong time", 60, 65, 67), names("wrong link", 10, 70, 72),
	}, second(5), second(86))
	if got.Played != 4 || got.Named.Max != 3000 || len(got.Missed) != 3 || len(got.False) != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestStandingFaultsAreJudgedByTheirLoss(t *testing.T) {
	h := noisyFabric(t, 2)
	if err := h.stand(Standing{Links: 4, Least: 1e-5, Most: 1e-2}); err != nil {
		t.Fatal(err)
	}
	pages := func(fault int, state api.State) sighting {
		link := h.API(h.standing[fault])
		f := api.Finding{ID: fmt.Sprint(fault), Kind: api.Loss, Link: &link, State: state, Severity: api.Critical}
		return sighting{Finding: f}
	}
	got := h.judge([]sighting{pages(2, api.Open), pages(3, api.Open)}, 0, 0)
	if got.Standing.Paged != 2 || len(got.Standing.Wrong)+len(got.False) > 0 {
		t.Errorf("the right pages gave %+v", got)
	}
	got = h.judge([]sighting{pages(0, api.Open), pages(3, api.Open), pages(3, api.Closed)}, 0, 0)
	if len(got.Standing.Wrong) != 3 {
		t.Errorf("a false page, a missing one and a closed one gave %+v", got)
	}
}
