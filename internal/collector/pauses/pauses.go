// Package pauses works out which hosts the operators have told not to probe. It does no I/O.
package pauses

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Set is the orders in force, at most one for each device and one for the fleet. It is replaced, never changed.
// A host goes by its own order, or else is paused if any of its ToRs is, or else goes by its ToRs' or the fleet's.
type Set []api.Pause

func (s Set) fleetOrder() bool {
	return slices.ContainsFunc(s, func(p api.Pause) bool { return p.Device == "" })
}

// Hosts returns the paused hosts of a topology, which may be nil.
func (s Set) Hosts(t *topology.Topology) map[topology.DeviceID]bool {
	if len(s) == 0 || t == nil {
		return nil
	}
	own, fleet := map[topology.DeviceID]bool{}, s.fleetOrder()
	for _, p := range s {
		if d, ok := t.DeviceByStable(deviceOf(p)); ok {
			own[d] = !p.Resumed
		}
	}
	hosts := map[topology.DeviceID]bool{}
	for id, d := range t.Devices {
		paused, ordered := own[topology.DeviceID(id)]
		if !ordered {
			for _, l := range d.Out {
				above, ok := own[t.Links[l].To]
				if ok && !t.Devices[t.Links[l].To].Host {
					paused, ordered = paused || above, true
				}
			}
		}
		if d.Host && (paused || fleet && !ordered) {
			hosts[topology.DeviceID(id)] = true
		}
	}
	return hosts
}

// Apply returns the set that follows a request. An order for the fleet or a ToR replaces those for what is under it.
func (s Set) Apply(t *topology.Topology, r api.PauseRequest, now time.Time) (Set, error) {
	order := api.Pause{Resumed: r.Resume, By: r.By, Note: r.Note, Since: now}
	switch {
	case len(r.Devices) == 0 && r.Resume:
		return nil, nil
	case len(r.Devices) == 0:
		return Set{order}, nil
	}
	replaced := map[string]bool{}
	var added Set
	for _, name := range r.Devices {
		if replaced[strings.ToLower(name)] {
			continue
		}
		replaced[strings.ToLower(name)] = true
		d, hosts, err := hostsOf(t, name)
		if err != nil {
			// A device that has left the topology can still be taken off the list.
			if r.Resume && name != "" && slices.ContainsFunc(s, func(p api.Pause) bool { return strings.EqualFold(p.Device, name) }) {
				continue
			}
			return s, err
		}
		for _, host := range hosts {
			replaced[strings.ToLower(t.Devices[host].Name)] = true
		}
		order.Device, order.DeviceID = t.Devices[d].Name, t.StableDevice(d)
		added = append(added, order)
	}
	kept := slices.DeleteFunc(slices.Clone(s), func(p api.Pause) bool { return replaced[strings.ToLower(p.Device)] })
	return append(kept, added...).withoutIdleExceptions(t), nil
}

// deviceOf returns the id of an order's device, and none for the fleet's. Older releases saved only a name.
func deviceOf(p api.Pause) api.StableID {
	if p.DeviceID == "" && p.Device != "" {
		return api.FirstID(p.Device)
	}
	return p.DeviceID
}

// Relabel returns the set under the names that a topology has for its devices.
func (s Set) Relabel(t *topology.Topology) Set {
	next := slices.Clone(s)
	for i, p := range s {
		next[i].Device, next[i].DeviceID = t.NameOf(deviceOf(p), p.Device), deviceOf(p)
	}
	return next
}

// Listed returns the orders that operators see beside a topology, which may be nil.
// One for a device that has left is not among them while another device has its name.
func (s Set) Listed(t *topology.Topology) []api.Pause {
	return slices.DeleteFunc(append([]api.Pause{}, s...), func(p api.Pause) bool {
		if t == nil || p.Device == "" {
			return false
		}
		namesake := t.StableNamed(p.Device)
		return namesake != "" && namesake != deviceOf(p)
	})
}

// ForFleet returns the set with the pause of a switch that has all hosts under it as a pause of the fleet.
func (s Set) ForFleet(above api.StableID) Set {
	i := slices.IndexFunc(s, func(p api.Pause) bool { return deviceOf(p) == above })
	if i < 0 {
		return s
	}
	order := s[i]
	next := slices.DeleteFunc(slices.Clone(s), func(p api.Pause) bool { return p.Device == "" || deviceOf(p) == above })
	if order.Resumed {
		return next
	}
	order.Device, order.DeviceID = "", ""
	return append(Set{order}, next...)
}

// withoutIdleExceptions drops the exceptions that no wider pause calls for.
func (s Set) withoutIdleExceptions(t *topology.Topology) Set {
	pauses := slices.DeleteFunc(slices.Clone(s), func(p api.Pause) bool { return p.Resumed })
	if pauses.fleetOrder() || t == nil {
		return s
	}
	covered := pauses.Hosts(t)
	return slices.DeleteFunc(s, func(p api.Pause) bool {
		d, ok := t.DeviceByStable(deviceOf(p))
		return p.Resumed && (!ok || !covered[d])
	})
}

// hostsOf returns a device, and the hosts that its name stands for.
func hostsOf(t *topology.Topology, name string) (d topology.DeviceID, hosts []topology.DeviceID, err error) {
	known := false
	if t != nil {
		d, known = t.Named(name)
	}
	if !known {
		return 0, nil, fmt.Errorf("the topology has no device %.100q", name)
	}
	if t.Devices[d].Host {
		return d, []topology.DeviceID{d}, nil
	}
	for _, l := range t.Devices[d].Out {
		if to := t.Links[l].To; t.Devices[to].Host {
			hosts = append(hosts, to)
		}
	}
	if len(hosts) == 0 {
		return 0, nil, fmt.Errorf("no host is cabled to %s: name hosts or ToRs", t.Devices[d].Name)
	}
	return d, hosts, nil
}
