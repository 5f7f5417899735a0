package wire

import "dropsight/internal/api"

// maxMend is the most bits in which two copies may differ and still be mended.
const maxMend = 8

// mend turns a into the text that was sent, given b, which was sent as its complement.
// valid checks a as it stands. mend tries every choice between the copies where they disagree.
// Where they agree, it tries each bit as having flipped in both.
func mend(a, b []byte, valid func() bool) bool {
	if valid() {
		return true
	}
	var differ [maxMend]int
	n := 0
	for i := range a {
		for bit, diff := 0, ^(a[i] ^ b[i]); diff != 0; bit, diff = bit+1, diff>>1 {
			if diff&1 == 0 {
				continue
			}
			if n == maxMend {
				return false
			}
			differ[n] = 8*i + bit
			n++
		}
	}
	if n == 0 {
		return mendBit(a, valid)
	}
	var try func(from int) bool
	try = func(from int) bool {
		for i := from; i < n; i++ {
			toggle(a, differ[i])
			if valid() || try(i+1) {
				return true
			}
			toggle(a, differ[i])
		}
		return false
	}
	return try(0)
}

// mendBit looks for the one bit of a whose flip makes it valid. Otherwise a is left as it was.
func mendBit(a []byte, valid func() bool) bool {
	for bit := range 8 * len(a) {
		toggle(a, bit)
		if valid() {
			return true
		}
		toggle(a, bit)
	}
	return false
}

func toggle(a []byte, bit int) { a[bit/8] ^= 1 << (bit % 8) }

// opened is what a datagram's two blocks say.
type opened struct {
	block block
	key   *api.ProbeKey
	pair  pair // as sent
	odd   bool
}

// openMended opens a datagram of at least MinSize bytes, mending flips in its blocks or addresses.
// addrLen is the length of an address on the wire.
func openMended(datagram []byte, p pair, addrLen int, keys []api.ProbeKey) (o opened, ok bool) {
	first, second := block(datagram), block(datagram[blockSize:])
	valid := func() bool {
		o.block, o.key = open(first, &p, keys)
		return o.key != nil
	}
	ok = mend(first[:indexAt], second[:indexAt], valid)
	if complement(second[:], second[:]); !ok && first == second {
		ok = mendBit(p[16-addrLen:16], valid) || mendBit(p[32-addrLen:], valid)
	}
	o.pair, o.odd = p, first[0] != Version
	return o, ok
}
