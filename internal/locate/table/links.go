package table

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

type link struct {
	slots  []int32 // of the entries that may have a row across it
	probes float64 // a second, of the small wheels
	even   float64 // their trains a second before any order
	group  *group
}

// group is the links between one device and the tier above, in one direction.
// Few mapped five-tuples cross each, so the large wheel's traffic is estimated from their mean.
type group struct {
	even float64
	used int
}

// leastEven is the traffic from which a link counts as in use.
const leastEven = 2

// load is what one mapped five-tuple adds to the links of its latest path.
type load struct {
	path         *row.Path
	probes, even float64
}

// wheels are the fleet's totals a second.
type wheels struct{ largeTrains, largeProbes, even float64 }

func (w *wheels) addLarge(sent *account, sign float64) {
	w.largeTrains += sign * sent.rate
	w.largeProbes += sign * sent.rate * sent.size
}

func newLinks(t *topology.Topology) []link {
	links, groups := make([]link, len(t.Links)), make([][2]group, len(t.Devices))
	for id, l := range t.Links {
		switch from, to := t.Devices[l.From].Tier, t.Devices[l.To].Tier; {
		case from < to:
			links[id].group = &groups[l.From][0]
		case from > to:
			links[id].group = &groups[l.To][1]
		default:
			links[id].group = &group{}
		}
	}
	return links
}

func loadOf(path *row.Path, p api.Pace) load {
	return load{path, float64(p.Rate * p.Probes), float64(p.Even)}
}

func (t *Table) setLoad(e *entry, next load) {
	if e.load != next {
		t.addLoad(e.load, -1)
		t.addLoad(next, 1)
		e.load = next
	}
}

func (t *Table) addLoad(load load, sign float64) {
	if load.probes == 0 {
		return
	}
	t.wheels.even += sign * load.even
	for id, chance := range load.path.Links {
		l := &t.links[id]
		if l.even >= leastEven {
			l.group.used--
		}
		l.probes += sign * chance * load.probes
		l.even += sign * chance * load.even
		l.group.even += sign * chance * load.even
		if l.even >= leastEven {
			l.group.used++
		}
	}
}

// list puts an entry's slot on some links, and takes it off all others. Both lists are sorted.
func (t *Table) list(e *entry, links []topology.LinkID) {
	if slices.Equal(e.listed, links) {
		return
	}
	for _, id := range e.listed {
		if _, stays := slices.BinarySearch(links, id); !stays {
			l := &t.links[id]
			i := slices.Index(l.slots, e.slot)
			l.slots = slices.Delete(l.slots, i, i+1)
		}
	}
	for _, id := range links {
		if _, was := slices.BinarySearch(e.listed, id); !was {
			t.links[id].slots = append(t.links[id].slots, e.slot)
		}
	}
	e.listed = slices.Clone(links)
}

// On implements row.Map.
func (t *Table) On(l topology.LinkID) []int32 { return t.links[l].slots }

// Load implements row.Source.
func (t *Table) Load(id topology.LinkID) float64 {
	probes := t.links[id].probes + t.largeShare(id)*t.wheels.largeProbes
	if probes < 1 { // sums leave crumbs
		return 0
	}
	return probes / place.MeanTrain
}

// largeShare estimates the share of the fleet's large wheels that crosses a link.
func (t *Table) largeShare(id topology.LinkID) float64 {
	l := &t.links[id]
	switch {
	case t.wheels.even < leastEven: // nothing is mapped, and the plan gives each link about what a host sends
		return 1 / float64(len(t.fabric.Ends))
	case l.even < leastEven:
		return 0
	}
	return t.groupShare(id)
}

// groupShare is the same for a time in which routes use the link.
func (t *Table) groupShare(id topology.LinkID) float64 {
	g := t.links[id].group
	return max(g.even, 0) / float64(max(g.used, 1)) / t.wheels.even
}

// Unmapped implements row.Source. The planned five-tuples that crossed a link show when routes used it,
// and their hosts stand for all that did.
func (t *Table) Unmapped(id topology.LinkID, during interval.Interval) float64 {
	if t.wheels.even < leastEven {
		return t.largeShare(id) * t.wheels.largeTrains * during.Length().Seconds()
	}
	var crossing, vouched float64 // seconds, over all five-tuples
	used := interval.Of(never, 0)
	for _, slot := range t.links[id].slots {
		e := t.entries[slot]
		if e.Origin != api.OriginPlanned || len(e.paces) == 0 {
			continue
		}
		// While acks fail, a receiver may not know of the large wheel's trains either, and only some are reported.
		sent := e.vouchedBySender()
		for _, unacked := range e.unacked {
			if unacked.Meets(during) {
				sent = without(sent, unacked)
			}
		}
		for _, leg := range e.legs {
			part := leg.Clip(during)
			if part.Length() <= 0 || leg.path.Chance(id) == 0 {
				continue
			}
			used = used.Join(part)
			crossing += part.Length().Seconds()
			vouched += overlap(sent, e.dst.heard.times, part).Seconds()
		}
	}
	if crossing == 0 {
		return t.untold(id) * during.Length().Seconds()
	}
	return t.groupShare(id) * t.wheels.largeTrains * used.Length().Seconds() * vouched / crossing
}

// untold estimates the large wheel's trains a second that would hold all the probes on a host's link,
// if that host has told nothing. Others report its harmed trains, and those alone would make the link look lossy.
func (t *Table) untold(id topology.LinkID) float64 {
	from := t.fabric.Links[id].From
	if !t.fabric.Devices[from].Host || len(t.links[id].slots) == 0 || t.senders[t.fabric.Devices[from].Name] != nil {
		return 0
	}
	const bothWheels = 5
	return bothWheels * t.wheels.largeTrains / float64(len(t.fabric.Ends))
}
