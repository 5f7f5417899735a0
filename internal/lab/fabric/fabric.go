// Package fabric is what the lab's runner and its two fabrics agree on.
package fabric

import (
	"time"

	"dropsight/internal/api"
)

// Routing is a fabric's faults, and the routes that result.
// Links are named as in the lab's true topology. Its methods may be called concurrently.
type Routing interface {
	// Start begins a fault and returns the moment it took effect.
	Start(f Fault) (time.Time, error)
	// Stop ends the fault with that ID.
	Stop(id string) error
	// Route returns the links that a five-tuple crosses now.
	Route(t api.Tuple) []api.Link
}

// Fabric carries packets between the hosts' namespaces, and harms them on request.
type Fabric interface {
	Routing
	// Counts returns totals since the fabric was built.
	Counts() Counts
	// Coverage returns what probes have visited since the last call.
	Coverage() Coverage
	Close() error
}

// Fault is harm to packets on some links.
type Fault struct {
	ID    string // unique, and copied into Harm.Event
	Links []api.Link
	Do    string // a port event, as the scenario file spells it
	// Weights scale Rate, link by link, and need Links in the order of the topology. Nil means 1 for all.
	Weights []float64
	// Victims are the hosts whose traffic a blackhole discards. Nil means all.
	Victims []string
	// Epoch, if set, is what bursts and queues count from, so that they are in step in all parts of a lab.
	Epoch time.Time
	Params
}

// Params are a port event's fields, as the scenario file spells them.
type Params struct {
	Rate       float64 `yaml:"rate"`
	Burst      *Burst  `yaml:"burst"`
	MinBytes   int     `yaml:"min_bytes"`
	TupleShare float64 `yaml:"tuple_share"`
	DSCP       *int    `yaml:"dscp"` // harm only this class
	PerBit     float64 `yaml:"per_bit"`
	PairShare  float64 `yaml:"pair_share"`

	Load    float64 `yaml:"load"` // the mean of other traffic, as a share of the line rate
	QueueMS float64 `yaml:"queue_ms"`

	MS       float64 `yaml:"ms"`
	JitterMS float64 `yaml:"jitter_ms"`
	HoldMS   float64 `yaml:"hold_ms"`

	Count    int    `yaml:"count"`
	Offset   *int   `yaml:"offset"`
	Offsets  []int  `yaml:"offsets"`
	Field    string `yaml:"field"`
	Bit      int    `yaml:"bit"`
	Mode     string `yaml:"mode"`
	Checksum string `yaml:"checksum"`

	ConvergeMS float64 `yaml:"converge_ms"`
	Rehash     string  `yaml:"rehash"`
}

// Burst switches a drop on and off, for exponentially distributed times with these means.
type Burst struct {
	OnMS    float64 `yaml:"on_ms"`
	OffMS   float64 `yaml:"off_ms"`
	Regular bool    `yaml:"regular"` // the times are exact, as on a timer
}

// Harm is one line of the truth log.
type Harm struct {
	Event  string    `json:"event"`
	Time   time.Time `json:"time"` // the machine's own wall clock
	Link   api.Link  `json:"link"`
	Tuple  api.Tuple `json:"tuple"`  // before the change
	Change string    `json:"change"` // "drop", "delay", "reorder", "duplicate" or "flip"
	// Packets is above 1 when several packets of one train met the same fate.
	Packets int `json:"packets"`
	// Probe is false for anything else that crosses the fabric: traces, replies, messages between agents.
	Probe bool       `json:"probe"`
	Flips []api.Flip `json:"flips,omitempty"`
	// DeliveredTo is the host that a flipped packet reached, if it reached one. A switch discards
	// a packet whose IPv4 header checksum is broken, or whose new destination is no host.
	DeliveredTo string `json:"delivered_to,omitempty"`
}

// Counts are what the forwarders counted.
type Counts struct {
	Probes  uint64              // that entered the fabric
	Bytes   uint64              // their IP lengths
	Sends   uint64              // trains or single packets, as they entered
	PerLink map[api.Link]uint64 // probes
	// Exposed has, by the ID of each drop on one link, the probes that met it. The Linux fabric leaves it empty.
	Exposed map[string]uint64
	Drops   map[string]uint64 // packets that the lab lost by accident, by where; no count is 0
	// Per switch: TTL replies that were sent, and that its rate limits held back.
	Replies, Limited map[string]uint64
}

// NewCounts returns zero counts whose maps can be written.
func NewCounts() Counts {
	return Counts{
		PerLink: map[api.Link]uint64{}, Exposed: map[string]uint64{}, Drops: map[string]uint64{}, Replies: map[string]uint64{}, Limited: map[string]uint64{},
	}
}

// Dropped returns the sum of Drops.
func (c Counts) Dropped() (total uint64) {
	for _, n := range c.Drops {
		total += n
	}
	return total
}

// Coverage counts switch-level paths between racks, and ordered pairs of hosts.
type Coverage struct {
	Paths, PathsMissed int
	Pairs, PairsMissed int
}

// Host is an agent's place in the fabric.
type Host struct {
	Name  string
	Netns int // a file descriptor of its network namespace, made and owned by the runner
}
