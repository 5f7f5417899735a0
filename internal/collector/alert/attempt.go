package alert

import (
	"slices"

	"dropsight/internal/api"
)

// attempt is an event that the receiver has not confirmed.
type attempt struct {
	Change Change `cbor:"1,keyasint"`
	View   view   `cbor:"2,keyasint"`
}

// next returns the event to send, given the one that is due if the receiver holds Told. It is nil for none.
//
// A receiver drops a key that it has seen. So an event keeps its meaning from one try to the next,
// and one with another meaning takes a new key.
func (e *entry) next(change Change, v view) *attempt {
	old := e.Attempt
	if old != nil && e.Resolving == 0 && old.stillFires(e.finding, change, v) {
		return old
	}
	if change == "" && old != nil { // it may have to be taken back
		if change = v.Quiet; change == "" {
			change = Updated
		}
	}
	if change == Updated && old != nil && v.Quiet == "" && v.Severity == api.Critical && old.View.Severity != api.Critical {
		change = Firing // the receiver may have stood down
	}
	switch wanted := (attempt{change, v}); {
	case change == "":
		return nil
	case old != nil && (*old == wanted || old.Change == Resolved):
		return old
	default:
		return &wanted
	}
}

// stillFires reports whether a Firing event should be tried again as it is. A new key would page twice, and giving it up might page nobody.
// What has changed meanwhile follows as an update.
func (a *attempt) stillFires(f *api.Finding, change Change, v view) bool {
	if a.Change != Firing || v.Quiet != "" || f.State == api.Withdrawn || v.Recurrence != a.View.Recurrence {
		return false
	}
	return a.View.Severity == api.Critical || v.Severity != api.Critical && (change == Firing || f.Kind == api.Harm)
}

// try records that a is about to be sent.
func (e *entry) try(a *attempt) {
	if old := e.Attempt; old != nil {
		held := old.View
		if held.Place = 0; !slices.Contains(e.Doubtful, held) {
			e.Doubtful = append(e.Doubtful, held)
		}
		e.Replaced++
	}
	e.Attempt = a
}

// held returns every view that the receiver may hold.
func (e *entry) held() []view {
	if e.Events == 0 {
		return e.Doubtful
	}
	return append([]view{e.Told}, e.Doubtful...)
}
