package infer

import (
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// evident reports whether the traces of a fault among many leave no other place for it, so that it needs no examination.
// Many of them crossed its link and no other fault, no two further links have most of those, and its switches are mostly sound.
// That is told from its own hits, however many other faults there are.
func (s *search) evident(f *fault) bool {
	if !s.Crowded || !s.hurried() || f.site.Kind != route.Link || s.hole(f) || s.picking(f) {
		return false
	}
	link := &s.Fabric.Links[f.site.Link]
	if !s.mostlySound(link.From) || !s.mostlySound(link.To) {
		return false
	}
	const alone, mostShared = 0.9, 0.7
	hits, crossed := 0.0, map[topology.LinkID]float64{}
	f.each(func(e *entry) {
		h := &s.Hits[e.hit]
		if e.p >= route.Certain && h.Traced() && !h.Retest && !h.Remembered && f.harm(e) > alone*s.intensity[e.hit] {
			hits++
			s.Fabric.Each(h.Route, func(l topology.LinkID, p float32) { crossed[l] += float64(p) })
		}
	})
	delete(crossed, f.site.Link)
	var first, second float64
	for _, n := range crossed {
		first, second = max(first, n), max(second, min(first, n))
	}
	return hits >= manyTraced && first+second < mostShared*hits
}

// mostlySound reports whether a good part of the traffic on each side of a switch meets no fault there. A host counts as sound.
func (s *search) mostlySound(d topology.DeviceID) bool {
	const mostHarmed = 0.6
	if s.Fabric.Devices[d].Host {
		return true
	}
	at := s.Hits[len(s.Hits)/2].At
	for _, kind := range [...]route.Kind{route.FromBelow, route.FromAbove, route.Upwards, route.Downwards} {
		side := route.Site{Kind: kind, Device: d}
		if harmed := s.harmedOn(side, s.faults, at); harmed > 0 && harmed > mostHarmed*s.Exposure.Presumed(side, at) {
			return false
		}
	}
	return true
}
