package verify

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// unreliable plays agents that stop at any step of a test, and may come back or answer nonsense.
type unreliable struct {
	*bySize
	chance            *rand.Rand
	steps, from, till int     // the stopped hosts miss the steps in between
	stopped           float64 // the share of hosts that do
	stops             map[string]bool
	garbled           float64 // the share of results
}

func newUnreliable(t *testing.T, topo *topology.Topology, seed uint64) *unreliable {
	u := &unreliable{bySize: &bySize{fabric: newFabric(topo, seed), t: t}, stops: map[string]bool{}}
	u.chance = rand.New(rand.NewPCG(seed, 2))
	u.from = u.chance.IntN(20)
	u.till, u.stopped = u.from+pick(u.chance, 1, 2, 4, 1000), pick(u.chance, 0.1, 0.3, 0.7, 1)
	u.spare, u.faulty = pick(u.chance, 3000., 6000, 300_000), topology.LinkID(u.chance.IntN(len(topo.Links)))
	return u
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (u *unreliable) verify() api.Verification {
	fleet := u.fleet()
	fleet.Agents = u
	return Cable(context.Background(), fleet, u.faulty, nil, u.random)
}

func (u *unreliable) Run(
	ctx context.Context, tasks map[string]*api.Task, due time.Duration,
) map[string]api.TaskResult {
	if due < 0 || due > 2*longestBurst {
		u.t.Fatalf("agents get %v for a task", due)
	}
	results := u.bySize.Run(ctx, tasks, due)
	for _, host := range slices.Sorted(maps.Keys(results)) {
		if _, drawn := u.stops[host]; !drawn {
			u.stops[host] = u.chance.Float64() < u.stopped
		}
		r := results[host]
		if u.chance.Float64() < u.garbled {
			u.garble(&r)
		}
		results[host] = r
		if u.stops[host] && u.steps >= u.from && u.steps < u.till || !r.Fits(tasks[host]) {
			delete(results, host)
		}
	}
	u.steps++
	return results
}

func (u *unreliable) garble(r *api.TaskResult) {
	number := func(was int) int { return pick(u.chance, was, was, was, 0, 1, 2*was, math.MaxInt32, math.MaxInt) }
	for _, counts := range [][]api.BurstCount{r.Sent, r.Counted} {
		for i, c := range counts {
			counts[i].Probes, counts[i].Trains = number(c.Probes), number(c.Trains)
			counts[i].Corrupt, counts[i].Spells = number(c.Corrupt), number(c.Spells)
		}
	}
	for i := range r.Paths {
		path := &r.Paths[i]
		path.Asked, path.Hops = pick(u.chance, path.Asked, 0, math.MaxUint16), make([]netip.Addr, u.chance.IntN(20))
		for hop := range path.Hops {
			device := pick(u.chance, u.Devices...)
			path.Hops[hop] = pick(u.chance, netip.Addr{}, netip.IPv6Loopback(), device.Addrs[0], device.Addrs[0])
		}
	}
	r.Merged = pick(u.chance, r.Merged, r.Merged, -1, math.MaxFloat32)
}

func addSeeds(f *testing.F) *topology.Topology {
	for seed := range uint64(150) {
		f.Add(seed)
	}
	return newTopology(f, shape{pods: 2, racks: 2, hosts: 3, aggs: 2, spines: 2, cables: 1})
}

func FuzzAgentsThatStopGiveNoWrongResult(f *testing.F) {
	topo := addSeeds(f)
	f.Fuzz(func(t *testing.T, seed uint64) {
		u, wrong := newUnreliable(t, topo, seed), api.Harmed
		if u.chance.IntN(2) == 0 {
			u.band, u.rate, wrong = pick(u.chance, rotation.Medium, rotation.Long, rotation.Full), 1e-3, api.Clean
		}
		if v := u.verify(); v.Outcome == wrong {
			t.Errorf("%s: %s", v.Outcome, v.Summary)
		}
	})
}

func FuzzNonsenseFromAgentsGivesAResultThatCanBeSaved(f *testing.F) {
	topo := addSeeds(f)
	f.Fuzz(func(t *testing.T, seed uint64) {
		u := newUnreliable(t, topo, seed)
		u.garbled, u.stopped = pick(u.chance, 0.02, 0.1, 0.5), pick(u.chance, 0, u.stopped)
		u.band, u.rate = rotation.Short, pick(u.chance, 0, 0, 0.01, 1)
		v := u.verify()
		if _, err := json.Marshal(v); err != nil {
			t.Error(err)
		}
		for _, d := range v.Directions {
			if d.Lost < 0 || d.Lost > d.Sent || d.Corrupt < 0 {
				t.Error(d.Summary)
			}
		}
	})
}
