package wire

import "dropsight/internal/api"

// maxMend is the most bits in which two damaged copies may differ and still be mended.
const maxMend = 8

// mend turns a into the text that was sent, given b, which was sent as its complement. It may change b too.
// valid checks a as it stands. mend tries each copy whole, and then every choice between the copies where they disagree.
// If they nearly agree, it also tries each bit as having flipped in both.
// Unless it is thorough, it gives up on anything that would take more than a few tries.
func mend(a, b []byte, thorough bool, valid func() bool) bool {
	if valid() {
		return true
	}
	swap := func() { // each becomes the other's complement
		for i := range a {
			a[i], b[i] = ^b[i], ^a[i]
		}
	}
	if swap(); valid() {
		return true
	}
	swap()
	var differ [maxMend]int
	n := 0
	for i := range a {
		for bit, diff := 0, ^(a[i] ^ b[i]); diff != 0; bit, diff = bit+1, diff>>1 {
			if diff&1 == 0 {
				continue
			}
			if n == maxMend || n == 2 && !thorough {
				return false
			}
			differ[n] = 8*i + bit
			n++
		}
	}
	return choose(a, differ[:n], valid) || thorough && n <= 2 && choose(a, differ[:n], func() bool { return mendBit(a, valid) })
}

// choose looks for the subset of bits whose flip makes a valid. Otherwise a is left as it was.
func choose(a []byte, bits []int, valid func() bool) bool {
	if valid() {
		return true
	}
	for i, bit := range bits {
		toggle(a, bit)
		if choose(a, bits[i+1:], valid) {
			return true
		}
		toggle(a, bit)
	}
	return false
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
func openMended(datagram []byte, p pair, addrLen int, keys []api.ProbeKey, thorough bool) (o opened, ok bool) {
	first, second := block(datagram), block(datagram[blockSize:])
	valid := func() bool {
		o.block, o.key = open(first, &p, keys)
		return o.key != nil
	}
	ok = mend(first[:indexAt], second[:indexAt], thorough, valid)
	if complement(second[:], second[:]); !ok && thorough && first == second {
		ok = mendBit(p[16-addrLen:16], valid) || mendBit(p[32-addrLen:], valid)
	}
	o.pair, o.odd = p, first[0] != Version
	return o, ok
}
