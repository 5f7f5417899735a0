package collector

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Heartbeats come every second, or as much less often as keeps a fleet to heartbeatsPerSecond.
const (
	minInterval         = time.Second
	maxInterval         = 10 * time.Second
	heartbeatsPerSecond = 1000
)

// orders are settings with all that follows from them. They never change.
type orders struct {
	settings
	hosts    []topology.DeviceID
	interval time.Duration

	inputs    plan.Options
	plan      *plan.Plan // nil while there is nobody to probe
	roster    []byte     // as CBOR
	skipped   []netip.Addr
	qualifier string // makes a version of the plan's into one of an assignment
}

// newOrders plans, unless the previous plan had the same inputs. If it fails, it returns orders without a plan.
func newOrders(s settings, previous *orders) (o *orders, err error) {
	o = &orders{settings: s, hosts: hostsOf(s.topology), inputs: s.Options.plan()}
	o.interval = min(max(time.Duration(len(o.hosts))*time.Second/heartbeatsPerSecond, minInterval), maxInterval)
	if s.topology == nil || s.Flat && len(o.hosts) < 2 {
		return o, nil
	}
	o.inputs.Background, o.inputs.Unmapped = s.Background, s.Flat
	for _, host := range o.hosts {
		switch s.Hosts[o.nameOf(host)] {
		case gone, stopped, missing:
			o.skipped = append(o.skipped, s.topology.Probed(host)...)
			fallthrough
		case silent:
			o.inputs.Absent = append(o.inputs.Absent, host)
		}
	}
	o.qualifier = fmt.Sprintf("-%.6s-%s", digest(fmt.Append(nil, o.skipped)), s.Keys.tag())

	if previous.plan != nil && s.topology == previous.topology && reflect.DeepEqual(o.inputs, previous.inputs) {
		o.plan, o.roster = previous.plan, previous.roster
		return o, nil
	}
	if o.plan, err = plan.New(s.topology, o.inputs); err == nil {
		o.roster, err = api.Marshal(o.plan.Roster())
	}
	return o, err
}

func hostsOf(t *topology.Topology) (hosts []topology.DeviceID) {
	if t == nil {
		return nil
	}
	for id, d := range t.Devices {
		if d.Host {
			hosts = append(hosts, topology.DeviceID(id))
		}
	}
	return hosts
}

// enrols reports whether the fleet is whoever checks in.
func (o *orders) enrols() bool { return o.topology == nil || o.Flat }

func (o *orders) nameOf(d topology.DeviceID) string { return o.topology.Devices[d].Name }

func (o *orders) named(name string) (topology.DeviceID, bool) {
	if o.topology == nil {
		return 0, false
	}
	return o.topology.Named(name)
}

func (o *orders) version(host topology.DeviceID) string { return o.plan.Version(host) + o.qualifier }

func (o *orders) assignment(host topology.DeviceID) *api.Assignment {
	a := o.plan.Assignment(host)
	a.Version, a.Keys, a.Absent = o.version(host), o.Keys.Keys, o.skipped
	return &a
}

// owners returns the hosts that have the most of an agent's addresses.
func (o *orders) owners(addresses []netip.Addr) (best []topology.DeviceID) {
	if o.topology == nil {
		return nil
	}
	owned, most := map[topology.DeviceID]int{}, 0
	for _, address := range addresses {
		if d, ok := o.topology.Owner(address.Unmap().WithZone("")); ok && o.topology.Devices[d].Host {
			owned[d]++
			most = max(most, owned[d])
		}
	}
	for d, n := range owned {
		if n == most {
			best = append(best, d)
		}
	}
	slices.Sort(best)
	return best
}
