package impact

import "dropsight/internal/topology"

// State is what is known of a link. A greater one is better.
type State uint8

// The states of a link.
const (
	Out       State = iota // routes avoid it, or the caller counts it as drained
	Suspected              // an open finding names or lists it
	Unwatched              // no probes cross it
	Reserved               // its own drain was called safe, and no trace has crossed it since the time for that ran out
	Untraced               // nothing is known against it, but no trace shows it to be in use now
	Inferred               // traces cannot tell it from its siblings, and show that some of them are in use now
	Traced                 // a trace shows it to be in use now
)

// Fabric is a topology with all that is known of it now.
type Fabric struct {
	*topology.Topology
	States []State // by link
	// Faulty has the switches that an open finding names as a whole.
	Faulty map[topology.DeviceID]bool
	// Dark reports whether a rack's hosts have all fallen silent. It may be nil.
	Dark func(rack topology.DeviceID) bool
	// Doubt says why any link may be faulty without a finding, or is empty.
	Doubt string
}

// cable returns the state of a link's cable, which is only as good as its worse direction.
func (f Fabric) cable(l topology.LinkID) State { return min(f.States[l], f.States[f.Links[l].Reverse]) }
