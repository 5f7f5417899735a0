package alert

import (
	"sync"

	"dropsight/internal/api"
)

// Each member of an Alertmanager cluster is a receiver of its own. One that was away must not page for what another has paged and resolved.

// resolvedElsewhere holds the findings that other members have just resolved, each with its Returned then. It is safe for concurrent use.
// It is not saved: without it a page only repeats.
type resolvedElsewhere struct {
	mu       sync.Mutex
	returned map[string]uint64
}

func (r *resolvedElsewhere) add(f *api.Finding) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.returned == nil {
		r.returned = map[string]uint64{}
	}
	r.returned[f.ID] = f.Returned
}

func (r *resolvedElsewhere) take() (returned map[string]uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	returned, r.returned = r.returned, nil
	return returned
}

// tellCluster passes on a Resolved event that this member has taken, if it had also taken the finding's latest page.
func (s *sender) tellCluster(event Event) {
	e := s.ledger.Entries[event.Finding.ID]
	if event.Change != Resolved || e.Events == 0 || e.finding.Returned != e.Returned || e.finding.Graded() == api.Critical && !e.paged() {
		return
	}
	for _, other := range s.cluster {
		if other != s.receiver {
			other.elsewhere.add(e.finding)
		}
	}
}

// standDown resolves the alerts that are over, and that another member has dealt with. A try may have arrived, so they are not just dropped.
func (l *ledger) standDown(returned map[string]uint64) {
	for id, at := range returned {
		if e := l.Entries[id]; e != nil && e.finding.State == api.Closed && e.finding.Returned == at && e.Attempt != nil && (e.Group == nil || len(e.Group.Open) == 0) {
			e.Resolving = 0 // one that was resolving already must not fire for a return since
			l.resolve(e)
		}
	}
}
