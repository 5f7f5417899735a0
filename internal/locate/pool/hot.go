package pool

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// In a crowd, each fault is sampled by itself, whether or not a finding has its hits yet, so a new one keeps all of
// its few. A fault's hits are told by their spot: a link that they surely crossed or, for want of a trace, a rack
// that they came from or went to. Traced and untraced hits are counted apart, since either may be far more.

// keptPerSpot is about how many of the rotation's faint hits a busy spot keeps.
// Untraced hits bear on every site, so only about keptUntraced are kept in all.
const keptPerSpot, keptUntraced = 80, 1000

// spots counts the rotation's faint hits by spot.
type spots struct {
	fabric *route.Fabric
	hits   []int32
	until  api.Instant // the time of the last hit
	// faulty has the links whose own traced hits are many, and more than a noisy fabric gives so much traffic.
	faulty map[topology.LinkID]bool
	// mostlyFaulty says that those have most of the traced hits. They will have caused most of the others too.
	mostlyFaulty bool
	// untraced is the chance for an untraced hit, unless one of its hosts' links has a notable number of those.
	untraced float32
	notable  int32
	// starved is the share of the senders that have run out of traces. Only NoteSpots sets it.
	starved float64
}

// NoteSpots counts the losses of a time by spot, unless it has counted later ones. It reports whether as many links
// seem faulty as a crowd has. most is as in Measure.
func (p *Pool) NoteSpots(v interval.Interval, most float64) bool {
	if p.spots == nil || v.Until >= p.spots.until {
		hits := p.During(v)
		p.spots = p.spotsOf(hits, most)
		p.spots.starved = p.starved(hits)
	}
	return len(p.spots.faulty) >= infer.Crowd
}

// Busy reports whether a link in a crowd seemed faulty to NoteSpots, among losses that went on after some time.
func (p *Pool) Busy(l topology.LinkID, after api.Instant) bool {
	return p.Crowded && p.spots.faulty[l] && p.spots.until > after
}

// Wants reports whether a new hit is to be added. In a crowd, follow-ups at a busy spot are not: they are most of its
// hits, and no sample would have them. Such a hit is marked as removed, and the one that led to it as having none.
func (p *Pool) Wants(h *Hit) bool {
	if !p.Crowded || h.FollowUp == 0 && !h.Follows() || !h.Mapped() || h.Whole() {
		return true
	}
	h.trusted = true // or it would be judged without its trace
	if p.spots.keep(h) == 1 {
		return true
	}
	h.FollowUp, h.Unfollowed, h.removed = 0, true, h.Follows()
	return !h.removed
}

func (p *Pool) spotsOf(hits []*Hit, most float64) *spots {
	s := &spots{fabric: p.fabric, hits: make([]int32, 2*len(p.fabric.Links)+2*len(p.fabric.Racks))}
	for _, h := range hits {
		if h.faint() && !h.Retest {
			s.each(h, func(spot int) { s.hits[spot] += int32(h.Count()) })
		}
	}
	// One fault makes all of its paths busy, so a hit counts only for its busiest spot.
	own, untraced := make([]int32, len(s.hits)), 0
	for _, h := range hits {
		if h.faint() && !h.Retest {
			own[s.busiest(h)] += int32(h.Count())
			untraced += bit(!h.Taken().Way.Narrow())
		}
	}
	s.untraced, s.notable = min(keptUntraced/float32(max(untraced, 1)), 1), int32(6+2*untraced/len(p.fabric.Ends))
	for spot, n := range own {
		if 2*n < s.hits[spot] { // It is busy mostly with other spots' hits.
			s.hits[spot] = n
		}
	}
	if len(hits) > 0 {
		s.until = hits[len(hits)-1].At
		s.faulty, s.mostlyFaulty = p.seemFaulty(own[:len(p.fabric.Links)], interval.Of(hits[0].At, s.until), most)
	}
	return s
}

// seemFaulty returns the links that have too many hits for their traffic during v, and whether those have most of all.
func (p *Pool) seemFaulty(hits []int32, v interval.Interval, most float64) (_ map[topology.LinkID]bool, mostly bool) {
	const twiceCritical = 0.4 // of most
	faulty, load := map[topology.LinkID]bool{}, p.meter.PresumedAt(v.Middle())
	healthy := (twiceCritical*most + p.perTrain) * v.Length().Seconds()
	var theirs, all int32
	for l, n := range hits {
		all += n
		if link := topology.LinkID(l); n >= keptPerSpot/2 && float64(n) > healthy*load.Link(link) {
			faulty[link], theirs = true, theirs+n
		}
	}
	return faulty, 2*theirs > all
}

// each visits a hit's spots. Those of traced hits are numbered as links are, and the others come after them.
func (s *spots) each(h *Hit, visit func(spot int)) {
	r, links, first := h.Taken(), len(s.fabric.Links), 0
	sure := func(l topology.LinkID, p float32) {
		if p >= route.Certain {
			visit(first + int(l))
		}
	}
	if r.Way.Narrow() {
		s.fabric.Each(r, sure)
		return
	}
	first = links
	s.fabric.HostLinks(r, sure)
	visit(2*links + 2*int(r.Way.From))
	visit(2*links + 2*int(r.Way.To) + 1)
}

func (s *spots) busiest(h *Hit) int {
	best := -1
	s.each(h, func(spot int) {
		if best < 0 || s.hits[spot] > s.hits[best] {
			best = spot
		}
	})
	return max(best, 0)
}

// holds reports whether a hit seems to be a fault's.
func (s *spots) holds(h *Hit) bool {
	spot := s.busiest(h)
	if spot < len(s.fabric.Links) {
		return s.faulty[topology.LinkID(spot)]
	}
	return s.mostlyFaulty && s.hits[spot] >= keptPerSpot
}

// keep returns the chance that a faint hit gets into the sample.
func (s *spots) keep(h *Hit) float32 {
	chance, r := keptPerSpot/float32(max(s.hits[s.busiest(h)], keptPerSpot)), h.Taken()
	notable := r.Way.Narrow()
	s.fabric.HostLinks(r, func(l topology.LinkID, _ float32) {
		notable = notable || s.hits[len(s.fabric.Links)+int(l)] >= s.notable
	})
	if notable {
		return chance
	}
	return min(chance, s.untraced)
}
