package topology

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"dropsight/internal/api"
)

// stableIDs are the ids that outlast a load. A DeviceID or a LinkID holds only within one Topology.
type stableIDs struct {
	devices   []api.StableID // by DeviceID
	links     []api.StableID // by LinkID
	deviceOf  map[api.StableID]DeviceID
	linkOf    map[api.StableID]LinkID
	departed  []Departed
	unplugged []Unplugged
	checksum  uint32     // of devices and links
	past      []PastLoad // oldest first
}

// maxDeparted bounds the devices, and the links, whose ids are kept for their return.
const maxDeparted = 50_000

// Departed is a device that has left the topology, with an id that its name would not give back.
type Departed struct {
	ID   api.StableID `json:"id"`
	Name string       `json:"name"`
}

// SavedIDs is what must be stored beside a topology's CSV for it to keep its ids. Most ids follow from names.
type SavedIDs struct {
	Others    map[api.StableID]api.StableID `json:"others,omitempty"` // the rest, by the id that the name would give
	Departed  []Departed                    `json:"departed,omitempty"`
	Unplugged []Unplugged                   `json:"unplugged,omitempty"`
	Past      []PastLoad                    `json:"past,omitempty"`
}

// StableDevice returns the id that a host or a switch keeps through loads and renamings.
func (t *Topology) StableDevice(d DeviceID) api.StableID { return t.stable().devices[d] }

// StableLink returns the id that one direction of a cable keeps through loads and renamings.
func (t *Topology) StableLink(l LinkID) api.StableID { return t.stable().links[l] }

// DeviceByStable is the inverse of StableDevice. It is false for a device that has left the topology.
func (t *Topology) DeviceByStable(id api.StableID) (DeviceID, bool) {
	d, ok := t.stable().deviceOf[id]
	return d, ok
}

// LinkByStable is the inverse of StableLink. It is false for a cable that has left the topology.
func (t *Topology) LinkByStable(id api.StableID) (LinkID, bool) {
	l, ok := t.stable().linkOf[id]
	return l, ok
}

// IDsChecksum tells apart two topologies that have one file, but came to it by different loads.
func (t *Topology) IDsChecksum() uint32 { return t.stable().checksum }

// SavedIDs returns what WithIDs needs.
func (t *Topology) SavedIDs() SavedIDs {
	ids := t.stable()
	saved := SavedIDs{Others: map[api.StableID]api.StableID{}, Past: ids.past}
	saved.Departed, saved.Unplugged = ids.departed, ids.unplugged
	note := func(first, id api.StableID) {
		if id != first {
			saved.Others[first] = id
		}
	}
	for d, id := range ids.devices {
		note(api.FirstID(t.Devices[d].Name), id)
	}
	for l, id := range ids.links {
		note(ids.byPorts(&t.Links[l]), id)
	}
	return saved
}

// WithIDs returns the topology with the ids that were saved beside it.
func (t *Topology) WithIDs(saved SavedIDs) *Topology { return t.with(t.restoreIDs(saved)) }

func (t *Topology) with(ids *stableIDs) *Topology {
	next := *t
	next.stable = func() *stableIDs { return ids }
	next.losses = sync.OnceValue(func() losses { return indexLosses(ids.past) })
	return &next
}

func (t *Topology) restoreIDs(saved SavedIDs) *stableIDs {
	ids := t.blankIDs()
	ids.departed, ids.unplugged, ids.past = saved.Departed, saved.Unplugged, saved.Past
	ids.complete(t, func(first api.StableID) api.StableID { return cmp.Or(saved.Others[first], first) })
	return ids
}

// After returns the topology as a load leaves it: what previous had, under any name, keeps its id.
// A device that has left gets its id back when it returns under its last name. previous may be nil.
func (t *Topology) After(previous *Topology) *Topology {
	if previous == nil || len(previous.Devices) == 0 {
		return t
	}
	return t.matched(match(previous, t))
}

// AfterHostsOf is After for a previous topology whose switches were made up. None of those is a real one.
func (t *Topology) AfterHostsOf(previous *Topology) *Topology {
	m := match(previous, t)
	maps.DeleteFunc(m.devices, func(was, _ DeviceID) bool { return !previous.Devices[was].Host })
	return t.matched(m)
}

func (t *Topology) matched(m *matching) *Topology {
	previous, old, ids := m.from, m.from.stable(), t.blankIDs()
	ids.past = old.past
	departed := slices.Clone(old.departed)
	for was, id := range old.devices {
		if is, stays := m.devices[DeviceID(was)]; stays {
			ids.devices[is] = id
		} else if name := previous.Devices[was].Name; id != api.FirstID(name) {
			departed = append(departed, Departed{id, name})
		}
	}
	for was, is := range m.links() {
		ids.links[is] = old.links[was]
	}
	taken := map[api.StableID]bool{}
	for _, id := range slices.Concat(old.devices, old.links) {
		taken[id] = true
	}
	for _, gone := range slices.Backward(departed) {
		taken[gone.ID] = true
		if d, back := t.Named(gone.Name); back && ids.devices[d] == "" {
			ids.devices[d] = gone.ID
		} else if len(ids.departed) < maxDeparted {
			ids.departed = append(ids.departed, gone)
		}
	}
	slices.Reverse(ids.departed)
	for d, id := range m.returned {
		ids.devices[d] = id
	}
	t.reclaimLoneCables(ids, old.unplugged, taken)
	returning := map[api.StableID]api.StableID{}
	for _, gone := range old.unplugged {
		returning[gone.ByPorts] = gone.ID
	}
	ids.complete(t, func(id api.StableID) api.StableID {
		if former, back := returning[id]; back && !taken[former] {
			id = former
		}
		for taken[id] { // another had this name first
			id = api.FirstID(string(id), "next")
		}
		taken[id] = true
		return id
	})
	ids.unplugged = previous.unpluggedFrom(ids)
	return t.with(ids)
}

func (t *Topology) blankIDs() *stableIDs {
	return &stableIDs{
		devices: make([]api.StableID, len(t.Devices)), deviceOf: make(map[api.StableID]DeviceID, len(t.Devices)),
		links: make([]api.StableID, len(t.Links)), linkOf: make(map[api.StableID]LinkID, len(t.Links)),
	}
}

// complete fills in and indexes the ids. choose is given the id that follows from the name of each thing without one.
func (s *stableIDs) complete(t *Topology, choose func(first api.StableID) api.StableID) {
	for d, device := range t.Devices {
		if s.devices[d] == "" {
			s.devices[d] = choose(api.FirstID(device.Name))
		}
		s.deviceOf[s.devices[d]] = DeviceID(d)
		s.checksum = crc32.Update(s.checksum, crc32.IEEETable, []byte(s.devices[d]))
	}
	for l, link := range t.Links {
		if s.links[l] == "" {
			s.links[l] = choose(s.byPorts(&link))
		}
		s.linkOf[s.links[l]] = LinkID(l)
		s.checksum = crc32.Update(s.checksum, crc32.IEEETable, []byte(s.links[l]))
	}
}

// Renamed returns the new names, or new spellings, of the devices that have one, by their old names.
// One topology must have come After the other, through any number of loads.
func Renamed(from, to *Topology) map[string]string {
	renamed := map[string]string{}
	for d, was := range from.Devices {
		if is, stays := to.DeviceByStable(from.StableDevice(DeviceID(d))); stays && to.Devices[is].Name != was.Name {
			renamed[was.Name] = to.Devices[is].Name
		}
	}
	return renamed
}
