package identity

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

func (rec Record) copied() (copied Record) {
	if err := json.Unmarshal(must.Get(json.Marshal(rec)), &copied); err != nil {
		panic(err)
	}
	return copied
}

// The restored group's clock is behind, so its revisions are lower than the lost ones.
func TestMergedCopiesGiveEachHostsLastDecision(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	moment := Moment{Now: time.Unix(1e9, 0), Directory: directory(hosts(names...), History{}, nil, Used{})}
	for seed := range uint64(300) {
		random, want := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		decide := func(rec Record, change Change) {
			host := names[random.IntN(len(names))]
			_, isRevoked := rec.Revoked[hostKey(host)]
			request := api.RevokeRequest{Revocations: []api.Revocation{{Host: host}}, Lift: isRevoked && random.IntN(3) > 0}
			if err := rec.Apply(request, moment, change); err != nil {
				t.Fatal(err)
			}
			want[hostKey(host)] = !request.Lift
		}
		lost, copies := Record{Revoked{}, map[string]Change{}}, []Record{}
		for revision := range uint64(12) {
			decide(lost, Change{100 + revision, "lost"})
			copies = append(copies, lost.copied())
		}
		restored := copies[random.IntN(len(copies))].copied()
		copies = append(copies[:len(copies)-1], lost.Part(0, 2), lost.Part(1, 2))
		for i, next := range random.Perm(len(copies)) {
			if random.IntN(5) == 0 {
				decide(restored, Change{uint64(1 + i), "restored"})
			}
			restored, _ = restored.Merge(copies[next], "restored")
		}
		maps.DeleteFunc(want, func(_ string, revoked bool) bool { return !revoked })
		got, wanted := slices.Sorted(maps.Keys(restored.Revoked)), slices.Sorted(maps.Keys(want))
		if !slices.Equal(got, wanted) {
			t.Fatalf("seed %d: %q are revoked, want %q", seed, got, wanted)
		}
	}
}

func TestMergingKeepsAllThatEitherRevocationCovers(t *testing.T) {
	early, late := time.Unix(1e9, 0).UTC(), time.Unix(2e9, 0).UTC()
	record := func(at time.Time, former, group string) Record {
		r := api.Revocation{Host: "a", HostID: api.FirstID("a"), At: at, Formerly: []api.LostName{{Name: former, Until: at}}}
		return Revoked{hostKey("a"): r}.AsOf(Change{uint64(at.Unix()), group})
	}
	merged, _ := record(early, "b", "restored").Merge(record(late, "c", "lost"), "restored")
	if r := merged.Revoked[hostKey("a")]; !r.At.Equal(late) || len(r.Formerly) != 2 {
		t.Errorf("it covers only %+v", r)
	}
}
