package linux

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric/packet"
)

// rule is a part of an nftables rule. It stops at the first test that fails, or at a read past the packet's end.
type rule = []expr.Any

// reg is the first of the 32-bit registers.
const reg = unix.NFT_REG32_00

// family is the layout of an IP header. Rules count all offsets from its start, and expect no options.
type family struct {
	ipv6                      bool
	ethertype                 uint16
	header, addrs, proto, ttl uint32
	length, lengthExcludes    uint32
	dscpShift                 int // in the first 16 bits
}

var (
	ipv4 = family{ethertype: unix.ETH_P_IP, header: 20, addrs: 12, proto: 9, ttl: 8, length: 2, dscpShift: 2}
	ipv6 = family{ipv6: true, ethertype: unix.ETH_P_IPV6, header: 40, addrs: 8, proto: 6, ttl: 7, length: 4, lengthExcludes: 40, dscpShift: 6}
)

func be16(v uint16) []byte { return binary.BigEndian.AppendUint16(nil, v) }

func load(into, offset, length uint32) rule {
	return rule{&expr.Payload{DestRegister: into, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: length}}
}

func compare(op expr.CmpOp, value ...byte) rule {
	return rule{&expr.Cmp{Op: op, Register: reg, Data: value}}
}

func test(offset uint32, op expr.CmpOp, value ...byte) rule {
	return slices.Concat(load(reg, offset, uint32(len(value))), compare(op, value...))
}

// loadWord reads 16 bits, ands them with one mask and xors them with another.
func loadWord(into, offset uint32, and, xor uint16) rule {
	return append(load(into, offset, 2), &expr.Bitwise{SourceRegister: into, DestRegister: into, Len: 2, Mask: be16(and), Xor: be16(xor)})
}

// below tests the number that an expression yields.
func below(number expr.Any, limit uint32) rule {
	return slices.Concat(
		rule{number, &expr.Byteorder{SourceRegister: reg, DestRegister: reg, Op: expr.ByteorderHton, Len: 4, Size: 4}},
		compare(expr.CmpOpLt, binary.BigEndian.AppendUint32(nil, limit)...))
}

// scale is the resolution of rates and shares.
const scale = 1<<32 - 1

func withChance(p float64) rule {
	return below(&expr.Numgen{Register: reg, Modulus: scale, Type: unix.NFT_NG_RANDOM}, uint32(p*scale))
}

// firstOfEach passes the first n packets of every so many that reach it.
func firstOfEach(n, every uint32) rule {
	return below(&expr.Numgen{Register: reg, Modulus: every, Type: unix.NFT_NG_INCREMENTAL}, n)
}

func (f family) packets() rule {
	return append(rule{&expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: reg}}, compare(expr.CmpOpEq, be16(f.ethertype)...)...)
}

func (f family) udp() rule {
	return slices.Concat(f.packets(), test(f.proto, expr.CmpOpEq, unix.IPPROTO_UDP))
}

// probes tells them from traces by the TTL that is left, which on a fabric's few hops comes to the same.
func (f family) probes() rule {
	return slices.Concat(f.udp(),
		test(f.header+2, expr.CmpOpGte, be16(packet.FirstProbePort)...),
		compare(expr.CmpOpLte, be16(packet.LastProbePort)...),
		test(f.ttl, expr.CmpOpGte, packet.MinProbeTTL))
}

func (f family) minBytes(n int) rule {
	return test(f.length, expr.CmpOpGte, be16(uint16(max(0, n-int(f.lengthExcludes))))...)
}

func (f family) dscp(class int) rule {
	return slices.Concat(loadWord(reg, 0, 63<<f.dscpShift, 0), compare(expr.CmpOpEq, be16(uint16(class<<f.dscpShift))...))
}

// tracers tests for their mark with CmpOpEq, and for its absence with CmpOpNeq.
func (f family) tracers(op expr.CmpOp) rule {
	mark := uint16(tracerMark) << (f.dscpShift - 2)
	return slices.Concat(loadWord(reg, 0, mark, 0), compare(op, be16(mark)...))
}

// tupleShare hashes the addresses and the ports, which lie side by side.
func (f family) tupleShare(share float64, seed uint32) rule {
	length := f.header + 4 - f.addrs
	hash := &expr.Hash{SourceRegister: reg, DestRegister: reg, Length: length, Modulus: scale, Seed: seed | 1, Type: expr.HashTypeJenkins}
	return slices.Concat(load(reg, f.addrs, length), below(hash, uint32(share*scale)))
}
