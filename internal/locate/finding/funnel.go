package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// In a pod of one rack, a few links between them carry exactly the traffic of one. No other traffic can clear
// those feeders, so faults on all of them look like one on that link.

// feeders returns those of a named link, if it has any.
func (t *Tracker) feeders(p *place) []topology.LinkID {
	if p.form != oneLink || t.Fabric.HostLink(p.links[0]) {
		return nil
	}
	link := &t.Fabric.Links[p.links[0]]
	for _, sides := range [...][2]route.Site{
		{{Kind: route.Downwards, Device: link.From}, {Kind: route.FromAbove, Device: link.From}},
		{{Kind: route.FromBelow, Device: link.To}, {Kind: route.Upwards, Device: link.To}},
	} {
		if others := t.inUse(sides[1]); slices.Equal(t.Fabric.Members(sides[0]), p.links) && len(others) <= shortList {
			return others
		}
	}
	return nil
}

// sameTraffic returns a link's feeders, if only its worst-hit traffic makes it critical.
// Bit errors on all of those look the same.
func (t *Tracker) sameTraffic(f *finding, p *place) []topology.LinkID {
	if !f.worst.known() || f.perProbe >= 2*t.Critical {
		return nil
	}
	return t.feeders(p)
}

// feedersInTurn returns a link's feeders, if its harmed five-tuples kept to one of them for longer than
// chance allows. A fault on the link itself would have harmed the traffic of all at once.
func (t *Tracker) feedersInTurn(f *finding, p *place) []topology.LinkID {
	const byChance = 1e-3
	feeders := t.feeders(p)
	if len(feeders) < 2 || !f.inferredLoss() {
		return nil
	}
	var taken []int // by each five-tuple, in order of time
	counts, heard := make([]float64, len(feeders)), map[api.Tuple]bool{}
	for _, h := range spread(filter(f.hits, func(h *pool.Hit) bool { return h.Mapped() && h.Taken().Traced() }), 256) {
		took := func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) >= route.Certain }
		if i := slices.IndexFunc(feeders, took); i >= 0 && !heard[h.Tuple] {
			taken, counts[i], heard[h.Tuple] = append(taken, i), counts[i]+1, true
		}
	}
	var run, chance float64 // that so many are drawn in a row, from a given one on
	all := float64(len(taken))
	for k, i := range taken {
		if k == 0 || taken[k-1] != i {
			run, chance = 0, 1
		}
		run, chance = run+1, chance*(counts[i]-run)/(all-run)
		if (all-run+1)*chance < byChance {
			return feeders
		}
	}
	return nil
}
