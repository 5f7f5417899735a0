package played

import (
	"dropsight/internal/agent/settled"
	"dropsight/internal/api"
)

// shared returns the copy of a roster that all agents keep.
func (f *Fabric) shared(roster *api.Roster) *api.Roster {
	first, _ := f.orders.LoadOrStore(roster.Version, roster)
	return first.(*api.Roster)
}

// settledLinks is settled.New, once for all agents.
func (f *Fabric) settledLinks(s *api.Settled, roster *api.Roster) *settled.Links {
	links, known := f.orders.Load(s.Version)
	if !known {
		links, _ = f.orders.LoadOrStore(s.Version, settled.New(s, roster))
	}
	return links.(*settled.Links)
}
