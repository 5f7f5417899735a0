package pool

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/topology"
)

// One weighing of a crowd in full can take so long that the leader never catches up. So a crowd must be known beforehand.

// ExpectCrowd takes some links to be busy, until NoteSpots has counted their hits.
func (p *Pool) ExpectCrowd(links []topology.LinkID) {
	p.Crowded, p.spots = true, p.spotsOf(nil, 0)
	for _, l := range links {
		p.spots.hits[l] = 2 * keptPerSpot
	}
}

// Scattered reports whether the latest losses gather on as many links as a crowd has, besides those of a few switches.
// It looks once a second, and otherwise reports false. most is as in Measure.
func (p *Pool) Scattered(now api.Instant, most float64) bool {
	const fewSwitches, latest, manyHits = 3, 2 * time.Second, 2000
	if now.Sub(p.scanned) < time.Second {
		return false
	}
	hits := p.During(interval.Of(now.Add(-latest), now))
	if len(hits) < manyHits || p.measured && float64(len(hits)) < 2*p.perTrain*p.meter.PresumedAt(now).Trains()*latest.Seconds() {
		return false
	}
	p.scanned = now
	links := slices.Collect(maps.Keys(p.spotsOf(hits, most).faulty))
	for range fewSwitches {
		links = p.withoutBusiestDevice(links)
	}
	return len(links) >= infer.Crowd
}

func (p *Pool) withoutBusiestDevice(links []topology.LinkID) []topology.LinkID {
	ends := make([]int, len(p.fabric.Devices))
	for _, l := range links {
		ends[p.fabric.Links[l].From]++
		ends[p.fabric.Links[l].To]++
	}
	busiest := topology.DeviceID(slices.Index(ends, slices.Max(ends)))
	return slices.DeleteFunc(links, func(l topology.LinkID) bool {
		return p.fabric.Links[l].From == busiest || p.fabric.Links[l].To == busiest
	})
}

// Swamped reports whether a crowd Hides new faults, among losses that went on after some time.
func (p *Pool) Swamped(after api.Instant) bool {
	if !p.Crowded || p.spots.until <= after || len(p.spots.faulty) == 0 {
		return false
	}
	return p.Hides(slices.Collect(maps.Keys(p.spots.faulty)), p.spots.starved)
}

// Hides reports whether some faulty links hide new faults. They do so by using up the traces of many senders,
// whose share is starved, or by harming so many paths that a faint fault has few to itself.
func (p *Pool) Hides(links []topology.LinkID, starved float64) bool {
	const manySenders, manyLinks = 1.0 / 3, 0.1
	var trunks, faulty float64
	for l := range topology.LinkID(len(p.fabric.Links)) {
		trunks += float64(bit(!p.fabric.HostLink(l)))
	}
	for _, l := range links {
		faulty += float64(bit(!p.fabric.HostLink(l)))
	}
	return starved >= manySenders || faulty >= max(infer.Throng, manyLinks*trunks)
}

// starved returns the share of the senders that had no trace for most of their many losses. Only a choice of paths needs one.
func (p *Pool) starved(hits []*Hit) float64 {
	const many = 20
	all, untraced := make([]int, len(p.fabric.Ends)), make([]int, len(p.fabric.Ends))
	for _, h := range hits {
		if h.faint() && !h.Retest && len(h.Route.Prior.Links) >= h.Route.Prior.Switches {
			all[h.Route.Src] += h.Count()
			untraced[h.Route.Src] += h.Count() - bit(h.Taken().Traced())
		}
	}
	starved := 0
	for end, n := range all {
		starved += bit(n >= many && 2*untraced[end] > n)
	}
	return float64(starved) / float64(len(all))
}
