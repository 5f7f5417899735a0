package route

import "dropsight/internal/topology"

// HasAnswered reports whether a switch has answered any trace.
func (f *Fabric) HasAnswered(d topology.DeviceID) bool { return f.replies.count[d] > 0 }
