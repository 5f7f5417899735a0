package wire

import (
	"bytes"
	"net/netip"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Arrival is a message, or consecutive probes of one window.
type Arrival struct {
	Tuple    api.Tuple // as it was sent
	Header   Header
	First, N int   // the probes' indexes
	TTL      uint8 // as it arrived
	// Flips are the changed bits, with Count 1. An arrival that has any is a single datagram,
	// unless they are in IP or UDP headers that the kernel merged.
	Flips []api.Flip
	// Own are the fields that this arrival shows its sender to set its own way. Earlier changes in them were no flips.
	Own  Field
	Body []byte // of a message
}

// Reader checks packets against what their senders must have sent.
type Reader struct {
	Keys  []api.ProbeKey
	Ports rotation.Ports

	opened   opened        // the latest header
	slot     rotation.Slot // and its place
	fills    []byte        // and what follows the blocks in an even probe, then in an odd one
	arrival  Arrival
	expected []byte // the arrival as it was sent
	buf      []byte
	habits   habits
	failures int
}

// A thorough search for flips takes hundreds of hashes, and every datagram with a foreign key would get one in vain.
const maxFailures = 32

// Rest allows thorough searches again. Call it once a tick.
func (r *Reader) Rest() { r.failures = 0 }

// Read passes what an IP packet holds to each. The packet may be a whole train.
// An Arrival is valid only during the call. Read returns false if some of the packet was a stray.
// summed says that the UDP checksum was verified or never filled in, so that it is not worth a look.
func (r *Reader) Read(b []byte, summed bool, each func(*Arrival)) bool {
	p, ok := parsePacket(b)
	if !ok || p.proto != protoUDP {
		return false
	}
	whole := p.rest[udpSize:]
	rest, a := whole, &r.arrival
	size, found := 0, false
	for len(rest) >= MinSize {
		if !r.decode(rest, p.src, p.dst) {
			if r.failures++; size == 0 {
				return false
			}
			// The kernel only merges datagrams of one size, so the next one can be found.
			rest, ok = rest[min(size, len(rest)):], false
			continue
		}
		size = int(a.Header.Size)
		a.TTL = p.ttl
		if !found {
			r.checkHeaders(&p, summed || len(whole) != size)
		}
		each(a)
		rest, found = rest[len(r.expected):], true
	}
	return ok && found
}

// decode sets r.arrival and r.expected from the start of payload.
func (r *Reader) decode(payload []byte, src, dst netip.Addr) bool {
	if !r.open(payload, src, dst) {
		return false
	}
	a, o, slot := &r.arrival, &r.opened, &r.slot
	a.Tuple, a.First, a.N, a.Flips, a.Own, a.Body = slot.Tuple, 0, 1, a.Flips[:0], 0, nil
	h, size := &a.Header, int(a.Header.Size)
	if size < MinSize || size > len(payload) {
		return false
	}
	if h.Kind.inTrains() {
		var ok bool
		a.First, ok = readIndex(payload, &o.block, o.odd)
		if !ok || a.First >= int(h.Count) || h.Count > MaxCount || (a.First%2 == 1) != o.odd {
			return false
		}
		if n := intact(payload, &o.block, r.fills, size, a.First, min(len(payload)/size, int(h.Count)-a.First)); n > 0 {
			a.N, r.expected = n, payload[:n*size]
			return true
		}
		r.buf = fill(r.buf, &o.block, slot.Pattern, size, a.First, 1)
	} else {
		text, ok := openBody(payload[:size], o, r.failures < maxFailures)
		if !ok || o.odd {
			return false
		}
		a.Body = text[:max(0, len(text)-bodyCheckSize)]
		r.buf = putMessage(r.buf, &o.block, text)
	}
	r.expected = r.buf
	a.compare("payload", 0, r.expected, payload[:size])
	return true
}

// open sets r.opened, r.slot and the arrival's header. Without receive offload
// most probes have the header of the one before, and it is not checked again.
func (r *Reader) open(payload []byte, src, dst netip.Addr) bool {
	if t := &r.slot.Tuple; t.Src == src && t.Dst == dst {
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

// maxFlips is the most flips listed for one datagram. Beyond that it is garbled, not flipped.
const maxFlips = 64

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
