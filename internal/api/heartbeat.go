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
	// Previous is the run before this one on the same disk. It shows that this run is a restart, and no impostor.
	Previous uint64 `json:"previous,omitempty"`
	// Proofs are the tokens of the latest challenges that reached this host.
	Proofs []string `json:"proofs,omitempty"`
	// Challenger says that the agent sends the challenges in a reply.
	Challenger bool `json:"challenger,omitempty"`
	// Deposit is the one that the agent keeps, if it has any.
	Deposit *Deposit `json:"deposit,omitempty"`

	Version string `json:"version,omitempty"` // of the program
	Format  int    `json:"format,omitempty"`  // of its probes; 0 stands for 1. Agents hear only their own format

	// The versions that the agent holds.
	Roster     string `json:"roster,omitempty"`
	Assignment string `json:"assignment,omitempty"`
	Settled    uint64 `json:"settled,omitempty"` // 0 if it has no use for one
	// TakesChanges says that new orders may come as changes to that roster and that assignment.
	TakesChanges bool `json:"takes_changes,omitempty"`

	Counters Counters `json:"counters"`
	Spooled  int      `json:"spooled,omitempty"`   // reports not yet acknowledged
	DiskFull bool     `json:"disk_full,omitempty"` // those reports are in memory only
	// SetAside are those of Spooled that the collectors have refused. No other report waits for them.
	SetAside int `json:"set_aside,omitempty"`
	// Behind is how long the agent's verdicts have been held up, because it cannot read the host's drop counters.
	Behind time.Duration `json:"behind,omitempty"`
	// DriftPPM is how much faster the host's clock runs than the fleet timeline; nil until measured.
	DriftPPM *float64 `json:"drift_ppm,omitempty"`
	// DriftUnder bounds DriftPPM either way while that is nil. It is 0 if there is no bound yet.
	DriftUnder int      `json:"drift_under,omitempty"`
	Surveys    []Survey `json:"surveys,omitempty"`
	// Heard are a few peers whose probes have just arrived. They show which silent hosts are only cut off from the collectors.
	Heard []netip.Addr `json:"heard,omitempty"`
	// Neighbours are the switches that the host hears by LLDP. Most heartbeats leave them out.
	Neighbours []Neighbour `json:"neighbours,omitempty"`
	// Warnings are trains that miss a few probes, which may yet come late. Those that do not will be in a report.
	Warnings []Hit `json:"warnings,omitempty"`

	Tallies []Tally `json:"tallies,omitempty"`
	// Unheard are those that still wait for a report. They are repeated until then.
	Unheard []Unheard `json:"unheard,omitempty"`
	// RoundTrips are in every heartbeat of a small fleet, and in one every few seconds of a large one.
	RoundTrips []RoundTrips `json:"round_trips,omitempty"`
	Results    []TaskResult `json:"results,omitempty"`
	// Spare is the probes/s that the host can send for tests, and receive.
	Spare float64 `json:"spare,omitempty"`
	// Unseen names what on this host could drop probes without a counter showing it, such as "an XDP program on eth0".
	Unseen string `json:"unseen,omitempty"`
	// MTU is the least under the host's addresses, if that is below the fleet's.
	MTU uint16 `json:"mtu,omitempty"`
	// IdleLeg says that a port under one of the host's addresses is down, or is a bond's backup.
	IdleLeg bool `json:"idle_leg,omitempty"`
	// HoldsBack says that the agent finds the collectors overloaded, and so sends its warnings and reports later.
	HoldsBack bool `json:"holds_back,omitempty"`
}

// The most that one heartbeat carries.
const (
	MaxWarnings = 64
	// Warnings bring a heartbeat forward, up to WarningRate times a second and WarningGap apart.
	// WarningBurst lasts until a fault on the host's own link has been named.
	WarningRate, WarningBurst, WarningGap = 2, 16, 40 * time.Millisecond
	MaxSurveys                            = 256
)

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
