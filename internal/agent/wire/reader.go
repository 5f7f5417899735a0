package wire

import (
	"bytes"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Arrival is a message, or consecutive probes of one window.
type Arrival struct {
	Tuple    api.Tuple // as it was sent
	Header   Header
	First, N int   // the probes' indexes
	TTL, TOS uint8 // as they arrived; see Marks
	ECT      bool  // they were sent ECN-capable
	// Flips are the changed bits, with Count 1, and an arrival that has any is a single datagram.
	// But those in IP or UDP headers that the kernel merged count for every datagram of the packet.
	Flips []api.Flip
	// Own are the fields that this arrival shows its sender to set its own way. Earlier changes in them were no flips.
	Own  Field
	Body []byte // of a message

	policers *policers
}

// SentTOS returns the TOS byte with which the probes left their sender.
func (a *Arrival) SentTOS() uint8 { return tosOf(a.Header.DSCP, a.ECT) }

// Flipped returns the least number of datagrams that can have had the flips.
func Flipped(flips []api.Flip) (datagrams int) {
	for _, f := range flips {
		datagrams = max(datagrams, f.Count)
	}
	return datagrams
}

// Reader checks packets against what their senders must have sent.
type Reader struct {
	Keys  []api.ProbeKey
	Ports rotation.Ports
	ECT   []int // the classes whose probes are ECN-capable

	opened    opened        // the latest header
	slot      rotation.Slot // and its place
	fills     []byte        // and what follows the blocks in an even probe, then in an odd one
	arrival   Arrival
	expected  []byte // the arrival as it was sent
	buf       []byte
	habits    habits
	policers  policers
	failures  int
	omissions bool // some packets have come without a UDP checksum
}

// A thorough search for flips takes hundreds of hashes, and every datagram with a foreign key would get one in vain.
const maxFailures = 32

// Rest allows thorough searches again. Call it once a tick.
func (r *Reader) Rest() { r.failures = 0 }

// Read passes what an IP packet holds to each. The packet may be a whole train.
// An Arrival is valid only during the call. Read returns false if some of the packet was a stray.
// summed says that the UDP checksum was verified or never filled in, so that it is not worth a look.
func (r *Reader) Read(b []byte, summed bool, each func(*Arrival)) bool {
	p, ok := r.lead(b)
	if !ok {
		r.failures++
		return false
	}
	a, rest := &r.arrival, p.rest[udpSize:]
	if shift := be.Uint16(p.rest) - a.Tuple.SrcPort; shift != 0 && shift == be.Uint16(p.rest[2:])-a.Tuple.DstPort {
		return false // its sender has another first port, and only those of its packets arrive where the two ranges overlap
	}
	size := int(a.Header.Size)
	a.TTL, a.TOS, a.policers = p.ttl, p.tos, &r.policers
	a.ECT = (a.Header.Kind == KindProbe || a.Header.Kind == KindTest) && slices.Contains(r.ECT, int(a.Header.DSCP))
	datagrams := r.datagrams(rest, summed)
	if r.checkHeaders(&p, datagrams, summed); size > len(rest) && len(a.Flips) == 0 {
		return false // cut short, with no bit to show for it
	}
	each(a)
	if datagrams == 1 {
		return true
	}
	for rest = rest[len(r.expected):]; len(rest) >= MinSize; {
		if r.decode(rest, p.src, p.dst) && len(r.expected) <= len(rest) {
			each(a)
			rest = rest[len(r.expected):]
			continue
		}
		// The kernel only merges datagrams of one size, so the next one can be found.
		r.failures++
		rest, ok = rest[min(size, len(rest)):], false
	}
	return ok
}

// lead decodes a packet's first datagram. The IP version may be what was damaged.
func (r *Reader) lead(b []byte) (p packet, ok bool) {
	if len(b) == 0 {
		return p, false
	}
	for _, ipv6 := range [...]bool{b[0]>>4 == 6, b[0]>>4 != 6} {
		if p, ok = parseAs(b, ipv6); ok && p.proto == protoUDP && len(p.rest) >= udpSize+MinSize && r.decode(p.rest[udpSize:], p.src, p.dst) {
			return p, true
		}
	}
	return p, false
}

// datagrams returns how many of them the kernel merged into a payload whose start has been decoded.
// What follows a lone one is a trailer of the frame, or else damage, which the lengths then show.
func (r *Reader) datagrams(payload []byte, summed bool) int {
	size := int(r.arrival.Header.Size)
	merged := r.arrival.N > 1 || summed && len(payload)%size == 0
	for at := size; !merged && at+MinSize <= len(payload); at += size {
		_, merged = openMended(payload[at:], r.opened.pair, r.slot.Tuple.Src.BitLen()/8, r.Keys, false)
	}
	if !merged {
		return 1
	}
	return (len(payload) + size - MinSize) / size
}

// decode sets r.arrival and r.expected from the start of payload, which may be shorter than a probe that was cut.
func (r *Reader) decode(payload []byte, src, dst netip.Addr) bool {
	if !r.open(payload, src, dst) {
		return false
	}
	a, o, slot := &r.arrival, &r.opened, &r.slot
	next := a.First + a.N
	a.Tuple, a.First, a.N, a.Flips, a.Own, a.Body = slot.Tuple, 0, 1, a.Flips[:0], 0, nil
	h, size := &a.Header, int(a.Header.Size)
	if size < MinSize || h.Count > MaxCount {
		return false
	}
	if h.Kind.inTrains() {
		a.First = copyIndex(payload, &o.block, false)
		if n := intact(payload, &o.block, r.fills, size, a.First, min(len(payload)/size, int(h.Count)-a.First)); n > 0 {
			a.N, r.expected = n, payload[:n*size]
			return true
		}
		var ok bool
		if a.First, ok = mendIndex(payload, &o.block, o.odd, int(h.Count), next); !ok {
			return false
		}
		r.buf = fill(r.buf, &o.block, slot.Pattern, size, a.First, 1)
	} else {
		if size > len(payload) {
			return false
		}
		text, ok := openBody(payload[:size], o, r.failures < maxFailures)
		if !ok || o.odd {
			return false
		}
		a.Body = text[:max(0, len(text)-bodyCheckSize)]
		r.buf = putMessage(r.buf, &o.block, text)
	}
	r.expected, size = r.buf, min(size, len(payload))
	a.compare("payload", 0, r.expected[:size], payload[:size])
	return true
}

// open sets r.opened, r.slot and the arrival's header. Without receive offload most probes have the header
// of the one before. It is not checked again, and it tells what their addresses were, however garbled they are now.
func (r *Reader) open(payload []byte, src, dst netip.Addr) bool {
	if r.slot.Tuple.Src.BitLen() == src.BitLen() {
		first := [indexAt]byte(payload)
		if r.opened.odd = first[0] != Version; r.opened.odd {
			complement(first[:], first[:])
		}
		if first == [indexAt]byte(r.opened.block[:]) {
			return true
		}
	}
	o, ok := openMended(payload, makePair(src, dst), src.BitLen()/8, r.Keys, r.failures < maxFailures)
	if !ok {
		return false
	}
	if o.block != r.opened.block {
		r.arrival.First, r.arrival.N = 0, 0 // a new train
	}
	r.opened, r.arrival.Header = o, o.block.header()
	src, dst = o.pair.addrs()
	if h := &r.arrival.Header; h.Kind.inTrains() {
		r.slot = h.Slot(r.Ports, src, dst)
		r.fills = fills(r.fills, r.slot.Pattern, max(0, int(h.Size)-MinSize))
	} else {
		r.slot = rotation.Slot{Tuple: r.Ports.Message(src, dst, h.Sent)}
	}
	return true
}

// maxFlips is the most flips listed for one datagram: all of one block. Beyond that it is garbled, not flipped.
const maxFlips = 8 * blockSize

// compare notes the bits in which got differs from sent. Both start at offset in the layer.
func (a *Arrival) compare(layer string, offset int, sent, got []byte) {
	if bytes.Equal(sent, got) {
		return
	}
	for i := range sent {
		for bit, diff := uint8(0), sent[i]^got[i]; diff != 0; bit, diff = bit+1, diff>>1 {
			if diff&1 == 1 && len(a.Flips) < maxFlips {
				a.Flips = append(a.Flips, api.Flip{Layer: layer, Offset: offset + i, Bit: bit, Value: got[i] >> bit & 1, Count: 1})
			}
		}
	}
}
