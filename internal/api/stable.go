package api

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// StableID identifies a host, a switch, or one direction of a cable, whatever a topology calls it.
// It is 16 hexadecimal digits that mean nothing else. The empty id identifies nothing.
type StableID string

// FirstID returns the id that a device gets from its first name. It is also the id of whatever
// a release without ids saved under that name. A link's id is made of several parts.
func FirstID(parts ...string) StableID {
	sum := sha256.Sum256([]byte(strings.ToLower(strings.Join(parts, "\n"))))
	return StableID(hex.EncodeToString(sum[:8]))
}

// LinkIDs are the ids of a Link and of the devices at its ends.
type LinkIDs struct {
	Link StableID `json:"link"`
	From StableID `json:"from"`
	To   StableID `json:"to"`
}

// PlaceIDs are the ids of a finding's place.
type PlaceIDs struct {
	Links  []LinkIDs `json:"links,omitempty"` // in the order of Finding.Links
	Device StableID  `json:"device,omitempty"`
	Host   StableID  `json:"host,omitempty"`
}
