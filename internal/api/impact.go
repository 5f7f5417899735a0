package api

import "time"

// PathImpact gives a viewer an Impact on GET. Query: finding, or device and port. without lists cables that count as
// drained, as DEVICE:PORT,... within is how lately a trace must have crossed a cable, or else TracedWithin.
// reserve is for how long other drains must not count on the place, if its own drain is safe.
const PathImpact = "/v1/impact"

// TracedWithin is how lately traces must have crossed a cable for a Drain to count on it, unless the caller says.
const TracedWithin = time.Minute

// LongestReservation bounds the parameter reserve.
const LongestReservation = time.Minute

// Impact says whose traffic crosses a place, and what draining it would leave.
type Impact struct {
	Finding string `json:"finding,omitempty"`
	Links   []Link `json:"links"`
	// Idle says that routes avoid all of Links now. Hosts then holds what would cross them in service.
	Idle  bool        `json:"idle,omitempty"`
	Hosts []HostShare `json:"hosts"` // the largest share first
	Drain Drain       `json:"drain"`
}

// HostShare is the part of a host's five-tuples that cross a place, if it talks to all other hosts alike.
type HostShare struct {
	Host     string  `json:"host"`
	Share    float64 `json:"share"` // the larger of Sent and Received
	Sent     float64 `json:"sent"`
	Received float64 `json:"received"`
}

// Safety says whether a drain leaves enough.
type Safety string

// The verdicts on a drain.
const (
	Safe          Safety = "safe"
	Unsafe        Safety = "unsafe"
	SafetyUnknown Safety = "unknown"
)

// Drain is what taking a cable or a switch out of service would leave.
type Drain struct {
	Safety  Safety `json:"safety"`
	Summary string `json:"summary"` // for people
	// Pending says that the verdict is unknown only for want of evidence, which may yet come.
	Pending bool `json:"pending,omitempty"`
	// Left has an entry for each device that would lose a cable, the worst off first.
	Left []CablesLeft `json:"left"`
}

// CablesLeft counts the cables that join a device to one tier.
type CablesLeft struct {
	Device  string `json:"device"`
	Host    bool   `json:"host,omitempty"`
	Kind    string `json:"kind"` // "uplink", "downlink" or, within a tier, "link"
	Total   int    `json:"total"`
	Healthy int    `json:"healthy"` // would stay in service, and are in no open finding
	Traced  int    `json:"traced"`  // of those, traces have lately crossed both ways
	Needed  int    `json:"needed"`
}
