package store

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"math"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// A filter tests an entry of the index.
type filter func(revision uint64, s summary) bool

func passAll(uint64, summary) bool { return true }

// victim is a host whose traffic findings may list as harmed. The index knows only their places, so each must be read.
type victim struct {
	device
	tenures []topology.Tenure
	needles [][]byte // a stored finding that lists it holds one of these
}

// newVictim returns nil for a switch. A name that is not in the topology, which may be nil, can be a former host's.
func newVictim(name string, t *topology.Topology) *victim {
	v := &victim{device: newDevice(name, t)}
	if v.id != "" {
		v.tenures = t.Tenures(v.id)
	} else {
		always := topology.Tenure{FormerDevice: topology.FormerDevice{Name: name, Host: true}, Until: math.MaxInt64}
		if a, err := netip.ParseAddr(name); err == nil {
			always.Addrs = []netip.Addr{a}
		}
		v.id, v.tenures = api.FirstID(name), []topology.Tenure{always}
	}
	for _, tenure := range v.tenures {
		if !tenure.Host {
			return nil
		}
		v.needles = append(v.needles, quote(tenure.Name))
		for _, a := range tenure.Addrs {
			v.needles = append(v.needles, quote(a.String()))
		}
	}
	return v
}

func (v *victim) mentioned(stored []byte) bool {
	return slices.ContainsFunc(v.needles, func(needle []byte) bool { return bytes.Contains(stored, needle) })
}

// harmedBy reports whether a stored finding has the host among all those that it harmed, by the addresses of its time.
func (v *victim) harmedBy(stored []byte) bool {
	_, rest, _ := bytes.Cut(stored, []byte(`,"harmed_hosts":"`))
	encoded, _, _ := bytes.Cut(rest, []byte(`"`))
	set, _ := base64.StdEncoding.AppendDecode(nil, encoded) // the store encoded it
	return slices.ContainsFunc(v.tenures, func(tenure topology.Tenure) bool {
		return slices.ContainsFunc(tenure.Addrs, func(a netip.Addr) bool { return api.AddrSet(set).HasAny(a) && v.had(a, stored) })
	})
}

// had reports whether an address that the host has had was its own during a stored finding.
func (v *victim) had(a netip.Addr, stored []byte) bool {
	t := v.topology
	if t == nil || v.name == a.String() || t.HostAt(a, 0) == v.id && v.tenures[0].Until == math.MaxInt64 {
		return true
	}
	var during struct{ From, Until api.Instant }
	_ = json.Unmarshal(stored, &during) // the store encoded it
	return t.HostAt(a, during.From) == v.id || t.HostAt(a, during.Until) == v.id
}

// countAt adds one for each finding, by revision, that has a device as its place.
func countAt(tx *kv.Tx, name string, counts map[uint64]int) {
	prefix := kv.Key(indexTable, deviceTerm(name))
	for key := range tx.Ascend(prefix, prefix) {
		counts[kv.Number(key)]++
	}
}

// filter passes the findings that have the host as their place, as unreachable, or at an end of a harmed five-tuple.
// A nil victim passes all.
func (v *victim) filter(tx *kv.Tx) filter {
	if v == nil {
		return passAll
	}
	isPlace, ofHost := v.isPlace(tx), kindTerm(api.Host)
	return func(revision uint64, s summary) bool {
		if at := isPlace(revision, s); at || s.kind() == ofHost {
			return at
		}
		return v.listedBy(tx.Get(findingKey(s.id())))
	}
}

// listedBy reports whether a stored finding lists the host's traffic as harmed.
func (v *victim) listedBy(stored []byte) bool {
	if v.harmedBy(stored) {
		return true
	}
	if !v.mentioned(stored) {
		return false
	}
	f := decodeBefore(stored, "revision")
	return slices.ContainsFunc(HarmedPairs(&f, v.topology), func(pair [2]api.StableID) bool { return slices.Contains(pair[:], v.id) })
}

// HarmedPairs returns who a finding says cannot reach whom, and the hosts of its harmed five-tuples.
// It reads names and addresses as they were in the finding's time. The topology may be nil.
func HarmedPairs(f *api.Finding, t *topology.Topology) (pairs [][2]api.StableID) {
	for _, r := range f.Unreachable {
		pairs = append(pairs, [2]api.StableID{namedIn(f, t, r.From), namedIn(f, t, r.To)})
	}
	for _, tuple := range f.Tuples {
		var traced api.Reach
		if i := slices.IndexFunc(f.Paths, func(p api.Route) bool { return p.Tuple == tuple && len(p.Devices) > 0 }); i >= 0 {
			devices := f.Paths[i].Devices
			traced = api.Reach{From: devices[0], To: devices[len(devices)-1]}
		}
		pairs = append(pairs, [2]api.StableID{hostIn(f, t, tuple.Src, traced.From), hostIn(f, t, tuple.Dst, traced.To)})
	}
	return pairs
}

// namedIn returns the device that a finding means by a name. One that opened late has the names of that time.
func namedIn(f *api.Finding, t *topology.Topology, name string) api.StableID {
	if t == nil {
		return api.FirstID(name)
	}
	return cmp.Or(t.NamedAt(name, max(f.Until, f.From.Add(f.Opened.Sub(f.Started)))), api.FirstID(name))
}

// hostIn returns the host at one end of a finding's five-tuple. name is from its traced path, if it has one.
// That decides only if the address has moved in a load of which the topology has no record.
func hostIn(f *api.Finding, t *topology.Topology, a netip.Addr, name string) api.StableID {
	called := func(tenure topology.Tenure) bool { return strings.EqualFold(tenure.Name, name) }
	if t != nil {
		for _, at := range [...]api.Instant{f.Until, f.From} {
			if id := t.HostAt(a, at); name == "" || slices.ContainsFunc(t.Tenures(id), called) {
				return id
			}
		}
	}
	return namedIn(f, t, name)
}

// Knows reports whether a topology, which may be nil, or any finding has a device.
func Knows(tx *kv.Tx, t *topology.Topology, name string) bool {
	if isDevice(tx, t, name) || newDevice(name, t).id != "" {
		return true
	}
	for range (FindingQuery{Involving: name, Topology: t}).matches(tx) {
		return true
	}
	return false
}

// Near selects the findings that may bear on the traffic between two hosts: those at either host or at two of some devices,
// and of the rest those that name a switch, no place, a black hole or both hosts.
type Near struct {
	Hosts   [2]string
	Devices []string
	Links   map[api.StableID]bool // between those; a finding may have them under any names
	// Skip is asked before each of the rest is read, with how many that would make.
	Skip func(read int) bool
}

// filter passes all if n is nil.
func (n *Near) filter(tx *kv.Tx, t *topology.Topology) filter {
	if n == nil {
		return passAll
	}
	at := map[uint64]int{} // by revision: at how many of the devices, which include the hosts
	for _, name := range slices.Concat(n.Devices, n.Hosts[:]) {
		countAt(tx, name, at)
	}
	a, b, ofHost, read := newVictim(n.Hosts[0], t), newVictim(n.Hosts[1], t), kindTerm(api.Host), 0
	atA, atB := newDevice(n.Hosts[0], t).isPlace(tx), newDevice(n.Hosts[1], t).isPlace(tx)
	return func(revision uint64, s summary) bool {
		if near := at[revision] > 1 || atA(revision, s) || atB(revision, s); near || s.kind() == ofHost {
			return near
		}
		if read++; n.Skip(read) {
			return false
		}
		stored := tx.Get(findingKey(s.id()))
		has := func(part []byte, field string) bool { return bytes.Contains(part, []byte(field+`":`)) }
		head := before(stored, "why", "loss_rate")
		return !has(head, "from_device") && !has(head, "host") || has(head, `"device`) || has(stored, "unreachable") ||
			hasID(stored, n.Links) || a != nil && b != nil && a.mentioned(stored) && b.mentioned(stored)
	}
}
