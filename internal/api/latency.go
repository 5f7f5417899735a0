package api

// PathLatency gives a viewer a Latency on GET.
const PathLatency = "/v1/latency"

// RoundTrips are an agent's visits to one rack since its last heartbeat.
type RoundTrips struct {
	Rack int `json:"rack" cbor:"1,keyasint"` // its number in Heartbeat.Roster
	// Micros are some of the times from a train's leaving to its acknowledgement's arrival, less the peer's wait.
	Micros     []uint32 `json:"micros,omitempty" cbor:"2,keyasint,omitempty"`
	Answered   int      `json:"answered,omitempty" cbor:"3,keyasint,omitempty"`
	Unanswered int      `json:"unanswered,omitempty" cbor:"4,keyasint,omitempty"`
}

// Latency is the recent round-trip time and reachability between racks.
type Latency struct {
	Racks []string      `json:"racks"`
	Pairs []RackLatency `json:"pairs"`
}

// RackLatency is measured by the hosts of one of Latency.Racks, towards another.
type RackLatency struct {
	From    int     `json:"from"`
	To      int     `json:"to"`
	P50MS   float64 `json:"p50_ms"`
	P99MS   float64 `json:"p99_ms"`
	Reached float64 `json:"reached"` // the share of visits that were acknowledged
}
