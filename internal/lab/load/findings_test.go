package load

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

func TestFindingsAreJudgedByLinkAndTime(t *testing.T) {
	csv, err := Topology(60)
	if err != nil {
		t.Fatal(err)
	}
	fabric, err := topology.Parse(csv)
	if err != nil {
		t.Fatal(err)
	}
	h := newHarm(played.NewFabric(fabric), 1e-4)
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
