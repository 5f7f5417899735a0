package topology

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

// maxFormer bounds the labels that a topology remembers. The oldest loads go first, and the latest never does.
const maxFormer = 100_000

// PastLoad is the labels that one load took from devices and cables. Evidence from before it goes by those.
type PastLoad struct {
	At      api.Instant                   `json:"at"`
	Wall    time.Time                     `json:"wall"`
	Devices map[api.StableID]FormerDevice `json:"devices,omitempty"` // that it renamed, readdressed or removed
	Ports   map[api.StableID]string       `json:"ports,omitempty"`   // by the link out of each
}

// FormerDevice is a device as it was before a load.
type FormerDevice struct {
	Name  string       `json:"name"`
	Addrs []netip.Addr `json:"addrs,omitempty"`
	Host  bool         `json:"host,omitempty"`
}

// Dated returns a topology that has come After previous, with a record of what that load changed, and when.
func (t *Topology) Dated(previous *Topology, at api.Instant, wall time.Time) *Topology {
	load := PastLoad{at, wall.UTC(), map[api.StableID]FormerDevice{}, map[api.StableID]string{}}
	for d, was := range previous.Devices {
		id := previous.StableDevice(DeviceID(d))
		is, stays := t.DeviceByStable(id)
		if !stays || t.Devices[is].Name != was.Name || !slices.Equal(t.Devices[is].Addrs, was.Addrs) {
			load.Devices[id] = FormerDevice{was.Name, was.Addrs, was.Host}
		}
	}
	for l, was := range previous.Links {
		id := previous.StableLink(LinkID(l))
		if is, stays := t.LinkByStable(id); stays && t.Links[is].FromPort != was.FromPort {
			load.Ports[id] = was.FromPort
		}
	}
	size := len(load.Devices) + len(load.Ports)
	if size == 0 {
		return t
	}
	ids := *t.stable()
	first := len(ids.past)
	for ; first > 0; first-- {
		size += len(ids.past[first-1].Devices) + len(ids.past[first-1].Ports)
		if size > maxFormer {
			break
		}
	}
	ids.past = append(slices.Clone(ids.past[first:]), load)
	return t.with(&ids)
}

// Tenure is a time in which a device had one name and one set of addresses.
type Tenure struct {
	FormerDevice
	From, Until api.Instant
}

// Tenures returns all that are known of a device, oldest first. That is none for an id that nothing has had.
func (t *Topology) Tenures(id api.StableID) (tenures []Tenure) {
	from := api.Instant(math.MinInt64)
	for _, load := range t.stable().past {
		if was, changed := load.Devices[id]; changed {
			tenures, from = append(tenures, Tenure{was, from, load.At}), load.At
		}
	}
	if d, present := t.DeviceByStable(id); present {
		is := &t.Devices[d]
		tenures = append(tenures, Tenure{FormerDevice{is.Name, is.Addrs, is.Host}, from, math.MaxInt64})
	}
	return tenures
}

// loss is when a device lost a name or an address.
type loss struct {
	id api.StableID
	at api.Instant
}

// losses indexes the past by folded name and by address, oldest first.
type losses struct {
	names map[string][]loss
	addrs map[netip.Addr][]loss // of hosts
	hops  map[netip.Addr][]loss // of switches
}

func indexLosses(past []PastLoad) losses {
	index := losses{map[string][]loss{}, map[netip.Addr][]loss{}, map[netip.Addr][]loss{}}
	for _, load := range past {
		for id, was := range load.Devices {
			index.names[fold(was.Name)] = append(index.names[fold(was.Name)], loss{id, load.At})
			for _, a := range was.Addrs {
				if was.Host {
					index.addrs[a] = append(index.addrs[a], loss{id, load.At})
				} else {
					index.hops[a] = append(index.hops[a], loss{id, load.At})
				}
			}
		}
	}
	return index
}

// holderAt returns who had a label at some moment, or else next, or else last.
func holderAt(lost []loss, present api.StableID, at api.Instant) api.StableID {
	for _, l := range lost {
		if at < l.at {
			return l.id
		}
	}
	if present == "" && len(lost) > 0 {
		return lost[len(lost)-1].id
	}
	return present
}

// NamedAt returns the device that had a name at some moment. If none had, it is the next to have it, or else the last.
func (t *Topology) NamedAt(name string, at api.Instant) api.StableID {
	return holderAt(t.losses().names[fold(name)], t.StableNamed(name), at)
}

// LastNamed returns the device that has a name, or else the last that had it, or else the empty id.
func (t *Topology) LastNamed(name string) api.StableID { return t.NamedAt(name, math.MaxInt64) }

// HostAt is NamedAt for a host's address.
func (t *Topology) HostAt(a netip.Addr, at api.Instant) api.StableID {
	var present api.StableID
	if d, owned := t.Owner(a); owned && t.Devices[d].Host {
		present = t.StableDevice(d)
	}
	return holderAt(t.losses().addrs[a.Unmap()], present, at)
}

// OwnerAt is Owner at some moment. It is false too if that device has left.
func (t *Topology) OwnerAt(a netip.Addr, at api.Instant) (DeviceID, bool) {
	index := t.losses()
	for _, lost := range [...][]loss{index.addrs[a.Unmap()], index.hops[a.Unmap()]} {
		if i := slices.IndexFunc(lost, func(l loss) bool { return at < l.at }); i >= 0 {
			d, present := t.DeviceByStable(lost[i].id)
			shared := len(t.Owners(a)) > 1 || i+1 < len(lost) && lost[i+1].at == lost[i].at
			return d, present && !shared
		}
	}
	return t.Owner(a)
}

// FormerNames returns the names that a link had before each load that changed them, oldest first.
func (t *Topology) FormerNames(l LinkID) (names []api.Link) {
	name, link := t.API(l), &t.Links[l]
	for _, load := range slices.Backward(t.stable().past) {
		before := name
		if was, changed := load.Devices[t.StableDevice(link.From)]; changed {
			before.FromDevice = was.Name
		}
		if was, changed := load.Devices[t.StableDevice(link.To)]; changed {
			before.ToDevice = was.Name
		}
		if was, changed := load.Ports[t.StableLink(l)]; changed {
			before.FromPort = was
		}
		if was, changed := load.Ports[t.StableLink(link.Reverse)]; changed {
			before.ToPort = was
		}
		if before != name {
			names, name = append(names, before), before
		}
	}
	slices.Reverse(names)
	return names
}

// LinkAtPort returns the link out of a device that was at a port at some time, or that was first cabled to it since.
func (t *Topology) LinkAtPort(d DeviceID, port string, at time.Time) (LinkID, bool) {
	for _, l := range t.Devices[d].Out {
		then := t.Links[l].FromPort
		for _, load := range slices.Backward(t.stable().past) {
			if was, changed := load.Ports[t.StableLink(l)]; changed && at.Before(load.Wall) {
				then = was
			}
		}
		if strings.EqualFold(then, port) {
			return l, true
		}
	}
	return 0, false
}

// RenamedAt returns when a load last changed a name in a finding's place, or 0 if none is known to have.
func (t *Topology) RenamedAt(place api.PlaceIDs) api.Instant {
	devices, links := []api.StableID{place.Device, place.Host}, []LinkID(nil)
	for _, ids := range place.Links {
		devices = append(devices, ids.From, ids.To)
		if l, stays := t.LinkByStable(ids.Link); stays {
			links = append(links, l, t.Links[l].Reverse)
		}
	}
	for _, load := range slices.Backward(t.stable().past) {
		renamed := func(id api.StableID) bool {
			was, changed := load.Devices[id]
			return changed && was.Name != t.NameOf(id, was.Name)
		}
		moved := func(l LinkID) bool { return load.Ports[t.StableLink(l)] != "" }
		if slices.ContainsFunc(devices, renamed) || slices.ContainsFunc(links, moved) {
			return load.At
		}
	}
	return 0
}

// Relabelled yields each device and link that a load has renamed, with the present name of the device or of a port.
func (t *Topology) Relabelled(yield func(api.StableID, string) bool) {
	for _, load := range t.stable().past {
		for id, was := range load.Devices {
			if is := t.NameOf(id, was.Name); is != was.Name && !yield(id, is) {
				return
			}
		}
		for id := range load.Ports {
			l, stays := t.LinkByStable(id)
			if stays && (!yield(id, t.Links[l].FromPort) || !yield(t.StableLink(t.Links[l].Reverse), t.Links[l].FromPort)) {
				return
			}
		}
	}
}
