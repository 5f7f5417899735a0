package infer

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// This file only saves work: it picks the sites that are worth fitting. It decides nothing.

const (
	// Up to fewHits that nothing explains are looked at together. Among more, a link has to stand out first.
	fewHits = 400
	// manyHits are too many for the fleet's whole loss to be a fault. The baseline follows it closely then.
	manyHits = 20_000
	// standsOut is the rough score from which a link is fitted.
	standsOut = 10
	// The most links that are taken for explaining all of some hits, for being densely hit, and for tying with the best.
	widest, densest, mostTied = 10, 6, 300
	mostScreened              = 64
)

// candidates returns the sites that may explain what the faults so far do not.
func (s *search) candidates() []route.Site {
	var faint, heavy []int32
	for i := range int32(len(s.Hits)) {
		if !s.unexplained(i) {
			continue
		}
		if s.Hits[i].Class == Few {
			faint = append(faint, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	sites := slices.Concat(s.screen(), s.explainers(heavy, nil))
	if len(faint) <= fewHits {
		sites = append(sites, s.explainers(faint, nil)...)
	}
	if len(s.Hits) <= manyHits {
		sites = append(sites, route.Site{Kind: route.Everywhere})
	}
	return distinct(append(sites, slices.Collect(maps.Keys(s.Known))...))
}

func distinct(sites []route.Site) []route.Site {
	slices.SortFunc(sites, route.Compare)
	return slices.Compact(sites)
}

// screen returns the links whose faint hits stand out at some time, by a running score for one typical rate.
// It counts only hits whose route has few links.
func (s *search) screen() (sites []route.Site) {
	const fewLinks, enough = 48, 12
	type tally struct {
		score, best, rate float32
		last              api.Instant
	}
	first, last := s.Hits[0].At, s.Hits[len(s.Hits)-1].At
	faint, counted, baseline := 0.0, 0.0, 0.0
	for i := range s.Hits {
		if h := &s.Hits[i]; h.Class == Few {
			if faint, baseline = faint+1, baseline+float64(h.Baseline); len(h.Way.Links) <= fewLinks {
				counted++
			}
		}
	}
	if faint == 0 {
		return nil
	}
	usual := s.Exposure.Presumed(route.Site{Kind: route.Everywhere}, last) / float64(len(s.Fabric.Ends))
	rate := max((s.Excess+0.5)*baseline/faint, enough/max(usual*last.Sub(first).Seconds(), 10*enough))
	tallies := make([]tally, len(s.Fabric.Links))
	var h *Hit
	var odds, certain float64
	share := 1.0
	count := func(l topology.LinkID, p float32) {
		t := &tallies[l]
		if t.last == 0 {
			t.rate = float32(share * rate * s.Exposure.Presumed(route.LinkSite(l), h.At))
		}
		gain := certain
		if p < 1 {
			gain = math.Log1p(odds * float64(p))
		}
		t.score = max(0, t.score-t.rate*float32(h.At-t.last)/1e6) + float32(gain)*h.Weight
		t.best, t.last = max(t.best, t.score), h.At
		t.score -= float32(rate) * p * h.FollowUp * h.Weight
	}
	for i := range s.Hits {
		if h = &s.Hits[i]; h.Class != Few {
			continue
		}
		odds, share = rate/s.intensity[i], 1
		certain = math.Log1p(odds)
		if s.Fabric.HostLinks(h.Route, count); len(h.Way.Links) <= fewLinks {
			share = counted / faint
			for _, c := range h.Way.Links {
				count(c.Link, c.P)
			}
		}
		s.work += 4
	}
	for l, t := range tallies {
		if t.best >= standsOut {
			sites = append(sites, route.LinkSite(topology.LinkID(l)))
		}
	}
	slices.SortFunc(sites, func(a, b route.Site) int { return cmp.Compare(tallies[b.Link].best, tallies[a.Link].best) })
	if s.Crowded { // a switch would stand in for the links that were left out
		return sites[:min(len(sites), 4*maxFaults)]
	}
	return sites[:min(len(sites), mostScreened)]
}

// A vote is a rough fit of one link to some hits.
type vote struct {
	link topology.LinkID
	hits float64 // that may have crossed it
	logP float64 // summed over those
	// wide is highest for the link that best explains all the hits, and dense for one that has more than its share.
	wide, dense float64
}

// explainers returns the sites that may explain some or all of the hits. If they are a fault's, it adds the sites around that.
func (s *search) explainers(hits []int32, of *fault) (sites []route.Site) {
	const around, tie = 3, 25
	if len(hits) == 0 {
		return nil
	}
	votes := s.vote(hits)
	holes := s.Loss && 2*count(hits, func(i int32) bool { return s.Hits[i].Class == Whole }) > len(hits)
	widen := func(l topology.LinkID) {
		if sites = append(sites, s.Fabric.Around(l)...); holes {
			sites = append(sites, s.Fabric.CableSite(l))
		}
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Or(cmp.Compare(b.wide, a.wide), cmp.Compare(a.link, b.link)) })
	for i, v := range votes {
		tied := of != nil && i < mostTied && v.wide > votes[0].wide-min(tie+float64(len(hits))/2, votes[0].wide/2)
		if i >= widest && !tied {
			break
		}
		if sites = append(sites, route.LinkSite(v.link)); i < around || tied && (i < 4*around || of.site.Kind > route.Cable) {
			widen(v.link)
		} else if holes && tied {
			sites = append(sites, s.Fabric.CableSite(v.link))
		}
	}
	slices.SortStableFunc(votes, func(a, b vote) int { return cmp.Compare(b.dense, a.dense) })
	for _, v := range votes[:min(len(votes), densest)] {
		if sites = append(sites, route.LinkSite(v.link)); holes {
			sites = append(sites, s.Fabric.CableSite(v.link))
		}
	}
	if holes {
		sites = append(sites, s.blackHoles(hits, of != nil)...)
	}
	if of != nil && of.site.Kind <= route.Cable {
		for _, l := range s.Fabric.Members(of.site) {
			widen(l)
			sites = append(sites, route.LinkSite(l))
		}
	} else if of != nil && of.site.Kind != route.Everywhere && !s.Fabric.Devices[of.site.Device].Host {
		sites = append(sites, route.Site{Kind: route.Switch, Device: of.site.Device})
	}
	return distinct(sites)
}

func count(hits []int32, test func(int32) bool) (n int) {
	for _, i := range hits {
		if test(i) {
			n++
		}
	}
	return n
}

// vote returns a rough fit for every link that any of the hits may have crossed.
func (s *search) vote(hits []int32) (votes []vote) {
	const reach = 4 // the log of the odds against a hit that a link does not explain
	index := map[topology.LinkID]int{}
	cast := func(l topology.LinkID, p float32, n float64) {
		i, ok := index[l]
		if !ok {
			i = len(votes)
			index[l], votes = i, append(votes, vote{link: l})
		}
		if votes[i].hits += n; p < 1 {
			votes[i].logP += n * math.Log(float64(p))
		}
		s.work += 3
	}
	var ways []*route.Way
	took := map[*route.Way]float64{}
	for _, i := range hits {
		h := &s.Hits[i]
		if took[h.Way]++; took[h.Way] == 1 {
			ways = append(ways, h.Way)
		}
		s.Fabric.HostLinks(h.Route, func(l topology.LinkID, p float32) { cast(l, p, 1) })
	}
	for _, w := range ways {
		for _, c := range w.Links {
			cast(c.Link, c.P, took[w])
		}
	}
	at := s.Hits[hits[len(hits)/2]].At
	all := max(s.Exposure.Presumed(route.Site{Kind: route.Everywhere}, at), leastRate)
	for i := range votes {
		v := &votes[i]
		rare := v.logP + v.hits*math.Log(all/max(s.Exposure.Presumed(route.LinkSite(v.link), at), leastRate))
		v.wide, v.dense = rare+v.hits*reach, rare+v.hits*math.Log(v.hits/float64(len(hits)))
	}
	return votes
}

// blackHoles returns switches that may discard the traffic for the racks or the hosts that most of the hits were meant for.
// With all, it leaves out none that most of them may have passed.
func (s *search) blackHoles(hits []int32, all bool) (sites []route.Site) {
	const scopes, few = 2, 12
	for _, by := range [...]route.By{route.ToRack, route.ToEnd} {
		for _, group := range s.commonest(hits, by, scopes) {
			if 5*len(group) < len(hits) {
				break
			}
			scope, passed := s.Hits[group[0]].Scope(by), map[topology.DeviceID]float32{}
			for _, i := range group {
				s.Fabric.Each(s.Hits[i].Route, func(l topology.LinkID, p float32) { passed[s.Fabric.Links[l].From] += p })
			}
			devices := slices.SortedFunc(maps.Keys(passed), func(a, b topology.DeviceID) int { return cmp.Or(cmp.Compare(passed[b], passed[a]), cmp.Compare(a, b)) })
			// A switch that has one way to the scope, and uses it for nothing else, cannot be told from that link.
			rack, last := s.Hits[group[0]].Way.To, map[route.By]int{route.ToRack: 1, route.ToEnd: 0}[by]
			devices = slices.DeleteFunc(devices, func(d topology.DeviceID) bool {
				if s.Fabric.Devices[d].Host {
					return by == route.ToEnd
				}
				return s.Fabric.Left(d, rack) <= last
			})
			if !all || 5*len(group) < 3*len(hits) {
				devices = devices[:min(len(devices), few)]
			}
			for _, d := range devices[:min(len(devices), mostTied)] {
				sites = append(sites, route.Site{Kind: route.Switch, Device: d, Scope: scope})
			}
		}
	}
	return sites
}

// commonest groups hits by a sort of scope, and returns the n largest groups.
func (s *search) commonest(hits []int32, by route.By, n int) [][]int32 {
	groups := map[route.Scope][]int32{}
	for _, i := range hits {
		scope := s.Hits[i].Scope(by)
		groups[scope] = append(groups[scope], i)
	}
	sorted := slices.SortedFunc(maps.Values(groups), func(a, b []int32) int { return cmp.Or(len(b)-len(a), cmp.Compare(a[0], b[0])) })
	return sorted[:min(len(sorted), n)]
}
