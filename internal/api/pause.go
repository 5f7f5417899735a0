package api

import "time"

// PathPause gives a viewer a PauseStatus on GET. POST, operator: a PauseRequest, for a PauseStatus.
const PathPause = "/v1/pause"

// PauseRequest stops or restarts probing.
type PauseRequest struct {
	Devices []string `json:"devices,omitempty"` // hosts, and ToRs for the hosts under them; none for the fleet
	Resume  bool     `json:"resume,omitempty"`
	By      string   `json:"by,omitempty"`
	Note    string   `json:"note,omitempty"`
}

// Pause is one order in force. A host's own overrides its ToR's, which overrides the fleet's.
type Pause struct {
	Device  string    `json:"device,omitempty"`  // empty for the fleet
	Resumed bool      `json:"resumed,omitempty"` // an exception to a wider pause
	By      string    `json:"by,omitempty"`
	Note    string    `json:"note,omitempty"`
	Since   time.Time `json:"since"`
	// DeviceID is what the order holds on to. Device is what the topology calls that, or called it last.
	DeviceID StableID `json:"device_id,omitempty"`
}

// PauseStatus is the pauses in force, and how far the agents have followed them.
type PauseStatus struct {
	Pauses []Pause `json:"pauses"`
	Hosts  int     `json:"hosts"`
	Paused int     `json:"paused"` // of Hosts: those that the orders cover
	Untold int     `json:"untold"` // of Paused: those whose agents are not known to have stopped
	// Waiting are the running agents that have yet to follow. Silent agents may be running, and cannot be told.
	Waiting Hosts `json:"waiting"`
	Silent  Hosts `json:"silent"`
	// Stopped are the paused hosts whose agents were not running to be told.
	Stopped Hosts `json:"stopped"`
}

// Hosts counts hosts, and names the first few.
type Hosts struct {
	Count int      `json:"count"`
	Some  []string `json:"some,omitempty"`
}

// Add counts one more host.
func (h *Hosts) Add(name string) {
	if h.Count++; len(h.Some) < 5 {
		h.Some = append(h.Some, name)
	}
}
