package api

import (
	"net/netip"
	"time"
)

// Status is the health of collectors and agents.
type Status struct {
	Leader     string            `json:"leader"`
	Collectors []CollectorStatus `json:"collectors"`
	Agents     []AgentStatus     `json:"agents"` // every host of the topology
	Profile    string            `json:"profile"`
	Background float64           `json:"background"` // measured loss per path, faults left out
	Stored     Stored            `json:"stored"`
	Notices    []string          `json:"notices,omitempty"`
	// AnalysisLag is how long the oldest evidence has waited to be decided, in seconds.
	AnalysisLag float64 `json:"analysis_lag_seconds"`

	Pauses    []Pause        `json:"pauses,omitempty"`
	MaxMbit   float64        `json:"max_mbit,omitempty"`
	Versions  map[string]int `json:"versions,omitempty"`  // how many running agents have each
	Strangers []Stranger     `json:"strangers,omitempty"` // at most 100
	Unwatched int            `json:"unwatched,omitempty"` // links that the plan probes, but no probes cross
	// PausedHosts counts those that Pauses cover, whether or not their agents run.
	PausedHosts int `json:"paused_hosts,omitempty"`
}

// FoundWithin is how soon harm is promised to be in a finding.
const FoundWithin = 15 * time.Second

// Stranger is a running agent that the collectors refuse, most often because its host is not in the topology.
type Stranger struct {
	Hostname string     `json:"hostname"` // as it says
	From     netip.Addr `json:"from"`
	Version  string     `json:"version,omitempty"`
	Reason   string     `json:"reason"`
	LastSeen time.Time  `json:"last_seen"`
}

// CollectorStatus is one node as the leader sees it.
type CollectorStatus struct {
	Address string `json:"address"`
	Role    string `json:"role"` // "leader", "follower", "catching-up" or "unreachable"
	Index   uint64 `json:"index"`
}

// AgentStatus is one host as its last heartbeat showed it.
type AgentStatus struct {
	Name string `json:"name"`
	// State is "probing" once the agent sends and holds the current assignment.
	// Otherwise it is "paused", "starting", "silent", "stopped" or "never-seen".
	State    string    `json:"state"`
	LastSeen time.Time `json:"last_seen,omitzero"`
	Counters Counters  `json:"counters"`
	Spooled  int       `json:"spooled"`
	DiskFull bool      `json:"disk_full,omitempty"`
	Version  string    `json:"version,omitempty"`
	Format   int       `json:"format,omitempty"` // of its probes
	// OwnCredentials says that it does not use the shared agent.pem.
	OwnCredentials bool `json:"own_credentials,omitempty"`
	// CertificateExpires is set if they are from the operator's own authority.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
}

// Fabric is the switch graph with how well each port is watched.
type Fabric struct {
	Devices []FabricDevice `json:"devices"`
	Ports   []FabricPort   `json:"ports"`
	Target  float64        `json:"target"` // probes/s that a port needs to keep the promise
	Racks   []string       `json:"racks"`
	Loss    []RackLoss     `json:"loss"` // recent, and only pairs that lost something
}

// FabricDevice is a host or a switch. Hosts are tier 0.
type FabricDevice struct {
	Name string `json:"name"`
	Tier int    `json:"tier"`
}

// FabricPort is a link with its load.
type FabricPort struct {
	Link
	Rate        float64 `json:"rate"` // probes/s, as measured
	PlannedRate float64 `json:"planned_rate"`
	Unwatched   bool    `json:"unwatched,omitempty"`  // no probes cross it
	Unmeasured  bool    `json:"unmeasured,omitempty"` // it is too soon after an election, a load or a pause to say
	Floor       float64 `json:"floor"`                // the smallest 2 s loss that it reliably shows
	// CrossedAgo is the seconds since a trace last showed it to carry traffic. It is absent if this leader knows of none.
	CrossedAgo *float64 `json:"crossed_ago,omitempty"`
}

// RackLoss is the one-way loss between two of Fabric.Racks.
type RackLoss struct {
	From int     `json:"from"`
	To   int     `json:"to"`
	Lost int     `json:"lost"`
	Rate float64 `json:"rate"`
}
