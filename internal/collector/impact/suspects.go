package impact

import (
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// Suspects follows the places of open findings, so that asking costs only the findings that have changed.
// The zero value is ready, and it is safe for concurrent use.
type Suspects struct {
	mu       sync.Mutex
	places   map[string]*api.Finding // by id
	revision uint64
}

// Places are those that open findings name or list, whatever their severity, and whether or not they are quiet.
type Places struct {
	Switches map[topology.DeviceID]bool
	Links    map[topology.LinkID]bool // but for those that a finding lists as its switch's
	Unplaced string                   // the id of a critical finding that has no place, and so may be anywhere
}

// Places returns them as they are now.
func (s *Suspects) Places(tx *kv.Tx, t *topology.Topology) (Places, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.catchUp(tx); err != nil {
		return Places{}, err
	}
	p := Places{Switches: map[topology.DeviceID]bool{}, Links: map[topology.LinkID]bool{}}
	for id, f := range s.places {
		d, named := switchOf(t, f)
		if named {
			p.Switches[d] = true
		}
		for _, l := range t.LinksOf(f) {
			if !named || t.Links[l].From != d && t.Links[l].To != d {
				p.Links[l] = true
			}
		}
		if !hasPlace(f) {
			p.Unplaced = max(p.Unplaced, id)
		}
	}
	return p, nil
}

func hasPlace(f *api.Finding) bool { return f.Device != "" || len(f.Links()) > 0 }

func (s *Suspects) catchUp(tx *kv.Tx) error {
	const mostChanges = 1000 // beyond that, the open findings are quicker to read
	totals, err := store.ReadTotals(tx)
	if err != nil || s.places != nil && totals.Revision <= s.revision {
		return err
	}
	q := store.FindingQuery{After: s.revision}
	afresh := s.places == nil || totals.Revision-s.revision > mostChanges
	if afresh {
		q = store.FindingQuery{State: api.Open}
	}
	changed, _, err := store.Findings(tx, q)
	if err != nil {
		return err
	}
	if afresh {
		s.places = map[string]*api.Finding{}
	}
	for _, f := range changed {
		delete(s.places, f.ID)
		if f.State == api.Open && (hasPlace(&f) || f.Host == "" && f.Graded() == api.Critical) {
			s.places[f.ID] = &api.Finding{Link: f.Link, Suspects: f.Suspects, Device: f.Device, IDs: f.IDs}
		}
	}
	s.revision = totals.Revision
	return nil
}
