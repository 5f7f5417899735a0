package wire

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// Marks tallies the TOS bytes, or traffic classes, with which the probes of one train arrive.
//
// Healthy switches rewrite that byte, for some hosts and paths and not for others. But a train has one five-tuple,
// and is over in microseconds, so a policy treats its probes alike. A mark that stands out from the rest is a flip.
type Marks struct {
	seen     []mark
	ect      bool      // the train was sent ECN-capable
	policers *policers // of the Reader that the probes came through
}

// policers holds, for each DSCP, a bit for each that a policer has been seen to make of it.
// A policer marks much of some trains, which gives it away, and only a probe or two of others.
type policers [64]uint64

type mark struct {
	tos         uint8
	n           int
	first, last int // indexes
}

// The values of the ECN bits. RoCE NICs send ECT(0).
const ect0, congestionExperienced = 2, 3

func tosOf(dscp uint8, ect bool) uint8 {
	if ect {
		return dscp<<2 | ect0
	}
	return dscp << 2
}

func marked(tos uint8) bool { return tos&congestionExperienced == congestionExperienced }

// Add counts an arrival.
func (m *Marks) Add(a *Arrival) {
	m.policers, m.ect = cmp.Or(a.policers, m.policers), a.ECT
	last := a.First + a.N - 1
	if i := slices.IndexFunc(m.seen, func(k mark) bool { return k.tos == a.TOS }); i >= 0 {
		k := &m.seen[i]
		k.n, k.first, k.last = k.n+a.N, min(k.first, a.First), max(k.last, last)
	} else {
		m.seen = append(m.seen, mark{a.TOS, a.N, a.First, last})
	}
}

// Reset makes way for another train.
func (m *Marks) Reset() { m.seen = m.seen[:0] }

// Take returns the flips since the last call, and how many probes had them. The train was sent from src with the given DSCP.
func (m *Marks) Take(src netip.Addr, dscp uint8) (flips []api.Flip, probes int) {
	if len(m.seen) < 2 {
		return nil, 0
	}
	sent := tosOf(dscp, m.ect)
	normal := slices.MaxFunc(m.seen, func(a, b mark) int { return a.n - b.n })
	if i := slices.IndexFunc(m.seen, func(k mark) bool { return k.tos == sent }); i >= 0 && m.seen[i].n >= min(2, normal.n) {
		normal = m.seen[i]
	}
	for _, k := range m.seen {
		// A queue marks any share of a train, so neither its mark nor the lack of it stands out.
		usual, unmarked := normal.tos, k.tos
		switch {
		case marked(k.tos):
			usual, unmarked = usual|congestionExperienced, tosOf(k.tos>>2, m.ect)
		case marked(usual) && (k.tos&congestionExperienced == 0 || m.commonestUnmarked(k)):
			usual = usual&^congestionExperienced | k.tos&congestionExperienced
		}
		if unmarked != sent && k.tos != usual && !m.policed(usual, k) {
			if changed := MarkFlips(src, usual, k.tos, k.n); len(changed) > 0 {
				flips, probes = append(flips, changed...), probes+k.n
			}
		}
	}
	m.seen = append(m.seen[:0], normal)
	return flips, probes
}

// commonestUnmarked reports whether no other mark that a queue has left alone is on as many probes.
func (m *Marks) commonestUnmarked(k mark) bool {
	return !slices.ContainsFunc(m.seen, func(other mark) bool { return other.tos != k.tos && !marked(other.tos) && other.n >= k.n })
}

// policed reports whether a mark on part of a train is a policer's, or that of a policy that is just being set.
func (m *Marks) policed(normal uint8, k mark) bool {
	const several = 4
	from, to := normal>>2, k.tos>>2
	stretch := k.n >= several && k.n > k.last-k.first
	if m.policers == nil || (normal^k.tos)&congestionExperienced != 0 {
		return stretch
	}
	if standard(to) && (stretch || k.n >= several && to < from) {
		m.policers[from] |= 1 << to
	}
	return stretch || m.policers[from]>>to&1 == 1
}

// MarkFlips returns the bits that differ between two marks, less the changes that a healthy switch makes to single packets.
func MarkFlips(src netip.Addr, normal, got uint8, count int) (flips []api.Flip) {
	diff := normal ^ got
	if marked(got) {
		diff &^= congestionExperienced
	}
	if demoted(normal>>2, got>>2) {
		diff &= congestionExperienced
	}
	for bit := range uint8(8) {
		if diff>>bit&1 == 0 {
			continue
		}
		flip := api.Flip{Layer: "ip", Offset: 1, Bit: bit, Value: got >> bit & 1, Count: count}
		if src.Is6() { // the class straddles the first two bytes
			flip.Offset, flip.Bit = int(1-bit/4), (bit+4)%8
		}
		flips = append(flips, flip)
	}
	return flips
}

// demoted reports whether a change of DSCP looks like a policer's: to a higher drop precedence (RFC 2597),
// or in several bits to a standard code point.
func demoted(from, to uint8) bool {
	return assured(from) && assured(to) && from/8 == to/8 && to > from || bits.OnesCount8(from^to) > 1 && standard(to)
}

func assured(dscp uint8) bool { return dscp >= 10 && dscp <= 38 && dscp%2 == 0 && dscp%8 != 0 }

func standard(dscp uint8) bool {
	const lowerEffort, voiceAdmit, expedited = 1, 44, 46
	return dscp%8 == 0 || assured(dscp) || dscp == lowerEffort || dscp == voiceAdmit || dscp == expedited
}
