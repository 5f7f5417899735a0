package verify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
	"dropsight/internal/collector/contain"
	"dropsight/internal/topology"
)

// Cable tests a link and its reverse. harmed are five-tuples that were harmed there before, which are tried first.
// A port can fail for one address family alone, so each is tested, side by side. The result has no At and no By.
func Cable(ctx context.Context, fleet *Fleet, link topology.LinkID, harmed []api.Tuple, random *rand.Rand) api.Verification {
	v := cableInAll(ctx, fleet, link, harmed, random)
	if fleet.Size != 0 && v.Outcome == api.Clean {
		v.Summary += fmt.Sprintf(", and %d-byte probes came through too", fleet.Size)
	}
	return v
}

func cableInAll(
	ctx context.Context, fleet *Fleet, link topology.LinkID, harmed []api.Tuple, random *rand.Rand,
) api.Verification {
	networks := networksAcross(fleet, link, harmed)
	part := *fleet
	part.Tests, part.Room = max(fleet.Tests, 1)*len(networks), cmp.Or(fleet.Room, new(Room))
	if len(networks) == 1 {
		return cableIn(ctx, &part, networks[0], link, harmed, random)
	}
	part.Spare = maps.Clone(fleet.Spare)
	for host := range part.Spare {
		part.Spare[host] /= float64(len(networks))
	}
	results := make([]api.Verification, len(networks))
	var tests errgroup.Group
	seed := random.Uint64()
	for i, network := range networks {
		random := rand.New(rand.NewPCG(seed, uint64(i)))
		test := func() { results[i] = cableIn(ctx, &part, network, link, harmed, random) }
		tests.Go(func() error { return contain.Run(ctx, "a test of a cable", test) })
	}
	if err := tests.Wait(); err != nil {
		return Untested(fleet.Topology.API(link), err.Error())
	}
	v := summarize(together(networks, results, 0), together(networks, results, 1))
	for _, r := range results {
		if v.Traffic == nil || r.Traffic.MaxBytes < v.Traffic.MaxBytes {
			v.Traffic = r.Traffic
		}
		if v.Outcome != api.Untested && r.Assumes != "" {
			v.Assumes = r.Assumes
		}
	}
	return v
}

// networksAcross returns the networks to test a cable in: those in which it may have done harm, and one of each other family that crosses it.
// There is at least one.
func networksAcross(fleet *Fleet, link topology.LinkID, harmed []api.Tuple) (networks []topology.Network) {
	const mostHarmed = 3
	t := newTest(fleet, topology.Network{}, link, rand.New(rand.NewPCG(0, 0)))
	for _, tuple := range harmed {
		trace, ok := t.fabric.Trace(tuple, nil)
		if ok && len(networks) < mostHarmed && !t.beside(&flow{trace: trace}) && !slices.Contains(networks, t.fabric.Network(tuple.Src)) {
			networks = append(networks, t.fabric.Network(tuple.Src))
		}
	}
	tried := map[topology.Network]bool{}
	for _, rack := range t.fabric.Racks {
		t.network = t.fabric.Network(t.fabric.Ends[rack.Ends[0]].Addr)
		if tried[t.network] || slices.ContainsFunc(networks, func(n topology.Network) bool { return n.IPv6 == t.network.IPv6 }) {
			continue
		}
		tried[t.network] = true
		if near, far := t.sides(link); len(near) > 0 && len(far) > 0 {
			networks = append(networks, t.network)
		}
	}
	if len(networks) == 0 {
		return []topology.Network{t.network}
	}
	return networks
}

// together returns the worst of the networks' results for one direction. Of clean ones it gives the loosest bound.
func together(networks []topology.Network, results []api.Verification, direction int) api.LinkTest {
	worst, alike := 0, true
	of := func(i int) api.LinkTest { return results[i].Directions[direction] }
	for i := range results {
		a, b := of(worst), of(i)
		if alike = alike && a.Summary == b.Summary; a.Outcome != api.Worst(a.Outcome, b.Outcome) || a.Outcome == b.Outcome && b.LossRateHigh > a.LossRateHigh {
			worst = i
		}
	}
	r := of(worst)
	if !alike && r.Outcome != api.Clean {
		r.Summary = nameOf(networks[worst]) + ": " + r.Summary
	}
	return r
}

func nameOf(n topology.Network) string {
	name := "IPv4"
	if n.IPv6 {
		name = "IPv6"
	}
	if n.VRF != "" {
		name += " in " + n.VRF
	}
	return name
}
