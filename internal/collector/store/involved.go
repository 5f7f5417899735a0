package store

import (
	"bytes"
	"encoding/base64"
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
	name     string
	topology *topology.Topology
	addrs    []netip.Addr
	needles  [][]byte // a stored finding that lists it holds one of these
}

// newVictim returns nil for a switch. A name that is not in the topology, which may be nil, can be a former host's.
func newVictim(name string, t *topology.Topology) *victim {
	v := &victim{name: name, topology: t}
	if a, err := netip.ParseAddr(name); err == nil {
		v.addrs = []netip.Addr{a}
	}
	if t != nil {
		if id, ok := t.Named(name); ok {
			if !t.Devices[id].Host {
				return nil
			}
			v.name, v.addrs = t.Devices[id].Name, t.Devices[id].Addrs
			for _, a := range v.addrs {
				v.needles = append(v.needles, quote(a.String()))
			}
		}
	}
	v.needles = append(v.needles, quote(v.name))
	return v
}

func (v *victim) mentioned(stored []byte) bool {
	return slices.ContainsFunc(v.needles, func(needle []byte) bool { return bytes.Contains(stored, needle) })
}

// harmedBy reports whether a stored finding has the host among all those that it harmed.
func (v *victim) harmedBy(stored []byte) bool {
	_, rest, _ := bytes.Cut(stored, []byte(`,"harmed_hosts":"`))
	encoded, _, _ := bytes.Cut(rest, []byte(`"`))
	set, _ := base64.StdEncoding.AppendDecode(nil, encoded) // the store encoded it
	return api.AddrSet(set).HasAny(v.addrs...)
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
	at, ofHost := map[uint64]int{}, kindTerm(api.Host)
	countAt(tx, v.name, at)
	return func(revision uint64, s summary) bool {
		if at[revision] > 0 || s.kind() == ofHost {
			return at[revision] > 0
		}
		stored := tx.Get(findingKey(s.id()))
		if v.harmedBy(stored) {
			return true
		}
		if !v.mentioned(stored) {
			return false
		}
		f := decodeBefore(stored, "started")
		return slices.ContainsFunc(HarmedPairs(&f, v.topology), func(r api.Reach) bool {
			return strings.EqualFold(r.From, v.name) || strings.EqualFold(r.To, v.name)
		})
	}
}

// HarmedPairs returns who a finding says cannot reach whom, and the hosts of its harmed five-tuples.
// Those go by their traced paths, since addresses move, and otherwise by the topology, which may be nil.
func HarmedPairs(f *api.Finding, t *topology.Topology) []api.Reach {
	pairs := slices.Clone(f.Unreachable)
	for _, tuple := range f.Tuples {
		var r api.Reach
		if i := slices.IndexFunc(f.Paths, func(p api.Route) bool { return p.Tuple == tuple && len(p.Devices) > 0 }); i >= 0 {
			devices := f.Paths[i].Devices
			r = api.Reach{From: devices[0], To: devices[len(devices)-1]}
		}
		if t != nil {
			if d, ok := t.Owner(tuple.Src); ok && r.From == "" {
				r.From = t.Devices[d].Name
			}
			if d, ok := t.Owner(tuple.Dst); ok && r.To == "" {
				r.To = t.Devices[d].Name
			}
		}
		pairs = append(pairs, r)
	}
	return pairs
}

// Knows reports whether a topology, which may be nil, or any finding has a device.
func Knows(tx *kv.Tx, t *topology.Topology, name string) bool {
	if isDevice(tx, t, name) {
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
	return func(revision uint64, s summary) bool {
		if at[revision] > 1 || s.kind() == ofHost {
			return at[revision] > 1
		}
		if read++; n.Skip(read) {
			return false
		}
		stored := tx.Get(findingKey(s.id()))
		has := func(part []byte, field string) bool { return bytes.Contains(part, []byte(field+`":`)) }
		head := before(stored, "why", "loss_rate")
		return !has(head, "from_device") && !has(head, "host") || has(head, `"device`) || has(stored, "unreachable") ||
			a != nil && b != nil && a.mentioned(stored) && b.mentioned(stored)
	}
}
