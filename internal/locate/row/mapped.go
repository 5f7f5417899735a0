package row

import (
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Mapped is a mapped five-tuple as it is now.
type Mapped struct {
	api.MappedTuple
	ID       api.MapID
	Src, Dst topology.DeviceID // the hosts

	Path   Path        // by its latest trace
	Traced api.Instant // when that was
	// Rate, Probes and Even are as in its latest api.Pace.
	Rate, Probes, Even float32
	// Dead says that it loses all its trains, or that its acknowledgements are late.
	Dead bool
}

// Map is the mapped five-tuples. Each has a slot, which another may take once it has ended.
type Map interface {
	Slots() int
	// Mapped returns the five-tuple in a slot, or false if it has ended.
	Mapped(slot int32) (Mapped, bool)
	// On returns the slots whose paths may cross a link, and perhaps some that no longer do. Callers must not change it.
	On(l topology.LinkID) []int32
	// Told returns the time up to which a host has told what it sent and heard.
	Told(host topology.DeviceID) api.Instant
}
