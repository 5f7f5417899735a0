package locate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate"
	"dropsight/internal/topology"
)

const day = 24 * time.Hour

// steady returns the tallies of a host that has probed from one time to another.
func steady(host *topology.Device, from, until api.Instant) []api.Tally {
	trains := int64(330 * until.Sub(from).Seconds())
	spans := []api.Span{{From: from, Until: until, Trains: trains, Probes: 110 * trains}}
	return []api.Tally{{Addr: host.Addrs[0], Sent: spans, Heard: spans}}
}

// spooledDay returns each host's report of a day of faint loss on a link, in the order of their arrival.
// Its hits have lost their paths in merging.
func spooledDay(fabric *played.Fabric, link topology.LinkID, until api.Instant, rng *rand.Rand) (reports []api.Report) {
	const merged, trains = 30, 50
	from, hits := until.Add(-day), map[topology.DeviceID][]api.Hit{}
	for n := 0; n < merged; {
		sender := fabric.Hosts[rng.IntN(len(fabric.Hosts))]
		if w := fabric.Flow(sender, fabric.Other(sender, rng), rng); slices.Contains(w.Links, link) {
			n, hits[w.To] = n+1, append(hits[w.To], api.Hit{
				Kind: api.Loss, Tuple: w.Tuple, Size: 200, Trains: trains, Sent: 110 * trains, Harmed: trains,
				At: from.Add(within(rng, day/trains)), Until: until,
			})
		}
	}
	for _, i := range rng.Perm(len(fabric.Hosts)) {
		host := &fabric.Devices[fabric.Hosts[i]]
		reports = append(reports, api.Report{Agent: host.Name, Hits: hits[fabric.Hosts[i]], Tallies: steady(host, from, until)})
	}
	return reports
}

// saveBacklog draws a faulty link, whose place on the way between two pods goes by the seed, and saves a day of its loss.
func saveBacklog(t *testing.T, seed uint64) (*desk, api.Link) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}, {4, 4, 4}, {4, 4, 4}}}, ECMP: 8, AggUplinks: 3})
	fabric, rng := played.NewFabric(topo), rand.New(rand.NewPCG(seed, 1))
	link := fabric.Flow(fabric.Hosts[rng.IntN(12)], fabric.Hosts[12+rng.IntN(24)], rng).Links[seed%6]
	d := &desk{T: t, topo: topo, locator: locate.New(topo, locate.Options{}, nil), now: 2 * day}
	for _, r := range spooledDay(fabric, link, at(d.now-time.Minute), rng) {
		d.report(r.Agent, r)
	}
	return d, topo.API(link)
}

// leadAfter has a new leader read all but the first few reports. It returns each version of the findings.
func (d *desk) leadAfter(unread int) (versions []api.Finding) {
	d.locator = locate.New(d.topo, locate.Options{}, slices.Clone(d.findings))
	for _, r := range d.log[unread:] {
		d.locator.Report(r)
	}
	for range 12 {
		for i := range d.topo.Devices {
			if host := &d.topo.Devices[i]; host.Host {
				tallies := steady(host, at(d.now-10*sec), at(d.now))
				d.locator.Heartbeat(host.Name, &api.Heartbeat{Run: 1, Tallies: tallies}, at(d.now))
			}
		}
		for range 4 {
			d.wait(250 * ms)
			versions = append(versions, d.findings...)
		}
	}
	return versions
}

// With each seed, a few hits that begin within seconds happen to share a host or a rack.
func TestAFewMergedHitsRuleOutNoLink(t *testing.T) {
	for seed, unread := range map[uint64]int{73: 12, 376: 12, 410: 0, 439: 0, 471: 12, 567: 24, 1585: 10} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			d, faulty := saveBacklog(t, seed)
			versions := slices.Concat(d.leadAfter(unread), d.leadAfter(unread+10))
			if len(versions) == 0 {
				t.Error("there is no finding")
			}
			for _, f := range versions {
				if f.State != api.Withdrawn && !slices.Contains(f.Links(), faulty) {
					t.Fatalf("the fault is on %v, and a finding has %v", faulty, f.Links())
				}
			}
		})
	}
}

func TestAFewMergedHitsNameALinkThatTheOthersOfTheirTimeCrossedToo(t *testing.T) {
	d, faulty := saveBacklog(t, 168)
	d.leadAfter(0)
	if !slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Link != nil && *f.Link == faulty }) {
		t.Errorf("none of %d findings names %v", len(d.findings), faulty)
	}
}
