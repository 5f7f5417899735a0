package hostnet

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// table is the little that is kept of the host's routes, which may be a million. It is listed once and then follows announcements.
// No route is taken out: a prefix that has gone only costs a lookup, and probes may still arrive by an interface whose routes have.
// It is safe for concurrent use, and the zero value is ready.
type table struct {
	mu       sync.Mutex
	watched  []netip.Addr          // sorted
	prefixes map[netip.Prefix]bool // of the routes that hold one of those
	uplinks  map[int]bool          // the interfaces with a gateway or a default route; true if one of those routes leads there
	groups   map[uint32][]uint32   // the members of each group of next hop objects
	exits    map[uint32]int        // the interface of each other object
	objects  map[uint32]bool       // those that the routes to watched addresses have
	listed   bool
}

// watch adds to the addresses whose routes matter.
func (t *table) watch(addrs []netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.watched
	for _, addr := range addrs {
		if _, found := slices.BinarySearchFunc(known, addr, netip.Addr.Compare); !found {
			t.watched, t.listed = append(t.watched, addr), false
		}
	}
	slices.SortFunc(t.watched, netip.Addr.Compare)
	t.watched = slices.Compact(t.watched)
}

// note takes a route, and reports whether it holds a watched address or leads out of a new uplink.
func (t *table) note(r *route) (matters bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.prefixes == nil {
		t.prefixes, t.uplinks = map[netip.Prefix]bool{}, map[int]bool{}
		t.groups, t.exits, t.objects = map[uint32][]uint32{}, map[uint32]int{}, map[uint32]bool{}
	}
	if len(r.members) > 0 {
		t.groups[r.object] = r.members
	}
	if i, _ := slices.BinarySearchFunc(t.watched, r.to.Addr(), netip.Addr.Compare); i < len(t.watched) && r.to.Contains(t.watched[i]) {
		t.prefixes[r.to], t.objects[r.object], matters = true, true, true
	}
	used := matters
	for _, h := range r.hops {
		if !h.addr.IsValid() && r.to.Bits() != 0 {
			continue
		}
		if !r.to.IsValid() {
			t.exits[r.object] = h.index
		}
		if was, known := t.uplinks[h.index]; !known || used && !was {
			t.uplinks[h.index], matters = used, true
		}
	}
	return matters
}

// forgetObject takes a next hop object that was deleted.
func (t *table) forgetObject(id uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.groups, id)
	delete(t.exits, id)
	delete(t.objects, id)
}

// members returns those of a group of next hop objects.
func (t *table) members(group uint32) []uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.groups[group]
}

// setListed returns what held before.
func (t *table) setListed(listed bool) (was bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	was, t.listed = t.listed, listed
	return was
}

// read lists the routes of every table, unless that has been done and no announcement has been missed since.
func (t *table) read(r *rtnl) (prefixes map[netip.Prefix]bool, uplinks map[int]bool, err error) {
	if !t.setListed(true) {
		err = r.dump(unix.RTM_GETROUTE, &nl.RtMsg{}, func(body []byte) { t.note(new(parseRoute(body))) })
		if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) { // what interrupted it is announced
			t.setListed(false)
			return nil, nil, fmt.Errorf("list routes: %w", err)
		}
		_ = r.dump(unix.RTM_GETNEXTHOP, nextHopHeader{}, func(body []byte) { t.note(new(parseNextHop(body))) }) // Linux has had them since 5.3
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for object := range t.objects {
		for _, id := range append([]uint32{object}, t.groups[object]...) {
			if index, known := t.exits[id]; known {
				t.uplinks[index] = true
			}
		}
	}
	return maps.Clone(t.prefixes), maps.Clone(t.uplinks), nil
}
