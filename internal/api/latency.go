package api

// PathLatency gives a viewer a Latency on GET. Query: rack, for only the pairs from that one.
const PathLatency = "/v1/latency"

// MaxLatencyRacks is the most racks of which one Latency holds every pair.
const MaxLatencyRacks = 200

// RoundTrips are an agent's visits to one rack since its last heartbeat.
type RoundTrips struct {
	Rack int `json:"rack" cbor:"1,keyasint"` // its number in Heartbeat.Roster
	// Micros are some of the times from a train's leaving to its acknowledgement's arrival, less the peer's wait.
	Micros           []uint32 `json:"micros,omitempty" cbor:"2,keyasint,omitempty"`
	Answered         int      `json:"answered,omitempty" cbor:"3,keyasint,omitempty"`
	Unanswered       int      `json:"unanswered,omitempty" cbor:"4,keyasint,omitempty"`
	UnansweredProbes int      `json:"unanswered_probes,omitempty" cbor:"5,keyasint,omitempty"` // in the Unanswered visits
}

// Latency is the recent round-trip time and reachability between racks.
type Latency struct {
	Racks []string `json:"racks"`
	// Pairs are those that were lately measured. Beyond MaxLatencyRacks there are none, unless one rack is asked for.
	Pairs []RackLatency `json:"pairs"`
	// ByRack is from each rack to all others together. To is -1.
	ByRack []RackLatency `json:"by_rack"`
	// Reach is how well the other racks reach each one. A rack whose agents have all gone silent has 0.
	Reach []RackReach `json:"reach"`
	// UnansweredProbes counts those sent to a peer that acknowledged none of them, since this leader took this topology.
	UnansweredProbes uint64 `json:"unanswered_probes"`
}

// RackReach is the share of the recent visits to one of Latency.Racks that it acknowledged.
type RackReach struct {
	Rack    int     `json:"rack"`
	Reached float64 `json:"reached"`
}

// RackLatency is measured by the hosts of one of Latency.Racks, towards another.
type RackLatency struct {
	From    int     `json:"from"`
	To      int     `json:"to"`
	P50MS   float64 `json:"p50_ms"`
	P99MS   float64 `json:"p99_ms"`
	Reached float64 `json:"reached"` // the share of visits that were acknowledged
	Samples int     `json:"samples"` // behind P50MS and P99MS, which are 0 without any
}
