package alert

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
)

// ledgerVersion stays as it is when fields are added, since a leader that cannot read the ledger pages again for all that is open.
const ledgerVersion = 1

// ledger is what one receiver has been told. It does no I/O.
//
// After may lag behind in the saved copy: reading the same changes again leads to the same entries.
type ledger struct {
	Version   int               `json:"version"`
	After     uint64            `json:"after"` // the Revision up to which findings have been considered
	Entries   map[string]*entry `json:"entries"`
	Verified  []*verification   `json:"verified,omitempty"` // oldest first
	Gap       api.Gap           `json:"gap,omitzero"`       // the latest that a restore left
	GapUntold bool              `json:"gap_untold,omitempty"`
	Labels    *labelSet         `json:"labels,omitempty"` // of the alerts that have no Former; nil if a program before 0.4 saved it
	Hold      time.Duration     `json:"hold,omitempty"`   // as the receiver last gave it
	Late      lateness          `json:"late,omitzero"`
	// Failing is when a send first failed, since the last time that no event was due.
	Failing api.Instant `json:"failing,omitempty"`

	members map[string]*member // of all groups, by finding; none has an entry
	dirty   bool               // it differs from the saved copy in more than After
}

// labelSet is a receiver's extra labels.
type labelSet struct {
	Extra map[string]string `cbor:"1,keyasint"`
}

// relabel gives later alerts other extra labels. Those that stand keep theirs until they resolve.
func (l *ledger) relabel(extra map[string]string) {
	if l.Labels != nil && maps.Equal(l.Labels.Extra, extra) {
		return
	}
	for _, e := range l.Entries {
		if e.standing() {
			e.Former = cmp.Or(e.Former, l.Labels)
		}
	}
	l.Labels, l.dirty = &labelSet{extra}, true
}

// admit takes in a finding that has changed.
func (l *ledger) admit(f *api.Finding) {
	old := f.FirstRevision <= l.After
	switch e, m := l.Entries[f.ID], l.members[f.ID]; {
	case e != nil:
		before := e.Recurrence
		e.update(f)
		l.dirty = l.dirty || e.Recurrence != before
	case m != nil:
		m.finding = f
	case f.State == api.Withdrawn, f.State == api.Closed && old && f.Returned <= l.After: // more evidence of what has been dealt with
	case old:
		l.addAgain(f)
	default:
		l.add(f)
	}
}

func (l *ledger) add(f *api.Finding) *entry {
	e := &entry{Admitted: f.Revision, Recurrence: f.Worsened, finding: f}
	l.Entries[f.ID], l.dirty = e, true
	return e
}

// addAgain adds a finding that has come back.
func (l *ledger) addAgain(f *api.Finding) {
	if e := l.add(f); alertName(f) != hostTrouble && f.ID != blindID {
		e.Recurrence = recurrence(f)
	}
}

func (l *ledger) remove(e *entry) {
	delete(l.Entries, e.finding.ID)
	l.dirty = true
}

func (l *ledger) oldestFirst() []*entry {
	return slices.SortedFunc(maps.Values(l.Entries), func(a, b *entry) int { return cmp.Compare(a.finding.FirstRevision, b.finding.FirstRevision) })
}

// try records that an event is about to be sent.
func (l *ledger) try(e *entry, a *attempt, now time.Time) {
	if a == e.Attempt {
		return
	}
	if e.try(a); !e.standing() {
		e.Joined = now.UnixMilli()
	}
	if a.Change == Resolved {
		l.resolve(e)
	}
	l.dirty = true
}

// resolve makes Resolved the entry's last event.
func (l *ledger) resolve(e *entry) {
	if e.Resolving == 0 {
		e.Resolving, e.Returned, l.dirty = e.finding.Until.Time().UnixMilli(), e.finding.Returned, true
	}
}

// resolveAsItIs resolves the entry for all of its finding's spells so far, so that none of them fires afterwards.
func (l *ledger) resolveAsItIs(e *entry) {
	e.Resolving = 0
	l.resolve(e)
}

// told records that the receiver has taken an event.
func (l *ledger) told(event Event, now time.Time) {
	l.dirty = true
	switch e := l.Entries[event.Finding.ID]; event.Change {
	case Verified:
		l.toldVerified(event.Finding)
	case Restored:
		l.GapUntold = false
	case Resolved:
		l.remove(e)
		if e.cameBack() {
			l.addAgain(e.finding)
		}
	default:
		e.told(event.Change, event.view, now)
	}
}

// cameBack reports whether the fault has returned since Resolved became due.
func (e *entry) cameBack() bool {
	f := e.finding       // which has no Returned until the store is in format 5
	if f.ID == blindID { // Each leader makes up its times anew.
		return e.BlindAgain
	}
	back := f.Returned > e.Returned || f.Until.Time().Sub(time.UnixMilli(e.Resolving)) > settle
	return f.State == api.Open || f.State == api.Closed && back
}
