package fast

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/netip"

	"github.com/dchest/siphash"

	"dropsight/internal/lab/clos"
)

// flowKey is what switches hash: addresses, ports, protocol and, in IPv6, the flow label.
type flowKey struct {
	buf   [2*16 + 6 + 4]byte
	len   int
	tuple int // the length without the flow label
}

func (k *flowKey) set(src, dst netip.Addr, proto uint8, srcPort, dstPort uint16, label uint32) {
	b, _ := src.AppendBinary(k.buf[:0])
	b, _ = dst.AppendBinary(b)
	b = binary.BigEndian.AppendUint16(b, srcPort)
	b = binary.BigEndian.AppendUint16(b, dstPort)
	b = append(b, 0, proto)
	k.tuple = len(b)
	if src.Is6() {
		b = binary.BigEndian.AppendUint32(b, label)
	}
	k.len = len(b)
}

func (k *flowKey) bytes() []byte { return k.buf[:k.len] }

func (k *flowKey) addrs() []byte { return k.buf[:k.tuple-6] }

// hashFunc is one device's ECMP hash for one direction.
type hashFunc func(key []byte) uint32

// A stage is a choice that a packet meets on its way. CRC and XOR are linear, so a seed alone
// only permutes the members: every flow that one stage sent left, the next would send the same way.
// As in a tuned network, each stage therefore has its own polynomial, or its own bits of the XOR.
var stages = []struct {
	tier       clos.Tier
	up         bool
	polynomial uint32
}{
	{clos.ToR, true, crc32.IEEE},
	{clos.Agg, true, crc32.Castagnoli},
	{clos.Spine, true, crc32.Koopman},
	{clos.Host, true, 0xd5828281}, // CRC-32Q
	{clos.Agg, false, 0xd419cc15}, // CRC-32D
	{clos.ToR, false, 0xc8df352f}, // CRC-32/AUTOSAR
	{clos.Spine, false, 0x992c1a4c},
	{clos.Core, false, 0xa814498f},
}

// newHashes returns each device's hash for choosing a link up, and a link down.
func newHashes(c *clos.Clos, kind string, rng *rand.Rand) (up, down []hashFunc) {
	up, down = make([]hashFunc, len(c.Devices)), make([]hashFunc, len(c.Devices))
	below := [...]int{clos.ToR: c.Spec.Bond, clos.Agg: c.Spec.Parallel * c.Spec.Uplinks(clos.Host), clos.Spine: c.Spec.Parallel, clos.Core: c.Spec.Parallel}
	spent := 1 // the choices of the stages so far
	for _, stage := range stages {
		table, members := crc32.MakeTable(stage.polynomial), 1
		for d, device := range c.Devices {
			if device.Tier != stage.tier {
				continue
			}
			if hash := newHash(kind, rng.Uint64(), table, uint32(spent)); stage.up {
				up[d], members = hash, max(members, len(device.Up))
			} else {
				down[d], members = hash, below[stage.tier]
			}
		}
		spent = min(spent*members, math.MaxUint16)
	}
	return up, down
}

func newHash(kind string, seed uint64, table *crc32.Table, spent uint32) hashFunc {
	switch kind {
	case "strong":
		return func(key []byte) uint32 { return uint32(siphash.Hash(seed, 0, key)) }
	case "xor":
		return func(key []byte) uint32 {
			h := uint16(seed)
			for ; len(key) > 0; key = key[2:] {
				h ^= binary.BigEndian.Uint16(key)
			}
			return uint32(h) / spent
		}
	}
	return func(key []byte) uint32 { return crc32.Update(uint32(seed), table, key) }
}
