package wire

import (
	"math"
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// Urgency ranks a request for a trace. When replies are scarce, the faint evidence goes first.
type Urgency uint8

// The urgencies, from the highest.
const (
	Faint Urgency = iota // a probe or two of a train were lost or corrupt
	Heavy                // more were, or the train was delayed
	Whole                // nothing of the train arrived
)

// Ask is the body of a KindAsk: the receiver wants the sender to vouch for a window and to trace it.
type Ask struct {
	_       struct{} `cbor:",toarray"`
	Urgency Urgency
	// Brief leaves the path out of the answer, in case the fault drops long packets.
	Brief bool
	// Missing is how many probes are not there, as far as the receiver knows the window's count.
	Missing uint8
	// Queued says that the others were held up in a queue, which more probes would only fill.
	Queued bool
	// FollowUp says that the receiver has room for more probes on this five-tuple.
	FollowUp bool
	// More is how many windows just after this one are missing too, up to MaxMore. They are not traced.
	More uint8
}

// MaxMore keeps an answer within the least MTU.
const MaxMore = 16

// Vouch is what a sender knows about a window.
type Vouch uint8

// What a sender may say.
const (
	Unsure  Vouch = iota // it has forgotten the window, or stalled while sending it
	Dropped              // its own host may have dropped some of it
	Left                 // all of it left the host
)

// Answer is the body of a KindAnswer.
type Answer struct {
	_     struct{} `cbor:",toarray"`
	Vouch Vouch
	// The window as it was sent. Count is zero if it is forgotten.
	Count, DSCP uint8
	Size        uint16
	Sent        uint32
	// Earlier is how many windows just before this one also left whole.
	Earlier uint8
	// Path, Before and FollowUp are as in api.Hit.
	Path, Before *Path
	FollowUp     uint32
	// More answers Ask.More.
	More []Untraced
}

// Untraced is the part of an Answer that describes a window.
type Untraced struct {
	_           struct{} `cbor:",toarray"`
	Vouch       Vouch
	Count, DSCP uint8
	Size        uint16
	Sent        uint32
}

// Untraced returns what the answer says of its own window.
func (a *Answer) Untraced() Untraced {
	return Untraced{Vouch: a.Vouch, Count: a.Count, DSCP: a.DSCP, Size: a.Size, Sent: a.Sent}
}

// Path is an api.Path between two hosts, which share no clock.
type Path struct {
	_     struct{} `cbor:",toarray"`
	Asked uint16
	Hops  []netip.Addr
	Ports []api.PortTag
	Age   uint32 // microseconds from its At to the answer's sending
}

// PackPath returns nil for a nil path.
func PackPath(p *api.Path, now api.Instant) *Path {
	if p == nil {
		return nil
	}
	return &Path{Asked: p.Asked, Hops: p.Hops, Ports: p.Ports, Age: uint32(min(now-p.At, math.MaxUint32))}
}

// Unpack returns the path on the clock of a host that got it at the given time.
func (p *Path) Unpack(arrived api.Instant) *api.Path {
	if p == nil {
		return nil
	}
	return &api.Path{At: arrived - api.Instant(p.Age), Asked: p.Asked, Hops: p.Hops, Ports: p.Ports}
}

const bodyCheckSize = 8

// Message writes a message over buf and returns it. body is nil, an Ask or an Answer.
// The body is followed by its keyed check, and both by their complement.
func Message(buf []byte, h Header, src, dst netip.Addr, key *api.ProbeKey, body any) []byte {
	var text []byte
	if body != nil {
		text, _ = api.Marshal(body) // these types always encode
		text = append(text, make([]byte, bodyCheckSize)...)
	}
	h.Size = uint16(MinSize + 2*len(text))
	p := makePair(src, dst)
	b := seal(&h, &p, key)
	if body != nil {
		le.PutUint64(text[len(text)-bodyCheckSize:], signBody(text, &b, key))
	}
	return putMessage(buf, &b, text)
}

func putMessage(buf []byte, b *block, text []byte) []byte {
	size := MinSize + 2*len(text)
	buf = slices.Grow(buf[:0], size)[:size]
	b.put(buf)
	copy(buf[MinSize:], text)
	complement(buf[MinSize+len(text):], text)
	return buf
}

// signBody ties a body to its header. text ends in room for the check.
func signBody(text []byte, b *block, key *api.ProbeKey) uint64 {
	return mac(key, b.check()|1<<63, text[:len(text)-bodyCheckSize])
}

// openBody returns a message's body and check as they were sent, mending flips.
func openBody(datagram []byte, o *opened, thorough bool) (text []byte, ok bool) {
	rest := datagram[MinSize:]
	if len(rest) == 0 {
		return nil, true
	}
	if len(rest)%2 != 0 || len(rest) < 2*bodyCheckSize {
		return nil, false
	}
	rest = slices.Clone(rest)
	text = rest[:len(rest)/2]
	return text, mend(text, rest[len(text):], thorough, func() bool {
		return le.Uint64(text[len(text)-bodyCheckSize:]) == signBody(text, &o.block, o.key)
	})
}
