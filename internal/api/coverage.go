package api

// PathCoverage gives a viewer a Coverage on GET. With device and port in the query, its Ports are the two directions of that cable.
const PathCoverage = "/v1/coverage"

// Coverage is how well the ports are watched, in brief. Unlike a Fabric, it stays small at any size of fleet.
type Coverage struct {
	Target    float64 `json:"target"`
	Total     int     `json:"total"`
	Thin      int     `json:"thin"` // Unwatched included
	Unwatched int     `json:"unwatched"`
	// Switches have a thin port, or a host with one.
	Switches []string `json:"switches"`
	// Ports are some of the thin ones, or of all if none is. The lowest rate comes first.
	Ports []FabricPort `json:"ports"`
	// Tests are the latest of the cable that was asked for, oldest first.
	Tests []Verification `json:"tests,omitempty"`
}

// Thin reports whether the port gets too few probes to keep the promise. It allows for the noise in a measured rate.
func (p FabricPort) Thin(target float64) bool {
	return p.Unwatched || p.Rate < target && (p.PlannedRate < target || p.Rate < 0.75*target)
}
