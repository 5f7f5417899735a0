package impact

import (
	"encoding/json"
	"maps"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// ReservationsNote has the Reservations, so that they outlast an election.
const ReservationsNote = "impact/reserved"

// Reservations has, for each link whose drain was called safe, the time by which that drain is to take effect.
// Until then traces across the link say nothing of what another drain would leave.
type Reservations map[api.StableID]api.Instant

// ReadReservations returns the saved ones.
func ReadReservations(tx *kv.Tx) (r Reservations, err error) {
	r = Reservations{}
	if note := store.Note(tx, ReservationsNote); note != nil {
		err = json.Unmarshal(note, &r)
	}
	return r, err
}

// Reserve adds the links, and drops those that ran out so long ago that no earlier trace still counts.
func (r Reservations) Reserve(t *topology.Topology, links []topology.LinkID, now, until api.Instant) {
	maps.DeleteFunc(r, func(_ api.StableID, until api.Instant) bool { return now.Sub(until) > api.TracedWithin })
	for _, l := range links {
		for _, id := range []api.StableID{t.StableLink(l), t.StableLink(t.Links[l].Reverse)} {
			r[id] = max(r[id], until)
		}
	}
}

// On returns the times of the links that a topology has.
func (r Reservations) On(t *topology.Topology) map[topology.LinkID]api.Instant {
	times := map[topology.LinkID]api.Instant{}
	for id, until := range r {
		if l, ok := t.LinkByStable(id); ok {
			times[l] = until
		}
	}
	return times
}
