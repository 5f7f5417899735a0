package identity

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Directory is what a node must know to check its callers. It never changes once it is indexed.
type Directory struct {
	Topology *topology.Topology // nil if there is none yet
	Flat     bool               // its hosts are the agents that checked in
	Revoked  Revoked
	History  History
	// ByName returns what a release without ids saved of the past of the host with a name, or nil.
	ByName func(name string) []byte
	// Used returns the certificates that a host has shown.
	Used func(host api.StableID) Used

	formerHolders map[string][]tenure             // by name in lower case, oldest first
	revokedHosts  map[api.StableID]api.Revocation // of Revoked
	revokedNames  map[string][]api.LostName       // likewise, by name in lower case
}

// tenure is the time for which a host had a name. Its FormerName has no dates if that goes on.
type tenure struct {
	host api.StableID
	FormerName
}

// Indexed returns the directory ready for use.
func (d Directory) Indexed() *Directory {
	history := History{}
	maps.Copy(history, d.History)
	d.History, d.formerHolders = history, map[string][]tenure{}
	d.revokedHosts, d.revokedNames = map[api.StableID]api.Revocation{}, map[string][]api.LostName{}
	d.eachHost(func(id api.StableID, name string) {
		if id == api.FirstID(name) {
			history.adopt(name, d.ByName(name))
		}
	})
	for _, r := range d.Revoked {
		if r.Host != "" {
			d.indexRevocation(r)
		}
	}
	for id, past := range history {
		for _, former := range past.Names {
			name := strings.ToLower(former.Name)
			d.formerHolders[name] = append(d.formerHolders[name], tenure{id, former})
		}
	}
	for _, tenures := range d.formerHolders {
		slices.SortFunc(tenures, func(a, b tenure) int {
			return cmp.Or(cmp.Compare(a.At, b.At), a.Until.Compare(b.Until), cmp.Compare(a.host, b.host))
		})
	}
	return &d
}

func (d *Directory) indexRevocation(r api.Revocation) {
	for _, covered := range append(slices.Clip(r.Formerly), ownName(r)) {
		name := strings.ToLower(covered.Name)
		d.revokedNames[name] = append(d.revokedNames[name], covered)
	}
	if r.HostID == "" {
		return
	}
	d.revokedHosts[r.HostID] = r
	if _, present := d.host(r.HostID); !present && len(d.History[r.HostID].Names) == 0 { // it left before hosts had ids
		d.History.adopt(r.Host, d.ByName(r.Host))
		d.History.add(r.HostID, Past{Names: []FormerName{{LostName: api.LostName{Name: r.Host}}}})
	}
}

func (d *Directory) eachHost(visit func(id api.StableID, name string)) {
	if d.Topology == nil {
		return
	}
	for i, device := range d.Topology.Devices {
		if device.Host {
			visit(d.Topology.StableDevice(topology.DeviceID(i)), device.Name)
		}
	}
}

// holders returns the hosts that have had a name, the present or last one first.
func (d *Directory) holders(name string) []tenure {
	tenures := slices.Clone(d.formerHolders[strings.ToLower(name)])
	if host, ok := hostNamed(d.Topology, name); ok {
		tenures = append(tenures, tenure{host: d.Topology.StableDevice(host)})
	}
	slices.Reverse(tenures)
	return tenures
}

func (d *Directory) hasHad(host topology.DeviceID, name string) bool {
	return slices.ContainsFunc(d.holders(name), func(t tenure) bool { return t.host == d.Topology.StableDevice(host) })
}

// ChangedHands reports whether more than one host has had a name.
func (d *Directory) ChangedHands(name string) bool {
	holders := d.holders(name)
	return slices.ContainsFunc(holders, func(t tenure) bool { return t.host != holders[0].host })
}

// Renamings lists the former and present names of the hosts in the topology, for comparing two directories.
func (d *Directory) Renamings() (list []byte) {
	d.eachHost(func(id api.StableID, name string) {
		for _, former := range d.History[id].Names {
			if former.Name != name {
				list = append(list, former.Name+"\n"+name+"\n"...)
			}
		}
	})
	return list
}

// HolderAt returns the host that had a name at some moment, or the empty id.
func (d *Directory) HolderAt(name string, at api.Instant) api.StableID {
	for _, t := range d.formerHolders[strings.ToLower(name)] {
		if at < t.At {
			return t.host
		}
	}
	if host, ok := hostNamed(d.Topology, name); ok {
		return d.Topology.StableDevice(host)
	}
	return ""
}

// FirstName returns the name from which a host has its id, or "". Releases without ids saved its records under that.
func (d *Directory) FirstName(id api.StableID) string {
	if host, present := d.host(id); present && api.FirstID(d.Topology.Devices[host].Name) == id {
		return d.Topology.Devices[host].Name
	}
	for _, former := range d.History[id].Names {
		if api.FirstID(former.Name) == id {
			return former.Name
		}
	}
	return ""
}

func (d *Directory) host(id api.StableID) (topology.DeviceID, bool) {
	if d.Topology == nil {
		return 0, false
	}
	host, ok := d.Topology.DeviceByStable(id)
	return host, ok && d.Topology.Devices[host].Host
}

func hostNamed(t *topology.Topology, name string) (topology.DeviceID, bool) {
	if t == nil {
		return 0, false
	}
	d, ok := t.Named(name)
	return d, ok && t.Devices[d].Host
}

func hostAt(t *topology.Topology, address netip.Addr) (topology.DeviceID, bool) {
	if t == nil {
		return 0, false
	}
	d, ok := t.Owner(address.WithZone(""))
	return d, ok && t.Devices[d].Host
}
