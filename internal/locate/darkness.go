package locate

import (
	"math"

	"dropsight/internal/topology"
)

// litMargin is the log of the odds at which traces show that a link is no hole.
const litMargin = 5

// passShare is how likely a trace is to get across the fault behind hits, at most. It is 0 for a hole that lets nothing through.
func passShare(hits []*hit) float64 {
	const tries = 6 // a trace's probes that go beyond any one link
	sent, harmed, survived := 0, 0, 0
	for _, h := range hits {
		if sent, harmed = sent+h.Sent, harmed+h.Harmed; !h.severed() {
			survived++
		}
	}
	if 20*survived <= len(hits) {
		return 0
	}
	return 1 - math.Pow(float64(harmed)/float64(sent), tries)
}

// darkness weighs the traces that crossed s during w against those that crossed its peers.
// It is the log of the odds that s lets only a share of traces through, rather than all.
func (l *Locator) darkness(s site, peers []site, w window, through float64) float64 {
	own, others, lit := float64(l.sighted(s, w)), 0.0, 0.0
	for _, peer := range peers {
		if n := float64(l.sighted(peer, w)); peer != s && n > 0 {
			others, lit = others+n, lit+1
		}
	}
	switch {
	case own > 0 && through == 0:
		return math.Inf(-1)
	case lit == 0:
		return 0
	case own == 0:
		return others * math.Log((lit+1)/(lit+through))
	}
	return (own+others)*math.Log((lit+1)/(lit+through)) + own*math.Log(through)
}

// peers lists the sites that share out some traffic evenly with s, s included: its ECMP group, or its rack's host links.
func (f *fabric) peers(s site) (peers []site) {
	if f.isSwitch(s) {
		return []site{s}
	}
	link := &f.Links[s]
	tier := func(d topology.DeviceID) int { return f.Devices[d].Tier }
	links := f.Devices[link.To].In
	if up := tier(link.To) > tier(link.From); up != f.HostLink(topology.LinkID(s)) {
		links = f.Devices[link.From].Out
	}
	for _, id := range links {
		if other := &f.Links[id]; tier(other.From) == tier(link.From) && tier(other.To) == tier(link.To) {
			peers = append(peers, site(id))
		}
	}
	return peers
}

// doubtLit keeps a dark link in the running if the leader, though it seems to lose whole trains, let traces through meanwhile.
// Trains that were traced after routes had left a dead link all point at its siblings.
func (l *Locator) doubtLit(c *contest) (doubted []site) {
	group, hits := l.cuts.of[c.leader], hitsOf(c.clues)
	during := extent(hits).widen(-grain)
	if group == nil || hits[0].channel != hole || passShare(hits) > 0 || l.sighted(c.leader, during) == 0 {
		return nil
	}
	for _, s := range group.links {
		if l.darkness(s, l.fabric.peers(s), during, 0) > litMargin && !l.withdrawn(s, during) && l.holeAt(s, during) == nil {
			c.contend(s, 0)
			doubted = append(doubted, s)
		}
	}
	return doubted
}

// borneOut reports whether traces support s as the one place where the trains of hits, which are in time order, were lost:
// several were traced through it, or it was dark meanwhile. Beside another heavy fault, who lost them is not enough to go by.
func (l *Locator) borneOut(s site, hits []*hit) bool {
	const leastTraces, darkMargin = 3, 2
	if _, hostLink := l.fabric.hostAt(s); hostLink || len(hits) == 0 || hits[0].channel != hole {
		return true
	}
	during, through := extent(hits).widen(-grain), passShare(hits)
	if !l.fabric.isSwitch(s) && through == 0 && l.shunned(l.fabric.Links[s].From, []site{site(l.fabric.Links[s].Reverse)}, during) {
		return false // the trains may not have got that far
	}
	if len(filter(hits, func(h *hit) bool { return h.likely.weight(s) >= certain })) >= leastTraces {
		return true
	}
	if l.fabric.isSwitch(s) {
		return l.sighted(s, during) == 0
	}
	return max(l.darkness(s, l.fabric.peers(s), during, through), l.darkness(s, l.cuts.linksWith(s), during, through)-darkMargin) > darkMargin
}

// possible lists the sites that nearly all of hits may have crossed.
func (l *Locator) possible(hits []*hit) (sites []site) {
	hits, _ = thin(hits, maxTrialHits/4)
	counts := map[site]int{}
	for _, h := range hits {
		for _, c := range l.evidence(h) {
			counts[c.site]++
		}
	}
	for s, n := range counts {
		if 10*n >= 9*len(hits) {
			sites = append(sites, s)
		}
	}
	return union(sites, nil)
}
