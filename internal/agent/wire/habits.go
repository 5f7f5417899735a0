package wire

import (
	"math/bits"
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// Field is a header field that a sender's host or NIC may set its own way.
type Field uint8

// The fields, as bits.
const (
	FieldID    Field = 1 << iota // the IPv4 id, or the IPv6 flow label
	FieldPorts                   // rewritten by NAT
)

// Without deletes the flips that lie in the fields, in packets from src.
func (f Field) Without(src netip.Addr, flips []api.Flip) []api.Flip {
	return slices.DeleteFunc(flips, func(flip api.Flip) bool {
		switch {
		case flip.Layer == "udp":
			return f&FieldPorts != 0 && flip.Offset < 4
		case flip.Layer != "ip" || f&FieldID == 0:
			return false
		case src.Is4():
			return flip.Offset/2 == 2
		}
		return flip.Offset >= 1 && flip.Offset < 4
	})
}

// habit is what a sender's host does to the fields. One changed probe may be damage, so it takes several in one train to tell.
type habit struct {
	own  Field // it sets these its own way
	lone Field // and perhaps these, to judge by datagrams that came alone

	// The latest train in which a field was changed.
	incarnation, window uint32
	changed             [FieldPorts + 1]int // probes, by field
	rewritten           Field               // in some probe, by more than a flip would
}

// habits holds only the senders of packets with a changed field.
type habits map[netip.Addr]*habit

// fewBits tells a flip in a field from a field that was written anew.
func fewBits(diff uint32) bool { return bits.OnesCount32(diff) <= 2 }

// change is a field that did not arrive as it was sent, in the headers of so many probes.
type change struct {
	field     Field
	sent, got uint32
	probes    int
}

// expect returns what the field should hold: c.got, if the sender sets it its own way.
func (all *habits) expect(a *Arrival, c change) uint32 {
	if c.sent == c.got {
		return c.sent
	}
	h := (*all)[a.Tuple.Src]
	if h == nil {
		if *all == nil {
			*all = habits{}
		}
		h = new(habit)
		(*all)[a.Tuple.Src] = h
	}
	if h.own&c.field != 0 || h.learn(a, c) {
		return c.got
	}
	return c.sent
}

// learn reports whether the change is the sender's own.
func (h *habit) learn(a *Arrival, c change) bool {
	const (
		inTrain = 3
		// A NIC that repeats the first id gives itself away at index 3, or 5. A shorter train cannot tell that from a flip.
		telling = 8
	)
	count, diff := int(a.Header.Count), c.sent^c.got
	repeatedID := c.field == FieldID && c.got == 0
	if repeatedID && count < telling {
		return true
	}
	if count <= 1 {
		if !fewBits(diff) {
			h.lone |= c.field
		}
		return h.lone&c.field != 0
	}
	if h.incarnation != a.Header.Incarnation || h.window != a.Header.Window {
		*h = habit{own: h.own, lone: h.lone, incarnation: a.Header.Incarnation, window: a.Header.Window}
	}
	if !fewBits(diff) || bits.OnesCount32(diff) > 1 && (repeatedID || c.field == FieldPorts) {
		h.rewritten |= c.field
	}
	if h.changed[c.field] += c.probes; h.changed[c.field] < min(inTrain, count) || h.rewritten&c.field == 0 {
		return false
	}
	h.own |= c.field
	a.Own |= c.field
	return true
}
