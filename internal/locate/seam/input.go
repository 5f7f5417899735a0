package seam

import (
	"dropsight/internal/api"
)

// Input is one thing that a locator is told, in a form that can be recorded. One of its fields is set.
type Input struct {
	Roster    *api.Roster      `cbor:",omitempty"` // how agents number the racks
	Cabling   []byte           `cbor:",omitempty"` // encoded; it comes before any evidence
	Learnt    []byte           `cbor:",omitempty"` // the last Ready.Learnt that was saved
	Skip      api.Instant      `cbor:",omitempty"` // when the last report that it will not be given was saved
	Report    *api.SavedReport `cbor:",omitempty"`
	Heartbeat *Heard           `cbor:",omitempty"`
	Expect    string           `cbor:",omitempty"` // an agent that a former leader has heard
	Meet      *Meeting         `cbor:",omitempty"`
}

// Heard is a heartbeat that the leader has accepted.
type Heard struct {
	Agent     string
	Heartbeat *api.Heartbeat
	At        api.Instant
	Behind    bool `cbor:",omitempty"` // as in Moment
}

// A Meeting comes before an agent's first heartbeat, if it is known whether that run is new to the collectors.
type Meeting struct {
	Agent     string
	Run       uint64
	Restarted bool
	At        api.Instant
}
