package hostnet

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// inUse is the part of the host's routing that decides where its probes go, as of the latest survey.
// A change to any other part cannot have moved a probe, however often it comes. It is not changed once built.
type inUse struct {
	lookups []lookup
	tables  map[uint32]bool // that a probe's lookup may reach
	objects map[uint32]bool // the next hop objects of the routes found, and their members
}

// lookup is the route that a group of peers takes. It has no hops if there is none.
type lookup struct {
	src   netip.Addr
	peers []netip.Addr // sorted
	found route
	flow  flow
}

func (l *lookup) holds(p netip.Prefix) bool {
	i, _ := slices.BinarySearchFunc(l.peers, p.Addr(), netip.Addr.Compare)
	return i < len(l.peers) && p.Contains(l.peers[i])
}

// beats reports whether the route that was found takes precedence over another.
func (l *lookup) beats(other *route) bool {
	found := &l.found
	if len(found.hops) == 0 || found.table != other.table {
		return false
	}
	return found.to.Bits() > other.to.Bits() || found.to == other.to && found.metric < other.metric
}

func newInUse(lookups []lookup, rules []rule, members func(group uint32) []uint32) *inUse {
	u := &inUse{lookups, map[uint32]bool{unix.RT_TABLE_LOCAL: true, unix.RT_TABLE_MAIN: true}, map[uint32]bool{}}
	for _, l := range lookups {
		u.tables[l.found.table], u.objects[l.found.object] = true, true
		for _, id := range members(l.found.object) {
			u.objects[id] = true
		}
	}
	for _, r := range rules {
		if u.hasRule(r) {
			u.tables[r.table] = true
		}
	}
	return u
}

// hasRoute reports whether some probes take a route, or would if it were added.
func (u *inUse) hasRoute(r *route) bool {
	takes := func(l lookup) bool {
		// Without its local route, an address sends nothing.
		return l.holds(r.to) && !l.beats(r) || r.kind == unix.RTN_LOCAL && r.to.Contains(l.src)
	}
	return u.tables[r.table] && slices.ContainsFunc(u.lookups, takes)
}

// hasRule reports whether a rule may apply to some probes.
func (u *inUse) hasRule(r rule) bool {
	picks := func(l lookup) bool { return r.from.Contains(l.src) && l.holds(r.to) }
	return r.inverted || !r.forOthers && slices.ContainsFunc(u.lookups, picks)
}

// rule is what matters of a routing rule. The library cannot read an announced one.
type rule struct {
	from, to netip.Prefix
	table    uint32
	inverted bool
	// forOthers says that it picks only marked or forwarded packets, or another protocol than UDP.
	forOthers bool
}

// parseRule reads the body of an RTM_NEWRULE or RTM_DELRULE. It has no prefixes unless it is for IPv4 or IPv6.
func parseRule(body []byte) (r rule) {
	m, anyone, ok := parseHeader(body)
	if !ok {
		return r
	}
	from, to := anyone, anyone
	attributes, _ := nl.ParseRouteAttr(body[unix.SizeofRtMsg:]) // the kernel's are well formed
	for _, a := range attributes {
		switch a.Attr.Type {
		case unix.FRA_SRC:
			from, _ = netip.AddrFromSlice(a.Value)
		case unix.FRA_DST:
			to, _ = netip.AddrFromSlice(a.Value)
		case unix.FRA_TABLE:
			r.table = binary.NativeEndian.Uint32(a.Value)
		case unix.FRA_FWMARK:
			r.forOthers = r.forOthers || binary.NativeEndian.Uint32(a.Value) != 0
		case unix.FRA_IIFNAME:
			r.forOthers = r.forOthers || unix.ByteSliceToString(a.Value) != "lo"
		case unix.FRA_IP_PROTO:
			r.forOthers = r.forOthers || a.Value[0] != unix.IPPROTO_UDP
		}
	}
	r.from, r.to = netip.PrefixFrom(from, int(m.Src_len)).Masked(), netip.PrefixFrom(to, int(m.Dst_len)).Masked()
	r.inverted = m.Flags&unix.FIB_RULE_INVERT != 0
	return r
}

// rules lists the rules of every family. A kernel may have none.
func (r *rtnl) rules() (rules []rule) {
	bodies, _ := whole(func() ([][]byte, error) { return r.request(unix.RTM_GETRULE, unix.NLM_F_DUMP, &nl.RtMsg{}) })
	for _, body := range bodies {
		rules = append(rules, parseRule(body))
	}
	return rules
}
