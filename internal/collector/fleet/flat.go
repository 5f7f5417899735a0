package fleet

import (
	"cmp"
	"maps"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/discover"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// flatSwitch stands for the whole unknown network in a fleet without a topology.
const flatSwitch = seam.FlatSwitch

// maxFlatHosts bounds a fleet without a topology.
const maxFlatHosts = 50_000

// newcomers are agents that wait to be added to a flat fleet. All who gather during one change go into the next.
type newcomers struct {
	mu        sync.Mutex
	hostnames map[netip.Addr]string
}

func (n *newcomers) add(address netip.Addr, hostname string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hostnames == nil {
		n.hostnames = map[netip.Addr]string{}
	}
	n.hostnames[address] = hostname
}

func (n *newcomers) take() (hostnames map[netip.Addr]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	hostnames, n.hostnames = n.hostnames, nil
	return hostnames
}

// enrol makes an agent a host of the flat fleet, unless it is one, and narrows its heartbeat to the address it goes by.
func (m *Manager) enrol(source netip.Addr, hb *api.Heartbeat) (*orders, error) {
	address, ok := chooseAddress(hb.Addresses, source, m.ProbeNet)
	if !ok {
		return nil, httpapi.Refuse(http.StatusNotFound, "the collectors have no topology, and none of this host's addresses will do: see their --probe-net")
	}
	hb.Addresses = []netip.Addr{address}
	o := m.orders.Load()
	if len(o.owners(hb.Addresses)) > 0 {
		return o, nil
	}
	if len(o.hosts) >= maxFlatHosts {
		return nil, httpapi.Refuse(http.StatusNotFound, "a fleet without a topology holds at most %d hosts", maxFlatHosts)
	}
	m.newcomers.add(address, hb.Hostname)
	err := m.amend(func(s *settings) {
		if joining := m.newcomers.take(); len(joining) > 0 && s.enrols() {
			if err := s.addHosts(joining); err != nil {
				m.Log.Error("cannot add agents to the fleet", "error", err)
			}
		}
	})
	return m.orders.Load(), err
}

// addHosts adds them to a flat fleet, or else leaves them for discovery to place.
func (s *settings) addHosts(hostnames map[netip.Addr]string) error {
	if !s.discovered {
		t, err := flatTopology(s.topology, hostnames)
		if err == nil {
			s.setTopology(t, true)
		}
		return err
	}
	t, err := discover.WithNewcomers(s.topology, nameHosts(s.topology, hostnames))
	if err == nil {
		s.setTopology(t.After(s.topology), false)
		s.discovered = true
	}
	return err
}

// chooseAddress prefers the address by which the agent reaches the collector.
func chooseAddress(addresses []netip.Addr, source netip.Addr, within netip.Prefix) (netip.Addr, bool) {
	usable := slices.DeleteFunc(slices.Clone(addresses), func(a netip.Addr) bool {
		return !a.IsGlobalUnicast() || a.Zone() != "" || a.Is4In6() || within.IsValid() && !within.Contains(a)
	})
	switch {
	case len(usable) == 0:
		return netip.Addr{}, false
	case slices.Contains(usable, source):
		return source, true
	}
	return slices.MinFunc(usable, netip.Addr.Compare), true
}

// flatTopology cables the hosts of old, which may be nil, and some more to flatSwitch.
func flatTopology(old *topology.Topology, hostnames map[netip.Addr]string) (*topology.Topology, error) {
	var rows []topology.Row
	add := func(name string, address netip.Addr) {
		port := "p" + strconv.Itoa(len(rows)/2)
		rows = append(rows,
			topology.Row{Device: name, Role: topology.RoleHost, Port: "nic", Address: address.String(), PeerDevice: flatSwitch, PeerPort: port},
			topology.Row{Device: flatSwitch, Role: topology.RoleSwitch, Port: port})
	}
	for _, host := range hostsOf(old) {
		add(old.Devices[host].Name, old.Devices[host].Addrs[0])
	}
	for _, h := range nameHosts(old, hostnames) {
		add(h.Name, h.Addr)
	}
	return topology.New(rows)
}

// nameHosts names those whose addresses old lacks. old may be nil.
// A host goes by its hostname if that is plain and free, and otherwise by its address.
func nameHosts(old *topology.Topology, hostnames map[netip.Addr]string) (hosts []discover.Newcomer) {
	old = cmp.Or(old, &topology.Topology{})
	taken := map[string]bool{flatSwitch: true, discover.Unplaced: true}
	plain := regexp.MustCompile(`^[A-Za-z][A-Za-z0-9._-]{0,62}$`)
	for _, address := range slices.SortedFunc(maps.Keys(hostnames), netip.Addr.Compare) {
		name := hostnames[address]
		if _, used := old.Named(name); used || !plain.MatchString(name) || taken[strings.ToLower(name)] {
			name = address.String()
		}
		if old.Owners(address) == nil {
			hosts, taken[strings.ToLower(name)] = append(hosts, discover.Newcomer{Name: name, Addr: address}), true
		}
	}
	return hosts
}
