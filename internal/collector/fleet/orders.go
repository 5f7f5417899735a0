package fleet

import (
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"sync/atomic"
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

	inputs   plan.Options
	plan     *plan.Plan // nil while there is nobody to probe
	roster   rosters
	versions []atomic.Pointer[string] // by device: the plan's, once it has been asked for
	paused   map[topology.DeviceID]bool
	skips    skipList
	silent   silentList
	keyTag   string

	idle     []topology.DeviceID // the hosts that the plan does without because they were paused
	outdated bool                // the pauses have changed since, and call for another plan
}

// newOrders plans, unless the previous plan had the same inputs. If it fails, it returns orders without a plan.
func newOrders(s settings, previous *orders) (o *orders, err error) {
	o = draftOrders(s, s.Pauses.Hosts(s.topology), previous)
	if !o.plannable() {
		return o, nil
	}
	if previous.plan != nil && s.topology == previous.topology && reflect.DeepEqual(o.inputs, previous.inputs) {
		o.plan, o.roster, o.versions = previous.plan, previous.roster, previous.versions
		return o, nil
	}
	if o.plan, err = plan.New(s.topology, o.inputs); err == nil {
		o.versions = make([]atomic.Pointer[string], len(s.topology.Devices))
		o.roster, err = previous.roster.follow(o.plan.Roster())
	}
	return o, err
}

// ordersUnder keeps the plan of orders that differ from s only in their pauses. A host that it does without stays paused until the next.
func ordersUnder(planned *orders, s settings, previous *orders) *orders {
	paused := map[topology.DeviceID]bool{}
	maps.Copy(paused, s.Pauses.Hosts(s.topology))
	asked := len(paused)
	for _, host := range planned.idle {
		paused[host] = true
	}
	o := draftOrders(s, paused, previous)
	o.outdated = planned.plan != nil && (len(paused) > asked || !reflect.DeepEqual(o.inputs, planned.inputs))
	o.inputs, o.plan, o.roster, o.idle = planned.inputs, planned.plan, planned.roster, planned.idle
	o.versions = planned.versions
	return o
}

// draftOrders works out all but the plan.
func draftOrders(s settings, paused map[topology.DeviceID]bool, previous *orders) *orders {
	o := &orders{settings: s, hosts: hostsOf(s.topology), inputs: s.Options.plan(), paused: paused, keyTag: s.Keys.tag()}
	o.interval = min(max(time.Duration(len(o.hosts))*time.Second/heartbeatsPerSecond, minInterval), maxInterval)
	if !o.plannable() {
		return o
	}
	o.inputs.Background, o.inputs.Unmapped = s.Background, s.Flat
	// A fleet that is paused as a whole keeps its plan, so that it can resume at once.
	unprobed, partly := map[topology.DeviceID]bool{}, len(o.paused) < len(o.hosts)
	settled := s.Settled.Hosts(s.topology)
	var lost []netip.Addr
	for _, host := range o.hosts {
		p, paused := s.Hosts[o.nameOf(host)], partly && o.paused[host]
		if p.absent() && p != silent || paused {
			unprobed[host] = true
		}
		if p == silent {
			lost = append(lost, s.topology.Probed(host)...)
		}
		if p.absent() || paused && settled[host] || s.unplaced(host) {
			o.inputs.Absent = append(o.inputs.Absent, host)
		}
		if !p.absent() && paused && settled[host] {
			o.idle = append(o.idle, host)
		}
	}
	o.silent = newSilentList(lost)
	o.listSkips(unprobed, previous)
	return o
}

func (o *orders) plannable() bool { return o.topology != nil && (!o.Flat || len(o.hosts) >= 2) }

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
func (s *settings) enrols() bool { return s.unmapped() || s.discovered }

// unmapped reports whether no switch is known.
func (s *settings) unmapped() bool { return s.topology == nil || s.Flat }

func (o *orders) nameOf(d topology.DeviceID) string { return o.topology.Devices[d].Name }

func (o *orders) named(name string) (topology.DeviceID, bool) {
	if o.topology == nil {
		return 0, false
	}
	return o.topology.Named(name)
}

// patience is how long a host may be silent before the plan does without it.
func (o *orders) patience() time.Duration { return max(absentAfterSilence, 5*o.interval) }

// version is that of a host's assignment. An agent that does not know of pauses is paused by a plan without peers.
func (o *orders) version(host topology.DeviceID, knowsPauses bool) holding {
	if o.paused[host] && !knowsPauses {
		return holding{"none", "none", o.keyTag, true}
	}
	return holding{o.planVersion(host) + o.silent.tag + o.resurveyTag(), o.skips.tag, o.keyTag, o.paused[host]}
}

// planVersion is needed for each heartbeat, and takes an eighth of its time to work out.
func (o *orders) planVersion(host topology.DeviceID) string {
	version := o.versions[host].Load()
	if version == nil {
		version = new(o.plan.Version(host))
		o.versions[host].Store(version)
	}
	return *version
}

func (o *orders) assignment(host topology.DeviceID, knowsPauses bool) *api.Assignment {
	a := o.plan.Assignment(host)
	a.Version, a.Keys, a.Absent, a.Paused = o.version(host, knowsPauses).String(), o.Keys.Keys, o.skips.addresses, o.paused[host]
	a.Silent, a.Resurvey = o.silent.addresses, o.Resurvey
	o.plan.StandBy(&a, host)
	if a.Paused && !knowsPauses {
		a.Absent = nil
		for i := range a.Sources {
			a.Sources[i].Shares = nil
		}
	}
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
