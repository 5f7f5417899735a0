package exposure

import (
	"math"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// drift is the share by which a rack's sending or listening may change before a slot is worked out again.
// Nearly every tally only confirms what was presumed, and a large fleet sends thousands a second.
const drift = 0.06

// A slot is the presumed load in one Slot of time, with what it rests on.
type slot struct {
	*Load
	checked uint64    // Meter.touches, when ends was last brought up to date
	ends    []endLoad // by end
	drifted []endLoad // by rack, since the load was worked out
	links   []float32 // what the load has answered, or -1
}

type endLoad struct{ sends, listens float32 }

// touch notes that something has been learnt about an end.
func (m *Meter) touch(e *end) {
	m.touches++
	m.touched[e.id] = m.touches
	clear(m.confirmed)
}

// slotLength is Slot, or less in a fabric so small that one host's coming and going matters.
func (m *Meter) slotLength() time.Duration {
	const small = 300
	if len(m.ends) < small {
		return Slot / 5
	}
	return Slot
}

func (m *Meter) slotAt(t api.Instant) *slot {
	if s := m.lastSlot; s != nil && m.staleFrom == 0 && s.checked == m.touches && t >= s.during.From && t < s.during.Until {
		return s
	}
	m.refresh()
	number := int64(t) / m.slotLength().Microseconds()
	s := m.slots[number]
	if s == nil || !s.update() {
		if len(m.slots)*8*(len(m.fabric.Links)+len(m.ends)) > cacheBytes || len(m.slots) > 1024 {
			clear(m.slots)
		}
		s = m.newSlot(api.Instant(number * m.slotLength().Microseconds()))
		m.slots[number] = s
	}
	m.lastSlot = s
	return s
}

func (m *Meter) newSlot(from api.Instant) *slot {
	s := &slot{
		Load: m.load(interval.Of(from, from.Add(m.slotLength())), false), checked: m.touches,
		ends: make([]endLoad, len(m.ends)), drifted: make([]endLoad, len(m.fabric.Racks)), links: make([]float32, len(m.fabric.Links)),
	}
	for id := range s.ends {
		s.ends[id] = s.endLoad(route.EndID(id))
	}
	for l := range s.links {
		s.links[l] = -1
	}
	return s
}

func (s *slot) endLoad(id route.EndID) endLoad {
	return endLoad{float32(s.sends(id)), float32(s.listens(id))}
}

// update looks again at the ends that were touched, and reports whether the load still holds.
func (s *slot) update() bool {
	m := s.m
	if s.checked == m.touches {
		return true
	}
	for id, touched := range m.touched {
		if touched <= s.checked {
			continue
		}
		was, is := s.ends[id], s.endLoad(route.EndID(id))
		if was == is {
			continue
		}
		end := &m.fabric.Ends[id]
		d, rack := &s.drifted[end.Rack], &s.racks[end.Rack]
		s.ends[id], d.sends, d.listens = is, d.sends+is.sends-was.sends, d.listens+is.listens-was.listens
		if math.Abs(float64(d.sends)) > drift*rack.sent || math.Abs(float64(d.listens)) > drift*rack.listeners {
			return false
		}
		for _, l := range end.Up {
			s.links[l], s.links[m.fabric.Links[l].Reverse] = -1, -1
		}
		clear(s.scoped)
	}
	s.checked = m.touches
	return true
}

func (s *slot) through(site route.Site) (rate float64) {
	switch {
	case site.Kind == route.Everywhere || site.Scope.By != route.All:
		return s.Through(site)
	case site.Kind == route.Link:
		return s.link(site.Link)
	}
	for _, l := range s.m.fabric.LinksOf(site) {
		rate += s.link(l)
	}
	return rate
}

func (s *slot) link(l topology.LinkID) float64 {
	if s.links[l] < 0 {
		s.links[l] = float32(s.Link(l))
	}
	return float64(s.links[l])
}
