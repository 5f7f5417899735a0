package api

import (
	"net/netip"
	"time"
)

// Heartbeat is an agent's soft state. It stays out of the replicated log.
type Heartbeat struct {
	// Name is empty until the collector has told it. Addresses are sent until then, and whenever it refuses the name.
	Name      string       `json:"name,omitempty"`
	Hostname  string       `json:"hostname,omitempty"`
	Addresses []netip.Addr `json:"addresses,omitempty"`
	Run       uint64       `json:"run"`
	Goodbye   bool         `json:"goodbye,omitempty"` // the agent is stopping on purpose

	// The versions that the agent holds.
	Roster     string `json:"roster,omitempty"`
	Assignment string `json:"assignment,omitempty"`

	Counters Counters `json:"counters"`
	Spooled  int      `json:"spooled,omitempty"`   // reports not yet acknowledged
	DiskFull bool     `json:"disk_full,omitempty"` // those reports are in memory only
	// Behind is how long the agent's verdicts have been held up, because it cannot read the host's drop counters.
	Behind time.Duration `json:"behind,omitempty"`
	// DriftPPM is how much faster the host's clock runs than the fleet timeline; nil until measured.
	DriftPPM *float64 `json:"drift_ppm,omitempty"`
	Surveys  []Survey `json:"surveys,omitempty"`
	// Heard are a few peers whose probes have just arrived. They show which silent hosts are only cut off from the collectors.
	Heard []netip.Addr `json:"heard,omitempty"`
	// Warnings are trains that miss a few probes, which may yet come late. Those that do not will be in a report.
	Warnings []Hit `json:"warnings,omitempty"`
}

// MaxWarnings is the most that one heartbeat carries.
const MaxWarnings = 64

// Counters count probes since the agent started.
// Every missing probe ends in exactly one of Lost, Late, HostSide and Unknown.
type Counters struct {
	Sent      uint64 `json:"sent"`
	Received  uint64 `json:"received"`
	Corrupt   uint64 `json:"corrupt,omitempty"`
	Duplicate uint64 `json:"duplicate,omitempty"`
	Stray     uint64 `json:"stray,omitempty"`
	Lost      uint64 `json:"lost,omitempty"`
	Late      uint64 `json:"late,omitempty"`
	HostSide  uint64 `json:"host_side,omitempty"`
	Unknown   uint64 `json:"unknown,omitempty"`
}

// HeartbeatReply carries a roster or an assignment only when the agent's is out of date.
type HeartbeatReply struct {
	Now        Instant       `json:"now"` // read between the request's arrival and the reply
	Name       string        `json:"name"`
	Interval   time.Duration `json:"interval"` // until the next heartbeat
	Roster     *Roster       `json:"roster,omitempty"`
	Assignment *Assignment   `json:"assignment,omitempty"`
}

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
	Port    uint16     `json:"port"`    // the first of the PortSpan ports that probes use
	MTU     int        `json:"mtu"`     // IP length of full-size probes
	Classes []int      `json:"classes"` // DSCP values, probed in turn; every rate is shared among them

	Tick  time.Duration `json:"tick"`  // how often the agent sends and reads
	Train int           `json:"train"` // probes in a train of small probes, at most 128
	Visit int           `json:"visit"` // trains to a peer in a row

	Inbound float64 `json:"inbound"` // probes/s to expect
	// The agent asks switches for at most TraceBurst replies at once, and TraceRate a second.
	TraceRate  float64 `json:"trace_rate"`
	TraceBurst int     `json:"trace_burst"`
	// Survey is how many five-tuples the agent traces at start and after losing whole trains.
	Survey int `json:"survey"`

	Sources []Source     `json:"sources"`
	Absent  []netip.Addr `json:"absent,omitempty"` // in the roster, but not to be probed now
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
}
