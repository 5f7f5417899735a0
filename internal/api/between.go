package api

import "time"

// PathBetween gives a viewer a Between on GET. Query: a and b (hosts), since and until (RFC 3339).
const PathBetween = "/v1/between"

// CannotSay is the outcome of a Between that is neither Clean nor Harmed.
const CannotSay Outcome = "unknown"

// Between says whether anything on any path between two hosts, either way, harmed packets during a span.
type Between struct {
	A     string    `json:"a"`
	B     string    `json:"b"`
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`

	// Outcome is Clean only if every link of those paths was watched throughout.
	Outcome Outcome `json:"outcome"`
	Summary string  `json:"summary"` // for people
	// Pending says that the end of the span is too recent to judge.
	Pending bool    `json:"pending,omitempty"`
	Links   int     `json:"links"`
	Floor   float64 `json:"floor,omitempty"` // the smallest 2 s loss that would have shown on any of them, whenever it was watched
	// Traffic is that for which Outcome and Floor hold.
	Traffic *ProbedTraffic `json:"traffic,omitempty"`

	Findings  []Relevant  `json:"findings"`
	Unwatched []Unwatched `json:"unwatched"`
	More      bool        `json:"more,omitempty"` // one of those lists was cut short; Outcome rests on all
}

// Relevant is a finding in brief, with what it means for a pair of hosts.
type Relevant struct {
	Finding
	Bearing Bearing `json:"bearing"`
}

// Bearing is what a finding means for a pair of hosts.
type Bearing string

// The bearings.
const (
	OnPath  Bearing = "harmed" // it harmed packets on a path between them, during the span
	Perhaps Bearing = "maybe"  // its place or its time is not sure enough to say
	OnHost  Bearing = "host"   // it is about one of the two, and harmed no packets
)

// Unwatched is a time in which harm could have gone unseen.
type Unwatched struct {
	What   string    `json:"what,omitempty"`   // a host or a link; empty for everything
	Others int       `json:"others,omitempty"` // more links, for the same time and reason
	Reason string    `json:"reason"`
	Why    string    `json:"why"` // the reason, for people
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
}
