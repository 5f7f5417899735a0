// Package seam is the interface between a collector and the locator, which turns agents' evidence into findings.
// A locator does no I/O and reads no clock. Its caller gives it inputs and the time, and carries out what it returns.
package seam

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// Replay is how much of the saved reports a new locator is given before its first Step.
	Replay = 90 * time.Second
	// On a busy collector it is given only the last ReplayReports, or those of the last ReplayLeast if they are more.
	ReplayReports, ReplayLeast = 25_000, 5 * time.Second
	// MostUnweighed is the Size of the evidence that may wait for a locator before it is Ready.Full.
	// Its caller gives it about as much between two Steps, at most.
	MostUnweighed = 150_000
	// DefaultCritical is the loss rate from which a finding is critical, unless the operator says otherwise.
	DefaultCritical = 1e-4
)

// A Locator is not safe for concurrent use.
type Locator interface {
	// Apply takes in one input.
	Apply(Input)
	// Step decides what has become due. Call it about every 50 ms, and carry out the result before the next call.
	Step(Moment) Ready
	// Coverage may take time in proportion to the fabric, so call it about once a second.
	Coverage(now api.Instant) Coverage
	// Close drops the work that is under way.
	Close()
}

// Start is what a locator is made from.
type Start struct {
	// Topology is nil or Flat if the fabric is unknown. Findings then give only five-tuples and hops.
	Topology *topology.Topology
	// Differences say in words how Topology corrects the operator's file.
	Differences []string
	// Findings are those to carry on: the open ones, and those that closed within publish.Memory.
	Findings []api.Finding
	Settled  uint64  // the last Ready.Settled that was saved
	Critical float64 // zero stands for DefaultCritical
	MTU      int     // the IP length of full-size probes
	Classes  []int   // the DSCP values that are probed
	Port     uint16  // the first that probes use
}

// Moment is the time of a Step.
type Moment struct {
	Now    api.Instant
	Wall   time.Time
	Behind bool `cbor:",omitempty"` // there are saved reports that the locator has yet to be given
}

// Ready is the result of a Step. Findings, Learnt and Settled must be saved together or not at all.
type Ready struct {
	Findings []api.Finding // that are new or have changed
	Orders   []Order
	// Learnt is for the next locator's Input.Learnt. It is nil if the saved one will do.
	Learnt []byte
	// Settled is the last report that the next locator can do without.
	Settled uint64
	// Decided is the time up to which the evidence that it was given has been decided. Zero says that none has yet.
	Decided api.Instant
	// Unfinished asks for the next Step at once. Only Findings, Orders and Decided are then set,
	// and the reports given since the last finished Step do not count as located.
	Unfinished bool
	// Full asks for no reports before the next Step.
	Full bool
}

// An Order is for one host's agent. It is of no use unless it gets there at once.
type Order struct {
	Host string
	Task api.Task
}
