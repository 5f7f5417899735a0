package api

import "time"

// Queue is the evidence of a full queue on a harmed train's way.
// Its times are beyond those of the quickest recent probes between the two hosts.
type Queue struct {
	// Wait is the first surviving probe's, which shows the queue that the train found.
	Wait time.Duration `json:"wait" cbor:"5,keyasint,omitempty"`
	// Delay is the slowest one's. It includes the train's own length, which a slow link draws out without any queue.
	Delay time.Duration `json:"delay" cbor:"1,keyasint"`
	// Quiet is the Wait that nine in ten of the receiver's clean trains stayed under, at the quietest of the last half hour or more.
	Quiet time.Duration `json:"quiet,omitempty" cbor:"4,keyasint,omitempty"`
	// Shorter and Longer count the clean trains between the two hosts, within a second, that were held up for
	// half to twice as long as this one: those that waited less, and more.
	Shorter int `json:"shorter,omitempty" cbor:"6,keyasint,omitempty"`
	Longer  int `json:"longer,omitempty" cbor:"7,keyasint,omitempty"`
	// Runs counts the stretches of lost probes, and Tail says that one of them ends the train.
	Runs int  `json:"runs" cbor:"8,keyasint,omitempty"`
	Tail bool `json:"tail,omitempty" cbor:"9,keyasint,omitempty"`
}

// Held returns the wait from which a train counts as held up, at a receiver with this Queue.Quiet.
func Held(quiet time.Duration) time.Duration { return 2*quiet + 20*time.Microsecond }
