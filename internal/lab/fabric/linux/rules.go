package linux

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// Check reports whether this fabric can do a well-formed fault.
func Check(f fabric.Fault) error {
	var what string
	switch {
	case f.Do != "drop" && f.Do != "flip" && f.Do != "link_down":
		what = f.Do
	case f.Burst != nil:
		what = "bursts"
	case f.PerBit > 0:
		what = "per_bit"
	case f.PairShare > 0:
		what = "pair_share"
	case f.Weights != nil:
		what = "an uneven background"
	case f.Rehash == "resilient":
		what = "a resilient rehash"
	case slices.ContainsFunc(f.Targets(false), func(bit api.Flip) bool { return bit.Offset < 0 }):
		what = "a flip at a negative offset"
	case len(f.Offsets) > 1 && f.Mode != "neutral_pair":
		what = "a flip at several offsets, other than a neutral_pair"
	case f.Field == "udp_length" && f.Checksum == "recomputed":
		what = "a flip of udp_length with a recomputed checksum"
	default:
		return nil
	}
	return cannot(what)
}

func cannot(what string) error {
	return fmt.Errorf("the Linux fabric cannot do %s; use the fast one: %w", what, errors.ErrUnsupported)
}

// faultRule picks a fault's packets, harms each and logs the result. count is this rule's part of f.Count.
func faultRule(f fabric.Fault, fam family, salt, count uint32, log rule) rule {
	r, harm := fam.packets(), slices.Concat(log, rule{&expr.Verdict{Kind: expr.VerdictDrop}})
	if f.Do == "flip" {
		if r = fam.udp(); f.Count > 0 {
			r = fam.probes()
		}
		var changes rule
		changes, harm = flipRules(f.Params, fam)
		r, harm = append(r, changes...), append(harm, log...) // a write that fails is then not logged
	}
	r = append(r, fam.tracers(expr.CmpOpNeq)...)
	if f.MinBytes > 0 {
		r = append(r, fam.minBytes(f.MinBytes)...)
	}
	if f.DSCP != nil {
		r = append(r, fam.dscp(*f.DSCP)...)
	}
	if f.TupleShare > 0 {
		r = append(r, fam.tupleShare(f.TupleShare, salt)...)
	}
	if f.Chance() < 1 {
		r = append(r, withChance(f.Chance())...)
	}
	if f.Do == "flip" && f.Count > 0 {
		r = append(r, firstOfEach(count, scale)...)
	}
	return slices.Concat(r, harm)
}

// flipRules returns a test that a flip would change the packet, and the change.
func flipRules(p fabric.Params, fam family) (changes, harm rule) {
	var masks []byte
	for i, bit := range p.Targets(fam.ipv6) {
		at := map[string]uint32{"udp": fam.header, "payload": fam.header + packet.UDPLen}[bit.Layer] + uint32(bit.Offset)
		word, mask := at&^1, uint16(1)<<bit.Bit<<(8-at%2*8)
		changes = append(changes, loadWord(reg+uint32(i), word, mask, 0)...)
		masks = append(masks, byte(mask>>8), byte(mask), 0, 0)

		from, length := fam.writable(at)
		invert := &expr.Bitwise{SourceRegister: reg, DestRegister: reg, Len: length, Mask: bytes.Repeat([]byte{0xff}, int(length)), Xor: make([]byte, length)}
		invert.Xor[at-from] = 1 << bit.Bit
		harm = slices.Concat(harm, load(reg, from, length), rule{invert, store(p, fam, from, length)})
	}
	zeros := make([]byte, len(masks))
	if p.Mode == "stuck0" || p.Mode == "neutral_pair" {
		changes = append(changes, compare(expr.CmpOpNeq, zeros...)...)
	}
	if p.Mode == "stuck1" || p.Mode == "neutral_pair" {
		changes = append(changes, compare(expr.CmpOpNeq, masks...)...)
	}
	return changes, harm
}

// writable returns the bytes to rewrite for a flip in one of them. The checksum update needs aligned 16-bit words.
// Recent kernels refuse a write that starts inside an address, or that covers IPv6's next header.
func (f family) writable(at uint32) (from, length uint32) {
	switch size := (f.header - f.addrs) / 2; {
	case at >= f.addrs && at < f.header:
		return at - (at-f.addrs)%size, size
	case f.ipv6 && at == f.ttl:
		return at, 1
	}
	return at &^ 1, 2
}

// store writes bytes back, and has the kernel adjust the checksums over them if the flip says so.
func store(p fabric.Params, fam family, from, length uint32) *expr.Payload {
	const ipChecksum, udpChecksum = 10, 6
	write := &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseNetworkHeader, Offset: from, Len: length}
	inUDP := from >= fam.header
	if inUDP {
		write.Base, write.Offset = expr.PayloadBaseTransportHeader, from-fam.header
	}
	if p.Checksum != "recomputed" || p.Field == "udp_checksum" {
		return write
	}
	switch {
	case inUDP:
		write.CsumType, write.CsumOffset = expr.CsumTypeInet, udpChecksum
	case !fam.ipv6:
		write.CsumType, write.CsumOffset = expr.CsumTypeInet, ipChecksum
	}
	if !inUDP && from >= fam.addrs {
		write.CsumFlags = unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR
	}
	return write
}
