package api

// StableID identifies a host, a switch, or one direction of a cable, whatever a topology calls it.
// It is 16 hexadecimal digits that mean nothing else. The empty id identifies nothing.
type StableID string
