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

// Links returns those that an open finding names or lists, whatever its severity, and whether or not it is quiet.
func (s *Suspects) Links(tx *kv.Tx, t *topology.Topology) (map[topology.LinkID]bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.catchUp(tx); err != nil {
		return nil, err
	}
	links := map[topology.LinkID]bool{}
	for _, f := range s.places {
		for _, l := range t.LinksOf(f) {
			links[l] = true
		}
	}
	return links, nil
}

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
		if f.State == api.Open && len(f.Links()) > 0 {
			s.places[f.ID] = &api.Finding{Link: f.Link, Suspects: f.Suspects, IDs: f.IDs}
		}
	}
	s.revision = totals.Revision
	return nil
}
