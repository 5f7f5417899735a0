package api

import (
	"net/netip"
	"time"
)

// PathFlow gives a viewer a FlowPath on GET. Query: proto (tcp or udp), and from and to, each as HOST:PORT.
const PathFlow = "/v1/path"

// FlowPath is the way that one five-tuple takes now, and its replies.
type FlowPath struct {
	Tuple Tuple     `json:"tuple"`
	From  string    `json:"from"` // the hosts
	To    string    `json:"to"`
	At    time.Time `json:"at"`

	// Outcome is Clean only if both ways are known in full, are watched, and are in no open finding.
	Outcome Outcome `json:"outcome"`
	Summary string  `json:"summary"` // for people
	// Forward and Reverse are in the order of travel. They leave out any link that the traces do not single out.
	Forward []Link `json:"forward"`
	Reverse []Link `json:"reverse"`
	// Doubts says, for people, what is not known.
	Doubts   []string   `json:"doubts"`
	Findings []Relevant `json:"findings"`
}

// Ended is the bearing of a finding on a FlowPath that closed within EndedWithin. It does not change the outcome.
const Ended Bearing = "ended"

// EndedWithin is how long a closed finding is listed with a FlowPath.
const EndedWithin = 5 * time.Minute

// FlowTask asks an agent to trace a five-tuple of another program on its host.
type FlowTask struct {
	Tuple Tuple `json:"tuple"`
	// Ask has bit i set if the switch at TTL i+1 is to be asked.
	Ask uint16 `json:"ask"`
	// Last has the addresses of the switches beyond which the peer itself may lie. No probe is sent past one.
	Last []netip.Addr `json:"last,omitempty"`
	// Wait is how long silent switches are asked again.
	Wait time.Duration `json:"wait"`
}

// FlowTrace answers a FlowTask.
type FlowTrace struct {
	Path Path `json:"path"`
	// Unlabelled says that the flow is IPv6 and sent nothing meanwhile, so the probes lacked its flow label.
	Unlabelled bool   `json:"unlabelled,omitempty"`
	Error      string `json:"error,omitempty"`
}
