package alert

import (
	"slices"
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

// over reports whether the entry's finding, and all of its group, have closed.
func (e *entry) over() bool {
	return e.finding.State == api.Closed && (e.Group == nil || len(e.Group.Open) == 0)
}

// taken reports whether the receiver has had the alert at its finding's severity.
func (e *entry) taken() bool {
	return e.Events > 0 && (e.finding.Graded() != api.Critical || e.paged())
}

// tellCluster passes on a Resolved event that this member has taken, if it had also taken the finding's latest page.
func (s *sender) tellCluster(event Event) {
	e := s.ledger.Entries[event.Finding.ID]
	if event.Change != Resolved || !e.taken() || e.finding.Returned != e.Returned {
		return
	}
	for _, other := range s.cluster {
		if other != s.receiver {
			other.elsewhere.add(e.finding)
		}
	}
}

// standDown resolves the alerts that are over and that another member has resolved, however briefly this one has held
// them: a cluster pages again for an alert that one member holds after another has resolved it.
// A try may have arrived, so they are not just dropped.
func (l *ledger) standDown(returned map[string]uint64) {
	for id, at := range returned {
		if e := l.Entries[id]; e != nil && e.over() && e.finding.Returned == at && e.standing() {
			l.resolveAsItIs(e)
		}
	}
}

// showHolding tells the other members which alerts this one has in full and will resolve. One that fails holds none.
func (s *sender) showHolding() {
	holding := map[string]uint64{}
	if len(s.cluster) > 1 && s.unrepeated.Load() == 0 {
		for id, e := range s.ledger.Entries {
			resolving := e.Resolving != 0 && e.finding.Returned == e.Returned && len(s.outbox.retries) == 0
			if e.taken() && !e.Copied && (e.Attempt == nil || resolving) {
				holding[id] = e.finding.Returned
			}
		}
	}
	s.holding.Store(&holding)
}

// leftToCluster reports whether a page that this member has missed should wait, because its fault is over and another
// member holds the alert. Sent just before the end, it would come out of this member's wait for its peers after their
// "resolved". A member that has not read its ledger yet may hold it too.
func (s *sender) leftToCluster(e *entry) bool {
	if e.Attempt == nil || e.Attempt.Change != Firing || !e.over() {
		return false
	}
	return slices.ContainsFunc(s.cluster, func(other *receiver) bool {
		holding := other.holding.Load()
		if other == s.receiver || holding == nil {
			return other != s.receiver
		}
		returned, holds := (*holding)[e.finding.ID]
		return holds && returned == e.finding.Returned
	})
}
