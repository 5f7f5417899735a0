package fleet

import (
	"sync"

	"dropsight/internal/api"
)

const (
	// keptRosters is how many earlier ones a leader remembers. An agent with an older one is treated as if it had none.
	keptRosters = 8
	// Followers hand out a whole roster from their own copy, so the leader sends a change only if that is this much shorter.
	changeShare = 4
)

// rosters is the present roster, in the forms in which agents get it.
type rosters struct {
	whole []byte        // as CBOR
	kept  []*api.Roster // oldest first, and the present one last
	// changes are by the version that an agent holds. One gives nil if the whole is better.
	changes map[string]func() *api.RosterChange
}

// follow returns the rosters that come after r.
func (r rosters) follow(present api.Roster) (next rosters, err error) {
	if len(r.kept) > 0 && r.kept[len(r.kept)-1].Version == present.Version {
		return r, nil
	}
	if next.whole, err = api.Marshal(&present); err != nil {
		return rosters{}, err
	}
	next.kept = append(next.kept, r.kept[max(0, len(r.kept)-keptRosters):]...)
	next.changes = map[string]func() *api.RosterChange{"": changeOnce(&present, &api.Roster{}, len(next.whole))}
	for _, held := range next.kept {
		next.changes[held.Version] = changeOnce(&present, held, len(next.whole))
	}
	next.kept = append(next.kept, &present)
	return next, nil
}

func changeOnce(present, held *api.Roster, wholeSize int) func() *api.RosterChange {
	return sync.OnceValue(func() *api.RosterChange {
		change := present.ChangeFrom(held)
		if data, err := api.Marshal(change); err != nil || len(data) > wholeSize/changeShare {
			return nil
		}
		return change
	})
}

// since returns the change for an agent that holds some version, or nil if it is to get the whole.
func (r rosters) since(version string) *api.RosterChange {
	change, known := r.changes[version]
	if !known {
		change = r.changes[""]
	}
	return change()
}
