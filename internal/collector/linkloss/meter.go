// Package linkloss keeps each link's loss by the day, where that is too faint for a finding. It does no I/O.
//
// A link that loses one probe in a million does so twice a minute, which the locator cannot tell from chance.
// Over hours it can be told. See journal/faint-loss-by-the-day.md.
package linkloss

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// The losses of so many periods say which links are the likely ones. Each period refines that in so many rounds.
	window, refinements = 60, 8
	// A faint loss takes up to mostHarmed probes of a train, and its trace leaves up to mostCrossings links.
	mostHarmed, mostCrossings = 2, 40
	// leastRate is the probes/s below which a link is not measured.
	leastRate = 100
	// A loss that waited longer in an agent's spool is not of its report's period.
	longestWait = time.Minute
)

// Period is what happened in some tens of seconds.
type Period struct {
	Length time.Duration
	// Reports are a sample, in which each stands for Weight.
	Reports []api.SavedReport
	Weight  float64
	// Rates are the links' probes/s. Findings are those of the time, whose links are left to them.
	Rates    []float64
	Findings []api.Finding
}

// Meter shares each loss among the links of its path, by how lossy the other losses show them to be.
// Links that no traffic could tell apart count as one, under the first of them.
type Meter struct {
	*topology.Topology
	recent [][]loss  // by period
	likely []float64 // each link's loss, in any unit
}

type loss struct {
	probes int
	path   []crossing
}

type crossing struct {
	link   topology.LinkID
	chance float32
}

// NewMeter returns one that knows nothing yet.
func NewMeter(t *topology.Topology) *Meter {
	return &Meter{Topology: t, likely: slices.Repeat([]float64{1}, len(t.Links))}
}

func (m *Meter) first(l topology.LinkID) topology.LinkID { return slices.Min(m.Twins(l)) }

// Measure returns the counts of a period.
func (m *Meter) Measure(p Period) Counts {
	rates := make([]float64, len(m.Links))
	for l := range topology.LinkID(len(m.Links)) {
		if first := m.first(l); l == first || slices.Contains(m.Parallel(first), l) {
			rates[first] += p.Rates[l]
		}
	}
	measured := m.measured(rates, p.Findings)
	losses := m.lay(p.Reports, measured)
	m.recent = append(m.recent[max(0, len(m.recent)+1-window):], losses)
	m.refine(rates)

	byLink := make([]Count, len(m.Links))
	for _, loss := range losses {
		m.share(loss, func(l topology.LinkID, share float64) {
			c := &byLink[l]
			c.Own, c.Crossed = c.Own+float32(share), c.Crossed+1
			c.Harm += float32(share * float64(loss.probes) * p.Weight / rates[l])
		})
	}
	var counts Counts
	for l, c := range byLink {
		if measured[l] {
			c.Key, c.Seconds = keyOf(m.StableLink(topology.LinkID(l))), float32(p.Length.Seconds())
			counts = append(counts, c)
		}
	}
	slices.SortFunc(counts, byKey)
	return counts
}

// measured says which links have enough probes, and no finding.
func (m *Meter) measured(rates []float64, findings []api.Finding) []bool {
	measured := make([]bool, len(rates))
	for l, rate := range rates {
		measured[l] = rate >= leastRate
	}
	for i := range findings {
		f := &findings[i]
		if f.State == api.Withdrawn {
			continue
		}
		for _, l := range m.LinksOf(f) {
			measured[m.first(l)] = false
		}
		if d, ok := m.DeviceByStable(f.PlaceIDs().Device); ok {
			for _, l := range m.Devices[d].In {
				measured[m.first(l)] = false
			}
		}
	}
	return measured
}

// faint reports whether a hit is of routine probes, and looks like a stray loss and not like an outage or a full queue.
func faint(h *api.Hit, saved api.Instant) bool {
	overflowed := h.Queue != nil && h.Queue.Tail && h.Queue.Wait > api.Held(h.Queue.Quiet)
	routine := h.Kind == api.Loss && h.Trains <= 1 && !h.Retest && !h.Unconfirmed && saved.Sub(h.At) < longestWait
	return routine && h.Harmed > 0 && h.Harmed <= mostHarmed && !h.Whole() && !overflowed
}

// lay returns the faint losses whose paths are known well enough, and are measured throughout.
func (m *Meter) lay(reports []api.SavedReport, measured []bool) (losses []loss) {
	var fabric *route.Fabric // a lasting one would come to hold every route
	for _, r := range reports {
		for i := range r.Hits {
			h := &r.Hits[i]
			if !faint(h, r.Saved) {
				continue
			}
			if fabric == nil {
				fabric = route.New(m.Topology)
			}
			trace, ok := fabric.Trace(h.Tuple, h.Path)
			if !ok || trace.Conflict != nil || len(trace.Way.Links) > mostCrossings {
				fabric.LearnChassis(trace)
				continue
			}
			path := m.pathOf(fabric, trace.Route)
			if !slices.ContainsFunc(path, func(c crossing) bool { return !measured[c.link] }) {
				losses = append(losses, loss{h.Harmed, path})
			}
		}
	}
	return losses
}

func (m *Meter) pathOf(fabric *route.Fabric, r route.Route) (path []crossing) {
	add := func(l topology.LinkID, chance float32) {
		l = m.first(l)
		if i := slices.IndexFunc(path, func(c crossing) bool { return c.link == l }); i >= 0 {
			path[i].chance = min(1, path[i].chance+chance)
		} else {
			path = append(path, crossing{l, chance})
		}
	}
	for _, c := range r.Way.Links {
		add(c.Link, c.P)
	}
	fabric.HostLinks(r, add)
	return path
}

func (m *Meter) share(of loss, each func(l topology.LinkID, share float64)) {
	sum := 0.0
	for _, c := range of.path {
		sum += float64(c.chance) * m.likely[c.link]
	}
	for _, c := range of.path {
		each(c.link, float64(c.chance)*m.likely[c.link]/sum)
	}
}

// refine fits the links' loss to the window by expectation-maximisation.
// Each link starts with one loss at the fleet's mean rate, so a few losses are shared evenly.
func (m *Meter) refine(rates []float64) {
	losses, probes := 0.0, 0.0
	for _, period := range m.recent {
		losses += float64(len(period))
	}
	for _, rate := range rates {
		probes += rate
	}
	if losses == 0 || probes == 0 {
		return
	}
	own := make([]float64, len(rates))
	for range refinements {
		clear(own)
		for _, period := range m.recent {
			for _, loss := range period {
				m.share(loss, func(l topology.LinkID, share float64) { own[l] += share })
			}
		}
		for l := range own {
			m.likely[l] = (own[l] + 1) / (rates[l] + probes/losses)
		}
	}
}
