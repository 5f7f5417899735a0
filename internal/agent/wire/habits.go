package wire

import (
	"math/bits"
	"net/netip"
)

// Field is a header field that a sender's host or NIC may set its own way.
type Field uint8

// The fields, as bits.
const (
	FieldID    Field = 1 << iota // the IPv4 id, or the IPv6 flow label
	FieldPorts                   // rewritten by NAT
)

// Holds reports whether a byte of a layer lies in one of the fields.
func (f Field) Holds(src netip.Addr, layer string, offset int) bool {
	switch {
	case layer == "udp":
		return f&FieldPorts != 0 && offset < 4
	case layer == "ip" && src.Is4():
		return f&FieldID != 0 && offset/2 == 2
	}
	return f&FieldID != 0 && layer == "ip" && offset >= 1 && offset < 4
}

// habits are changes to headers that turn out to be the network's or a sender's normal way.
type habits struct {
	// remarked rises for each packet of a class that came with another DSCP, and falls for each that did not.
	remarked [64]int16
	own      map[netip.Addr]Field
	ports    [2]uint32 // the latest that were changed: as sent, and as they came
}

const habitLimit = 1000

// fewBits tells a flip in a field from a field that was written anew.
func fewBits(diff uint32) bool { return bits.OnesCount32(diff) <= 2 }

// again reports whether the latest change of ports was this one too.
func (h *habits) again(sent, got uint32) bool {
	was := h.ports
	h.ports = [2]uint32{sent, got}
	return was == h.ports
}

// sentDSCP returns the DSCP to expect: got, if the change is a policy and not a flip.
func (h *habits) sentDSCP(sent, got uint8) uint8 {
	score := &h.remarked[sent]
	if sent == got {
		*score = max(*score-1, -habitLimit)
		return sent
	}
	*score = min(*score+1, habitLimit)
	if *score > 0 || bits.OnesCount8(sent^got) > 1 {
		return got
	}
	return sent
}

// sent returns the value to expect in a field: got, if the sender sets it its own way. anew says that no flip explains got.
func (h *habits) sent(a *Arrival, f Field, sent, got uint32, anew bool) uint32 {
	if sent == got {
		return sent
	}
	src := a.Tuple.Src
	if h.own[src]&f == 0 {
		if !anew {
			return sent
		}
		if h.own == nil {
			h.own = map[netip.Addr]Field{}
		}
		h.own[src] |= f
		a.Own |= f
	}
	return got
}

// sentID returns the IPv4 id or flow label to expect.
func (h *habits) sentID(a *Arrival, sent, got uint32) uint32 {
	// A NIC that repeats the first id gives itself away at index 3, or 5. A shorter train cannot tell that from a flip.
	const telling = 8
	if got == 0 && a.Header.Count < telling {
		return got
	}
	return h.sent(a, FieldID, sent, got, !fewBits(sent^got) || got == 0 && bits.OnesCount32(sent) > 1)
}
