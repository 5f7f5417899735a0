package route

import "dropsight/internal/topology"

// HasAnswered reports whether a switch has answered any trace.
func (f *Fabric) HasAnswered(d topology.DeviceID) bool { return f.replies.count[d] > 0 }

// HasAnsweredFromAfar reports whether it has answered another rack's trace, from an address that the topology lists.
func (f *Fabric) HasAnsweredFromAfar(d topology.DeviceID) bool { return f.replies.habits[d].afar }
