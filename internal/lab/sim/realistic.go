package sim

import (
	"math"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// This file holds what 4,000 real agents have shown, and a lived-in fleet lacks. Its figures are from a tape of theirs.
// See journal/a-played-fleet-like-a-real-one.md.

const (
	// UsualStart is how long a large fleet of real agents takes to start.
	UsualStart = 30 * time.Second
	// usualJitter is the median wait of those trains between virtual machines that wait at all.
	usualJitter = 4 * time.Millisecond
	// earlyVisits is the share of the visits to agents yet to start that is simulated. It fills their senders' batches.
	earlyVisits = 1.0 / 8
)

// MakeRealistic gives a campaign the agents and the standing faults of a large lab. It comes before LiveIn.
func (c *Campaign) MakeRealistic(start time.Duration) {
	c.StartOver, c.Jitter, c.ByTier = start, usualJitter, true
	c.WarmUp += start
}

// Starts returns when each host's agent starts. The first of each rack starts at once, and gets the rack's orders.
func (c *Config) Starts() map[topology.DeviceID]time.Duration {
	starts, begun := map[topology.DeviceID]time.Duration{}, map[topology.DeviceID]bool{}
	t, random := c.Topology, newRandom(c.Seed, 5)
	for id, d := range t.Devices {
		if !d.Host || c.StartOver <= 0 {
			continue
		}
		if tor := t.Links[d.Out[0]].To; begun[tor] {
			starts[topology.DeviceID(id)] = random.within(c.StartOver)
		} else {
			begun[tor] = true
		}
	}
	return starts
}

// holdBack keeps an agent from running until its start. Unlike a pause, that is no trouble for it to report.
func (f *Fleet) holdBack(a *agent, until time.Duration) {
	a.down, a.downUntil, a.sent, a.heard = true, until, nil, nil
	a.blind, a.troubles = append(a.blind, span{0, until}), append(a.troubles, span{0, until})
	f.traffic.count(a, -1)
	f.loseSomeAcks(f.network.Devices[a.id].In[0], earlyVisits, until)
	f.At(until, func() {
		a.down = false
		f.traffic.count(a, 1)
	})
	a.atTick(until, a.setRates)
}

// triesPerPair is how many five-tuples to route for each pair of hosts that is drawn, in search of those that cross a link.
// Few cross a given spine, and drawing a pair costs far more than routing it again.
func (w *world) triesPerPair(l topology.LinkID) int {
	t := w.cfg.Topology
	if link := &t.Links[l]; w.cfg.ByTier && min(t.Devices[link.From].Tier, t.Devices[link.To].Tier) > 1 {
		return 16
	}
	return 1
}

// jittered returns what a receiver measures of a train that lost probes, among hosts that hold packets up.
// About a quarter of such trains look as if they had met a queue.
func (t *train) jittered(median time.Duration) *api.Queue {
	const waits, sigma, likeOthers = 0.7, 0.9, 0.2
	random := t.dst.shard.random
	q := &api.Queue{Wait: t.queue, Runs: t.lost}
	q.Quiet = time.Duration(float64(median) * (0.1 + 1.6*float64(t.dst.phase)/float64(tick))) // each host has its own
	if random.chance(waits) {
		q.Wait += time.Duration(float64(median) * math.Exp(sigma*random.NormFloat64()))
	}
	if q.Delay = q.Wait; q.Wait > api.Held(q.Quiet) && random.chance(likeOthers) {
		q.Shorter = random.IntN(2)
		q.Longer = 1 - q.Shorter
	}
	return q
}

// tiers are a fabric's links, grouped by the tiers that they lead from and to.
type tiers [][]topology.LinkID

func tiersOf(t *topology.Topology) (all tiers) {
	numbers := map[[2]int]int{}
	for id, l := range t.Links {
		ends := [2]int{t.Devices[l.From].Tier, t.Devices[l.To].Tier}
		if _, known := numbers[ends]; !known {
			numbers[ends], all = len(all), append(all, nil)
		}
		all[numbers[ends]] = append(all[numbers[ends]], topology.LinkID(id))
	}
	return all
}

// draw gives every group the same chance.
func (all tiers) draw(random random) topology.LinkID {
	links := all[random.IntN(len(all))]
	return links[random.IntN(len(links))]
}

// deal returns every link once, in an order that takes the groups in turn for as long as they last.
func (all tiers) deal(random random) (order []int) {
	longest := 0
	for _, links := range all {
		random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
		longest = max(longest, len(links))
	}
	for turn := range longest {
		for _, links := range all {
			if turn < len(links) {
				order = append(order, int(links[turn]))
			}
		}
	}
	return order
}
