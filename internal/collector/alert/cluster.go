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

// heldAlert is how a member has been told of a finding.
type heldAlert struct {
	returned     uint64 // the finding's, as is acknowledged
	acknowledged bool
	recurrence   uint64
	current      bool // it has taken that recurrence, and is not about to resolve
	sure         bool // it has the alert in full, and will resolve it; one that fails is sure of none
}

// showHolding tells the other members which alerts this one has.
func (s *sender) showHolding() {
	holding := map[string]heldAlert{}
	for id, e := range s.ledger.Entries {
		if len(s.cluster) < 2 || !e.taken() || e.Copied {
			continue
		}
		resolving := e.Resolving != 0 && e.finding.Returned == e.Returned && len(s.outbox.retries) == 0
		holding[id] = heldAlert{
			returned: e.finding.Returned, acknowledged: e.finding.Acknowledged != nil, recurrence: e.Recurrence,
			current: e.Resolving == 0 && e.Told.Recurrence == e.Recurrence,
			sure:    s.unrepeated.Load() == 0 && !e.Custody.Lapsed && (e.Attempt == nil || resolving),
		}
	}
	s.holding.Store(&holding)
}

// othersHolding returns how the other members hold the latest spell of the entry's finding.
// It also reports whether any has yet to read its ledger.
func (s *sender) othersHolding(e *entry) (alerts []heldAlert, unread bool) {
	for _, other := range s.cluster {
		holding := other.holding.Load()
		if other == s.receiver || holding == nil {
			unread = unread || other != s.receiver
		} else if held, ok := (*holding)[e.finding.ID]; ok && held.returned == e.finding.Returned {
			alerts = append(alerts, held)
		}
	}
	return alerts, unread
}

// labelAsCluster gives an alert that this member lacks the recurrence under which another has paged for it.
// One that was away has not seen the same returns of a flapping fault.
func (s *sender) labelAsCluster(e *entry) {
	untold := e.Events == 0 || e.Told.Recurrence != e.Recurrence
	if e.Resolving != 0 || !untold && !e.Custody.Lapsed {
		return
	}
	alerts, _ := s.othersHolding(e)
	i := slices.IndexFunc(alerts, func(held heldAlert) bool {
		return held.current && held.acknowledged == (e.finding.Acknowledged != nil) && (untold || held.sure)
	})
	if i >= 0 && alerts[i].recurrence != e.Recurrence {
		e.Recurrence, s.ledger.dirty = alerts[i].recurrence, true
	}
}

// overAndHeldElsewhere reports whether the entry's fault is over, and another member holds its alert or may do.
func (s *sender) overAndHeldElsewhere(e *entry) bool {
	alerts, unread := s.othersHolding(e)
	return e.over() && (unread || slices.ContainsFunc(alerts, func(held heldAlert) bool { return held.sure }))
}

// leftToCluster reports whether an alert that this member has missed or lost should wait. Sent just before the end,
// it would come out of this member's wait for its peers after their "resolved".
func (s *sender) leftToCluster(e *entry) bool {
	lacks := e.Attempt == nil && e.Custody.Lapsed || e.Attempt != nil && e.Attempt.Change == Firing
	return lacks && s.overAndHeldElsewhere(e)
}

// repeatEvent returns a repeat, which for the same reason is not meant for a member that has restarted unnoticed.
func (s *sender) repeatEvent(e *entry, v view) Event {
	event := s.alertEvent(repeated, e, v)
	if !e.Custody.Lapsed && s.overAndHeldElsewhere(e) {
		event.onlyTo = e.Custody.Started
	}
	return event
}
