// Package settled tells whether a train crossed one of the links whose loss the leader knows already.
package settled

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Links is an api.Settled that is ready for look-ups. It never changes, and a nil one has no links.
type Links struct {
	senders, receivers map[netip.Addr]bool
	racks              map[netip.Addr]int
	trunks             []api.SettledTrunk
	via                map[netip.Addr][]*api.SettledTrunk
}

// New returns nil if there are no links, or if they are described by another roster.
func New(s *api.Settled, roster *api.Roster) *Links {
	if s == nil || roster == nil || s.Version == api.NoneSettled || s.Roster != roster.Version {
		return nil
	}
	l := &Links{
		senders: setOf(s.Senders), receivers: setOf(s.Receivers), trunks: s.Trunks,
		racks: map[netip.Addr]int{}, via: map[netip.Addr][]*api.SettledTrunk{},
	}
	for rack, addrs := range roster.Racks {
		for _, addr := range addrs {
			l.racks[addr] = rack
		}
	}
	bySwitch := map[int][]*api.SettledTrunk{}
	for i, trunk := range s.Trunks {
		for _, via := range trunk.Via {
			bySwitch[via] = append(bySwitch[via], &s.Trunks[i])
		}
	}
	for i, addrs := range s.Switches {
		for _, addr := range addrs {
			l.via[addr] = bySwitch[i]
		}
	}
	return l
}

func setOf(addrs []netip.Addr) map[netip.Addr]bool {
	set := map[netip.Addr]bool{}
	for _, addr := range addrs {
		set[addr] = true
	}
	return set
}

// Crossed reports whether a five-tuple surely crossed a settled link. Its trace may be nil.
func (l *Links) Crossed(t api.Tuple, trace *api.Path) bool {
	if l == nil {
		return false
	}
	if l.senders[t.Src] || l.receivers[t.Dst] {
		return true
	}
	from, knownSender := l.racks[t.Src]
	to, knownReceiver := l.racks[t.Dst]
	if trace == nil || !knownSender || !knownReceiver {
		return false
	}
	joins := func(trunk *api.SettledTrunk) bool { return trunk.From.Has(from) && trunk.To.Has(to) }
	return slices.ContainsFunc(trace.Hops, func(hop netip.Addr) bool { return slices.ContainsFunc(l.via[hop], joins) })
}

// Accounts reports whether a hit is a light loss across a settled link, or one without a trace that may have been.
// Such a one needs no warning.
func (l *Links) Accounts(h api.Hit) bool {
	return l != nil && light(h) && (l.Crossed(h.Tuple, h.Path) || !traced(h) && l.between(h.Tuple))
}

// between reports whether a settled link joins the racks of a five-tuple.
func (l *Links) between(t api.Tuple) bool {
	from, knownSender := l.racks[t.Src]
	to, knownReceiver := l.racks[t.Dst]
	joins := func(trunk api.SettledTrunk) bool { return trunk.From.Has(from) && trunk.To.Has(to) }
	return knownSender && knownReceiver && from != to && slices.ContainsFunc(l.trunks, joins)
}

func traced(h api.Hit) bool {
	return h.Path != nil && slices.ContainsFunc(h.Path.Hops, netip.Addr.IsValid)
}

func light(h api.Hit) bool {
	return h.Kind == api.Loss && api.LightLoss(h.Harmed, h.Sent, max(h.Trains, 1))
}

// MayWait reports whether a report has only light losses that are not known to be news.
// It may then wait for api.SettledWait.
func (l *Links) MayWait(r *api.Report) bool {
	other := len(r.Recalls) + len(r.Surveys) + len(r.Unanswered) + len(r.Unheard) + len(r.Host) + len(r.TestLosses)
	pressing := func(h api.Hit) bool { return !light(h) || l.isNews(h) }
	return l != nil && other == 0 && !slices.ContainsFunc(r.Hits, pressing)
}

// NeedsNoTrace reports whether a light loss was on a host's settled link, and is not among the few that are traced
// all the same. Those let the leader confirm the place.
func (l *Links) NeedsNoTrace(t api.Tuple) bool {
	const tracedOneIn = 8
	return l.Crossed(t, nil) && rotation.Mix(uint64(t.SrcPort)<<16|uint64(t.DstPort))%tracedOneIn != 0
}

// Urgent reports whether some waiting warnings should bring a heartbeat forward. Beside settled links, that takes one
// which is known to be news, or so many that further ones might not fit. An agent can hurry only a few heartbeats a second.
func (l *Links) Urgent(warnings []api.Hit) bool {
	if l == nil {
		return len(warnings) > 0
	}
	return 2*len(warnings) >= api.MaxWarnings || slices.ContainsFunc(warnings, l.isNews)
}

func (l *Links) isNews(h api.Hit) bool {
	sameRack := l.racks[h.Tuple.Src] == l.racks[h.Tuple.Dst]
	return (traced(h) || sameRack) && !l.Crossed(h.Tuple, h.Path)
}
