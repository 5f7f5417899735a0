package verify

import (
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Nine routine probes in ten are short, and the classes take turns. So a fault of one class and one band of lengths
// harms only a small share of a burst. A link is clean once every such fault at the floor would have shown.

const (
	// floorLoss is the least loss that findings promise to show.
	floorLoss = 3e-4
	// A fault that should take 4.6 probes takes none once in 100 tests, and the bound is then 3 probes.
	// So a fault at the floor leaves a bound under rulesOutFloor once in 100 looks at most.
	rulesOutFloor = floorLoss * boundDrop / 4.6
	// A fault at the floor should take 6 of leastProbes. Waiting for those keeps all looks together under 1 in 100.
	leastProbes = 20_000
	// The rare bands have their smallest shares in the longest trains, and cost most beside the usual ones.
	usualTrain, longestTrain = 64, 128
)

// A stratum is the probes of some lengths, in all classes, and what they have to show of a clean link.
type stratum struct {
	name       string    // empty for a test's first probes
	lengths    api.Burst // without Tuple and Probes
	cost       float64   // a probe's bytes, as a multiple of the mean routine probe's
	mostHidden float64   // the highest bound
	least      int       // the fewest probes
}

func (s stratum) burst(tuple api.Tuple, probes int) api.Burst {
	s.lengths.Tuple, s.lengths.Probes = tuple, probes
	return s.lengths
}

// rareBands are in the order of testing: that in which faults are likely.
var rareBands = []struct {
	band    rotation.Band
	name    string
	lengths api.Burst
}{
	{rotation.Full, "full-size", api.Burst{FullSize: true}},
	{rotation.Long, "long", api.Burst{Band: uint8(rotation.Long)}},
	{rotation.Medium, "medium-sized", api.Burst{Band: uint8(rotation.Medium)}},
}

func (t *test) classes() int { return max(1, len(t.Classes)) }

// headers returns the bytes before a probe's payload.
func (t *test) headers() int {
	if t.network.IPv6 {
		return wire.Overhead(netip.IPv6Unspecified())
	}
	return wire.Overhead(netip.IPv4Unspecified())
}

func (t *test) largestPayload() int { return max(wire.MinSize, t.MTU-t.headers()) }

// mix returns the routine mix, where that has to rule out a fault of one band.
func (t *test) mix(band rotation.Band) stratum {
	all, _ := rotation.Means(longestTrain, t.largestPayload())
	count, _ := rotation.BandMeans(longestTrain, t.largestPayload(), band)
	share := count / all / float64(t.classes())
	return stratum{cost: 1, mostHidden: min(cleanBelow, share*rulesOutFloor), least: int(leastProbes / share)}
}

// only returns a stratum that is not the routine mix. Its probes have so many bytes on average.
func (t *test) only(name string, lengths api.Burst, bytes float64) stratum {
	_, payload := rotation.Means(usualTrain, t.largestPayload())
	return stratum{
		name: name, lengths: lengths, cost: max(1, bytes/(payload+float64(t.headers()))),
		mostHidden: rulesOutFloor / float64(t.classes()), least: leastProbes * t.classes(),
	}
}

// isShownBy reports whether a result for the stratum's probes is enough.
func (s stratum) isShownBy(r api.LinkTest) bool {
	return r.LossRateHigh <= s.mostHidden && r.Sent >= s.least
}

// agentsKnowSizes reports whether all senders of the latest burst can keep to a band or a size.
func (t *test) agentsKnowSizes() bool {
	return !slices.ContainsFunc(t.chosen(), func(f *flow) bool { return f.sent.Probes > 0 && !f.sized })
}

// strataLeft returns those that a direction is still to be tested with, after some result for the routine mix.
func (t *test) strataLeft(routine api.LinkTest) (left []stratum) {
	if t.Size != 0 {
		left = append(left, t.only(fmt.Sprint(t.Size, "-byte"), api.Burst{Size: t.Size}, float64(t.Size)))
	}
	for _, rare := range rareBands {
		switch mix := t.mix(rare.band); {
		case mix.isShownBy(routine):
		case rare.lengths.Band != 0 && !t.agentsKnowSizes():
			// Older agents send these only among the others. What is enough for a band is so for the commoner ones.
			mix.name = "further"
			return append(left, mix)
		default:
			_, payload := rotation.BandMeans(usualTrain, t.largestPayload(), rare.band)
			left = append(left, t.only(rare.name, rare.lengths, payload+float64(t.headers())))
		}
	}
	return left
}
