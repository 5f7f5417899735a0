package api

import (
	"net/netip"
	"slices"
	"time"
)

// HeartbeatReply carries a roster or an assignment only when the agent's is out of date.
type HeartbeatReply struct {
	Now        Instant       `json:"now"` // read between the request's arrival and the reply
	Name       string        `json:"name"`
	Interval   time.Duration `json:"interval"` // until the next heartbeat
	Roster     *Roster       `json:"roster,omitempty"`
	Assignment *Assignment   `json:"assignment,omitempty"`
	Amendment  *Amendment    `json:"amendment,omitempty"` // only for an agent that states its Version
	Tasks      []Task        `json:"tasks,omitempty"`
	Challenges []Challenge   `json:"challenges,omitempty"`
	// Deposit replaces the one that the agent keeps. WantsDeposit asks for that one whole, in the next heartbeat.
	Deposit      *Deposit `json:"deposit,omitempty"`
	WantsDeposit bool     `json:"wants_deposit,omitempty"`
	Settled      *Settled `json:"settled,omitempty"` // only if the agent's is out of date

	// These may stand for Roster and Assignment, if the heartbeat said TakesChanges: see Expand.
	RosterChange     *RosterChange     `json:"roster_change,omitempty"`
	AssignmentChange *AssignmentChange `json:"assignment_change,omitempty"`
}

// Amendment changes the assignment that the agent holds. A pause thus needs no new assignments, which are large.
type Amendment struct {
	Of      string `json:"of"` // the version that it applies to
	Version string `json:"version"`
	Paused  bool   `json:"paused,omitempty"`
	// Gone join Assignment.Absent, and Back leave it.
	Gone []netip.Addr `json:"gone,omitempty"`
	Back []netip.Addr `json:"back,omitempty"`
}

// Amended returns a copy of the assignment with the amendment applied. It is nil unless there is one, and it is for this version.
func (a *Assignment) Amended(m *Amendment) *Assignment {
	if a == nil || m == nil || a.Version != m.Of {
		return nil
	}
	next := *a
	next.Version, next.Paused, next.Absent = m.Version, m.Paused, append(Without(a.Absent, m.Back), m.Gone...)
	return &next
}

// Without returns a copy of some addresses that lacks the others.
func Without(addresses, others []netip.Addr) []netip.Addr {
	unwanted := make(map[netip.Addr]bool, len(others))
	for _, a := range others {
		unwanted[a] = true
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(a netip.Addr) bool { return unwanted[a] })
}

// PathWake holds an agent's GET until the collectors have news for it, and then gives 200: it should send a heartbeat.
// After WakeWait without news it gives 204. Query: name, and after (the Now of its last HeartbeatReply).
const (
	PathWake = "/v1/wake"
	WakeWait = 90 * time.Second
)

// Roster lists the addresses that can be probed. All agents hold the same one.
type Roster struct {
	Version string `json:"version"`
	// A rack is the addresses of one family that hang off the same switches.
	Racks [][]netip.Addr `json:"racks"`
}

// Assignment is one agent's part of the plan.
type Assignment struct {
	Version string `json:"version"`
	Roster  string `json:"roster"` // the version that rack numbers refer to

	// Keys[0] signs probes, and any of them is accepted.
	Keys    []ProbeKey `json:"keys"`
	Port    uint16     `json:"port"`          // the first of the PortSpan ports that probes use
	MTU     int        `json:"mtu"`           // IP length of full-size probes
	Classes []int      `json:"classes"`       // DSCP values, probed in turn; every rate is shared among them
	ECT     []int      `json:"ect,omitempty"` // those of them whose probes are ECN-capable

	Tick  time.Duration `json:"tick"`  // how often the agent sends and reads
	Train int           `json:"train"` // probes in a train of small probes, at most 128
	Visit int           `json:"visit"` // trains to a peer in a row

	Inbound float64 `json:"inbound"` // probes/s to expect
	// The agent asks switches for at most TraceBurst replies at once, and TraceRate a second.
	TraceRate  float64 `json:"trace_rate"`
	TraceBurst int     `json:"trace_burst"`
	// Survey is how many five-tuples the agent traces at start and after losing whole trains.
	Survey int `json:"survey"`
	// Resurvey changes whenever the agent is to trace that many again.
	Resurvey int `json:"resurvey,omitempty"`
	// SurveyRate is how many it traces each second after that.
	SurveyRate float64 `json:"survey_rate,omitempty"`
	// FollowUp is how many probes follow a traced loss on its five-tuple.
	FollowUp int `json:"follow_up,omitempty"`
	// MaxMbit is the most that the host sends, retests, traces and messages included. Zero is no limit.
	MaxMbit float64 `json:"max_mbit,omitempty"`
	// Paused stops everything that the agent sends to other agents or to switches.
	Paused bool `json:"paused,omitempty"`

	Sources []Source     `json:"sources"`
	Absent  []netip.Addr `json:"absent,omitempty"` // in the roster, but not to be probed now
	// Silent are the peers that the collectors have lost. They get only a trickle, unless they answer.
	// Version 0.4 ignores it.
	Silent []netip.Addr `json:"silent,omitempty"`
}

// ProbeKey authenticates probes.
type ProbeKey [16]byte

// Probes use UDP ports Port to Port+PortSpan-1, as source and destination.
const (
	DefaultPort = 28672
	PortSpan    = 1312
)

// Source is what an agent sends from one of its addresses.
type Source struct {
	Addr   netip.Addr `json:"addr"`
	Shares []Share    `json:"shares"`
}

// Share is the traffic to one rack. An assignment has up to thousands, hence the short CBOR keys.
type Share struct {
	Rack int     `json:"rack" cbor:"1,keyasint"`
	Rate float64 `json:"rate" cbor:"2,keyasint"` // probes/s to each peer in it, other than the sender itself and the absent
	Hops int     `json:"hops" cbor:"3,keyasint"` // switches on the way
	// KeyHops has bit i set if TTL i+1 is among the fewest whose answers fix the whole path.
	KeyHops uint16 `json:"key_hops,omitempty" cbor:"4,keyasint,omitempty"`
	// Bundled has bit i set if parallel cables lead into that switch. It is a key hop too where answers name their ports.
	Bundled uint16 `json:"bundled,omitempty" cbor:"5,keyasint,omitempty"`
}
