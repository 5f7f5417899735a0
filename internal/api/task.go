package api

import "time"

// Task is an agent's part in one step of a link test. It is repeated in every HeartbeatReply until its result is in.
type Task struct {
	ID      uint64      `json:"id"`
	Traces  []TraceTask `json:"traces,omitempty"`
	Send    []Burst     `json:"send,omitempty"`
	Receive []Burst     `json:"receive,omitempty"`
	// Send starts After the task arrives, which gives the receivers time to get theirs, and lasts For.
	After time.Duration `json:"after,omitempty"`
	For   time.Duration `json:"for,omitempty"`
	// Linger is how much longer missing probes are awaited.
	Linger time.Duration `json:"linger,omitempty"`
}

// TraceTask asks for a trace of one five-tuple.
type TraceTask struct {
	Tuple Tuple  `json:"tuple"`
	Ask   uint16 `json:"ask"` // as Path.Asked
}

// Burst is the probes of a test on one five-tuple.
type Burst struct {
	Tuple  Tuple `json:"tuple"`
	Probes int   `json:"probes"`
}

// TaskResult answers a Task, entry for entry.
type TaskResult struct {
	ID       uint64       `json:"id"`
	Paths    []Path       `json:"paths,omitempty"`
	Sent     []BurstCount `json:"sent,omitempty"`
	Received []BurstCount `json:"received,omitempty"`
}

// BurstCount is what one end saw of a Burst.
type BurstCount struct {
	Probes  int `json:"probes"`
	Trains  int `json:"trains"` // sent, or received whole
	Corrupt int `json:"corrupt,omitempty"`
	// Vouched says that this host dropped nothing meanwhile.
	Vouched bool `json:"vouched"`
}
