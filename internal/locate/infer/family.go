package infer

import (
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// A port may harm one address family and spare the other. That is no sign of a fault that picks hosts.

// OneFamily reports whether so many hits of each address family are of one by more than chance.
func OneFamily(v4, v6 int) bool {
	const telling = 20 // times as many
	return max(v4, v6) >= telling*(1+min(v4, v6))
}

// sparedFamily returns the share of the fleet's trains in the address family that some hits spare, or 0 if they are of both.
func (s *search) sparedFamily(hits []int32) float64 {
	v4 := count(hits, s.isIPv4)
	switch v6 := len(hits) - v4; {
	case !OneFamily(v4, v6):
		return 0
	case v4 > v6:
		return s.IPv6
	}
	return s.IPv4
}

// ofSparedFamily returns the confirmed trains across a site during v that are of the address family which some hits spare, if they do.
func (s *search) ofSparedFamily(site route.Site, hits []int32, v interval.Interval) (trains float64) {
	if s.sparedFamily(hits) == 0 {
		return 0
	}
	v4 := s.mostlyIPv4(hits)
	for i, rack := range s.Fabric.Racks {
		if s.Fabric.Ends[rack.Ends[0]].Addr.Is4() != v4 {
			site.Scope = route.Scope{By: route.ToRack, ID: int32(i)}
			_, most := s.Exposure.ConfirmedRange(site, v)
			trains += most
		}
	}
	return trains
}

// fitFamily returns a fault like an even one, that has the same mean rate and keeps to one address family. It may return nil.
func (s *search) fitFamily(even *fault) *fault {
	const penalty = 2
	if s.IPv4 == 0 || s.IPv6 == 0 {
		return nil
	}
	var hits []int32
	even.each(func(e *entry) {
		if even.harm(e) > s.intensity[e.hit] {
			hits = append(hits, e.hit)
		}
	})
	spared := s.sparedFamily(hits)
	if spared == 0 {
		return nil
	}
	v4 := s.mostlyIPv4(hits)
	return s.fitPart(even, 1-spared, penalty, func(i int) bool { return s.isIPv4(even.entries[i].hit) == v4 })
}

func (s *search) isIPv4(hit int32) bool { return s.Fabric.Ends[s.Hits[hit].Dst].Addr.Is4() }

func (s *search) mostlyIPv4(hits []int32) bool { return 2*count(hits, s.isIPv4) > len(hits) }
