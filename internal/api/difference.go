package api

// PathTopologyDiff is GET, viewer: a TopologyDiff. POST, operator: loads the correction, for the same.
const PathTopologyDiff = PathTopology + "/diff"

// DifferenceKind says how the cabling differs from the topology file.
type DifferenceKind string

// The kinds of Difference.
const (
	HostMoved     DifferenceKind = "host_moved"     // a host is under another switch, or on another port
	CableMissing  DifferenceKind = "cable_missing"  // the file lacks a cable
	CableMoved    DifferenceKind = "cable_moved"    // one end of a cable is elsewhere
	CablesSwapped DifferenceKind = "cables_swapped" // two cables have each other's far ends
	CableAbsent   DifferenceKind = "cable_absent"   // the file has a cable that traces deny
)

// Difference is one error of the topology file.
type Difference struct {
	Kind   DifferenceKind `json:"kind"`
	Text   string         `json:"text"`
	Listed []Link         `json:"listed"` // the cables that the file has, and that are not there
	Seen   []Link         `json:"seen"`   // those that are there instead
}

// TopologyDiff is how the observed cabling differs from the file that was loaded.
type TopologyDiff struct {
	Differences []Difference `json:"differences"`
	Traces      int          `json:"traces"`  // the recent ones that this leader compares
	Applied     bool         `json:"applied"` // this request has loaded the correction
}
