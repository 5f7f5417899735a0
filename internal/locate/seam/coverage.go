package seam

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/topology"
)

// Coverage is what a locator knows besides findings. Slices for links are indexed by topology.LinkID.
type Coverage struct {
	Background   float64         // the measured loss on a long path, faults and bursts left out
	CutOff       map[string]bool // hosts that probe but cannot reach the collectors
	Notices      []string        // what an operator should know that is not a finding
	Contradicted bool            // traces keep contradicting the topology
	Swamped      bool            // standing faults are so many that new ones can go unseen
	Settled      *api.Settled    // for agents; nil until it is known
	Racks        []string        // as Loss numbers them
	Loss         []api.RackLoss
	Rates        []float64     // each link's measured probes/s; nil until the agents have checked in
	Crossed      []api.Instant // when a trace last took each link, or 0
	Uses         []Use         // of each link; nil until the first Step
	Lapses       []Lapse       // of about the last minute
}

// Use is what is known of a link now.
type Use struct {
	// Shown is the time up to which its lapses are known:
	// that of the last trace across it, or the end of time if traces can show none.
	Shown api.Instant
	// Bypassed says that routes are known to avoid it. A pause does not change that.
	Bypassed bool
	// Awaited says that its hosts have only just begun to probe, so its measured rate says nothing yet.
	Awaited bool
	// Missed says that surveys have gone round it since its last trace, as they do by chance once in 1,000 looks.
	// That is too little for a lapse, but the trace no longer shows the present.
	Missed bool
	// Inferred is when a survey last took it or a sibling that no reply can tell from it, or 0.
	Inferred api.Instant
}

// A Lapse is a time in which routes may have avoided a link.
type Lapse struct {
	Link topology.LinkID
	interval.Interval
	Unshown bool // nothing says that they did, but traces got too few answers to tell
	Hushed  bool // a switch at one end may only have stopped answering traces
	Open    bool // it goes on
}
