// Package history holds what clients saw of the collectors against what the collectors promise.
// It does no I/O, and knows the product only by its API.
package history

import (
	"time"

	"dropsight/internal/api"
)

// History is everything that a recorder saw. Its times count from the start, on the recorder's monotonic clock.
type History struct {
	Uploads      []Upload
	ReportPages  []Page[Report]
	FindingPages []Page[Finding]
	Acks         []Ack
	Readings     []Reading
	Troubles     []Trouble
	Backlogs     []Trouble // that had gone on for a day when they were reported, after a partition. They may have findings
	Orders       []Order
	Treatments   []Treatment
	Loads        []Call  // of topologies, confirmed. Each moved one more cable
	Rounds       []Round // empty if the faults came from elsewhere
	// Restores each run from before a backup until the group that gave it was gone. No upload was under way.
	Restores  []Span
	Retention Retention
	// Upgraded is when the last node of an older version stopped. That promised less about orders.
	Upgraded time.Duration

	// Load is when all clients were at work.
	Load Span
	// Final is all that each node showed once the clients had finished. A node that did not answer is missing.
	Final []State
	Nodes int
}

// Span is an interval of time.
type Span struct{ Start, End time.Duration }

// Length returns End-Start.
func (s Span) Length() time.Duration { return s.End - s.Start }

func (s Span) overlap(t Span) time.Duration {
	return max(0, min(s.End, t.End)-max(s.Start, t.Start))
}

// Call is one request to one node. It starts before the request is sent, and ends after the outcome is known.
type Call struct {
	Span
	Node int
}

// Report identifies a report and its contents. Seq and Saved are set in answers only.
type Report struct {
	ID     api.ReportID
	Digest uint64
	Bytes  int         `json:",omitempty"`
	Rare   bool        `json:",omitempty"` // it holds a flip or a host's event
	Seq    uint64      `json:",omitempty"`
	Saved  api.Instant `json:",omitempty"`
}

// Upload is one attempt to save reports. Without an acknowledgement, they may or may not be saved.
type Upload struct {
	Call
	Reports []Report
	Acked   bool
}

// Page is the answer to a query for what follows a Seq or a Revision.
type Page[T any] struct {
	Call
	After uint64
	Rows  []T
	Last  bool // it claims that nothing follows
}

// Finding is one version of a finding.
type Finding struct {
	ID            string
	Revision      uint64
	FirstRevision uint64
	Digest        uint64
	Subject
	Suspects     string `json:",omitempty"` // one link on each line
	State        api.State
	Harmed       int
	Flips        int
	Acknowledged bool
}

// Subject is what a finding is about. Link is empty unless one link is named.
type Subject struct {
	Kind  api.Kind
	Link  string    `json:",omitempty"`
	Host  string    `json:",omitempty"`
	Cause api.Cause `json:",omitempty"`
}

// Ack is an operator's acknowledgement of a finding, which a node confirmed.
type Ack struct {
	Call
	Finding string
}

// Reading is the fleet timeline as a heartbeat's reply gave it.
type Reading struct {
	Call
	Now api.Instant
}

// Trouble is a fault of the fabric or of a host that the clients acted out. No two share a subject.
type Trouble struct {
	Span
	Subject
	Harmed int // probes, in all of its reports
	// Masked means that its hits do not isolate the link once those that a recent trouble explains are set aside.
	// A shortlist with the link on it is then right too.
	Masked bool
}

// State is all the reports and findings that one node shows.
type State struct {
	Call
	Reports  []Report
	Findings []Finding
	Moved    int // cables that its topology has at other ports than the first
}

// Round is a few overlapping faults of the collectors, and the wait for all nodes to be well again.
type Round struct {
	Span   // from the first fault's start to the last one's end
	Faults []Fault
	// Survivable means that a healthy majority remained within reach of the clients.
	// The fault was then held until they were served, or for Patience.
	Survivable bool
	// Well is when every node was a leader or a follower again. It is 0 if that took over Patience.
	Well time.Duration
}

// Fault is one thing that was done to the collectors.
type Fault struct {
	Span
	Kind   string
	Nodes  []int
	Leader bool // it hit the node that had last acknowledged a report
	// Overstayed means that it should have made the node hand over, and had not after Patience.
	Overstayed bool `json:",omitempty"`
}

// The limits that Check applies.
const (
	// Patience is how long the collectors may take to serve or to recover.
	Patience = 30 * time.Second
	// Deadline is how long a finding may take, not counting outages.
	Deadline = 15 * time.Second
)
