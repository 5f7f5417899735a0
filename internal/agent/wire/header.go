// Package wire is the format of probes and of the messages between agents.
//
// A datagram starts with a 32-byte block and its complement. The block holds a Header, a keyed
// check over the header and both addresses, and the probe's index three times. A probe goes on
// with a pattern, and a message with a body. Probes with an odd index are complemented whole,
// so every bit of a train is sent both ways. docs/formats.md gives the layout.
package wire

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/dchest/siphash"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// Version is the format's, and the first byte of every datagram with an even index.
	Version = 2
	// MinSize is the length of the two blocks, and so of the shortest datagram.
	MinSize = 2 * blockSize
	// MaxCount is the most probes in a window.
	MaxCount = 128
	// TTL is what probes and messages are sent with.
	TTL = 64

	blockSize = 32
	checkAt   = 23
	indexAt   = 29
)

// Kind says what a datagram is for.
type Kind uint8

// Probes and closers flow from a stream's sender. So do answers; acks and asks flow back.
const (
	KindProbe  Kind = iota
	KindCloser      // a window of no probes that wants an ack: it carries the summary of the last real one
	KindAck
	KindAsk
	KindAnswer
	KindTest // a probe of a link test, which no ledger accounts for

	flagClosing     = 0x10
	flagUnsegmented = 0x20
	flagPinned      = 0x40
	flagOverdue     = 0x80
)

func (k Kind) inTrains() bool { return k == KindProbe || k == KindTest }

// Header is the same in every probe of a window. In a message it names the window in question.
type Header struct {
	Kind        Kind
	Closing     bool // the window ends a visit, and wants an ack
	Unsegmented bool // each probe was its own send, so IPv4 ids do not count up
	Pinned      bool // the stream keeps to one five-tuple
	Overdue     bool // an earlier visit has long been waiting for its ack
	DSCP        uint8
	Count       uint8  // probes in this window
	Incarnation uint32 // of the stream's sender; or the id of a pinned stream
	Window      uint32
	PrevStart   uint32 // position of the previous window's first probe
	PrevCount   uint8
	Sent        uint32 // microseconds on the monotonic clock of whoever sent the datagram
	Size        uint16 // of each UDP payload
}

// Start returns the position of the window's first probe.
func (h *Header) Start() uint32 { return h.PrevStart + uint32(h.PrevCount) }

// Slot returns the place of h's window in the rotation from src to dst.
func (h *Header) Slot(ports rotation.Ports, src, dst netip.Addr) rotation.Slot {
	if h.Pinned {
		return ports.Pinned(src, dst, h.Incarnation, h.Window)
	}
	return ports.Slot(src, dst, h.Window)
}

// About returns the header of a message about h's window.
func (h *Header) About(kind Kind) Header {
	return Header{Kind: kind, Pinned: h.Pinned, Incarnation: h.Incarnation, Window: h.Window}
}

// Ack returns the header that acknowledges every window up to h's, held for so long since h arrived.
func (h *Header) Ack(held time.Duration) Header {
	ack := h.About(KindAck)
	ack.PrevStart = h.Sent + uint32(held.Microseconds())
	if h.Kind == KindCloser {
		ack.Window-- // a closer has the number of the window that is still to come
	}
	return ack
}

// Echo returns the Sent of the header that an ack acknowledges, plus the time that the peer held it.
func (h *Header) Echo() uint32 { return h.PrevStart }

// block is a sealed header as probe 0 carries it.
type block [blockSize]byte

// pair is the addresses that a check covers.
type pair [32]byte

func makePair(src, dst netip.Addr) (p pair) {
	*(*[16]byte)(p[:16]), *(*[16]byte)(p[16:]) = src.As16(), dst.As16()
	return p
}

func (p *pair) addrs() (src, dst netip.Addr) {
	return netip.AddrFrom16([16]byte(p[:16])).Unmap(), netip.AddrFrom16([16]byte(p[16:])).Unmap()
}

var le = binary.LittleEndian

func seal(h *Header, p *pair, key *api.ProbeKey) (b block) {
	b[0], b[1], b[2], b[3] = Version, byte(h.Kind), h.DSCP, h.Count
	if h.Closing {
		b[1] |= flagClosing
	}
	if h.Unsegmented {
		b[1] |= flagUnsegmented
	}
	if h.Pinned {
		b[1] |= flagPinned
	}
	if h.Overdue {
		b[1] |= flagOverdue
	}
	le.PutUint32(b[4:], h.Incarnation)
	le.PutUint32(b[8:], h.Window)
	le.PutUint32(b[12:], h.PrevStart)
	le.PutUint32(b[16:], h.Sent)
	le.PutUint16(b[20:], h.Size)
	b[22] = h.PrevCount
	le.PutUint64(b[checkAt:], b.sign(p, key))
	b.whiten()
	return b
}

// open checks a block of either polarity, and returns it as probe 0 carries it.
func open(b block, p *pair, keys []api.ProbeKey) (block, *api.ProbeKey) {
	if b[0] == ^byte(Version) {
		complement(b[:], b[:])
	}
	if b[0] != Version {
		return b, nil
	}
	b.whiten()
	for i := range keys {
		if b.sign(p, &keys[i]) == b.check() {
			clear(b[indexAt:])
			b.whiten()
			return b, &keys[i]
		}
	}
	return b, nil
}

func (b block) header() Header {
	b.whiten()
	return Header{
		Kind: Kind(b[1] & 0xf), Closing: b[1]&flagClosing != 0, Unsegmented: b[1]&flagUnsegmented != 0,
		Pinned: b[1]&flagPinned != 0, Overdue: b[1]&flagOverdue != 0,
		DSCP: b[2], Count: b[3], Incarnation: le.Uint32(b[4:]), Window: le.Uint32(b[8:]),
		PrevStart: le.Uint32(b[12:]), Sent: le.Uint32(b[16:]), Size: le.Uint16(b[20:]), PrevCount: b[22],
	}
}

const checkMask = 1<<(8*(indexAt-checkAt)) - 1

func (b *block) check() uint64 { return le.Uint64(b[checkAt:]) & checkMask }

// sign computes the check of a block that is not whitened.
func (b *block) sign(p *pair, key *api.ProbeKey) uint64 {
	var text [checkAt + len(pair{})]byte
	copy(text[copy(text[:], b[:checkAt]):], p[:])
	return mac(key, 0, text[:]) & checkMask
}

func mac(key *api.ProbeKey, tweak uint64, text []byte) uint64 {
	return siphash.Hash(le.Uint64(key[:8]), le.Uint64(key[8:])^tweak, text)
}

// whiten XORs all but the version and the check with a pad drawn from the check, and so undoes itself.
// No two bits then keep the same relation from window to window, which a fault could hide behind.
func (b *block) whiten() {
	check := b.check()
	for i, mask := range [...]uint64{^uint64(0xff), ^uint64(0), ^uint64(0) >> 8, 0xffffff << 40} {
		word := b[8*i:]
		le.PutUint64(word, le.Uint64(word)^rotation.Mix(check+uint64(i)<<56)&mask)
	}
}

// complement sets dst, which may be src, to the complement of src.
func complement(dst, src []byte) {
	i := 0
	for ; i+8 <= len(src); i += 8 {
		le.PutUint64(dst[i:], ^le.Uint64(src[i:]))
	}
	for ; i < len(src); i++ {
		dst[i] = ^src[i]
	}
}
