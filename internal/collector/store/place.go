package store

import (
	"bytes"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// device is what a query means by a name. The index lists a finding under the names of its own time,
// so those only lead to it. Its ids say whose it is.
type device struct {
	name     string
	id       api.StableID // empty if no topology is known to have had the name
	names    []string     // all that it has had, folded
	shared   bool         // another device had its name before
	topology *topology.Topology
}

// newDevice takes a topology that may be nil.
func newDevice(name string, t *topology.Topology) device {
	d := device{name: name, names: []string{strings.ToLower(name)}, topology: t}
	if t == nil {
		return d
	}
	d.id = t.LastNamed(name)
	d.shared = t.NamedAt(name, 0) != d.id
	for _, tenure := range t.Tenures(d.id) {
		if name := strings.ToLower(tenure.Name); !slices.Contains(d.names, name) {
			d.names = append(d.names, name)
		}
	}
	return d
}

// plain reports whether the index has just the device's findings under its name.
func (d device) plain() bool { return len(d.names) == 1 && !d.shared }

// isPlace passes the findings that have the device in their place.
func (d device) isPlace(tx *kv.Tx) filter {
	listed := map[uint64]int{}
	for _, name := range d.names {
		countAt(tx, name, listed)
	}
	return func(revision uint64, s summary) bool {
		if listed[revision] == 0 || d.plain() {
			return listed[revision] > 0
		}
		f := decodeBefore(tx.Get(findingKey(s.id())), "loss_rate")
		for name, id := range f.Devices {
			// A device that has left can be asked for only by the name that it had.
			if _, present := d.topology.DeviceByStable(id); id == d.id || !present && strings.EqualFold(name, d.name) {
				return true
			}
		}
		return false
	}
}

// hasID reports whether a stored finding's place has any of some ids, without decoding it.
func hasID(stored []byte, ids map[api.StableID]bool) bool {
	_, place, _ := bytes.Cut(before(stored, "loss_rate"), []byte(`,"ids":`))
	for word := range bytes.SplitSeq(place, []byte(`"`)) {
		if ids[api.StableID(word)] {
			return true
		}
	}
	return false
}
