package api

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// AddrSet is a set of addresses that takes two or three bytes for each one of a fleet's.
// They are sorted as IPv6 addresses. Each is two varints: how far its halves are from those of the one before.
type AddrSet []byte

// NewAddrSet returns the set of some distinct addresses.
func NewAddrSet(addrs []netip.Addr) (s AddrSet) {
	all := make([][16]byte, len(addrs))
	for i, a := range addrs {
		all[i] = a.As16()
	}
	slices.SortFunc(all, func(a, b [16]byte) int { return slices.Compare(a[:], b[:]) })
	var last [16]byte
	for _, a := range all {
		for _, half := range [...]int{0, 8} {
			s = binary.AppendVarint(s, int64(binary.BigEndian.Uint64(a[half:])-binary.BigEndian.Uint64(last[half:])))
		}
		last = a
	}
	return s
}

// All yields the addresses.
func (s AddrSet) All(yield func(netip.Addr) bool) {
	var a [16]byte
	for {
		for _, half := range [...]int{0, 8} {
			step, n := binary.Varint(s)
			if n <= 0 {
				return
			}
			binary.BigEndian.PutUint64(a[half:], binary.BigEndian.Uint64(a[half:])+uint64(step))
			s = s[n:]
		}
		if !yield(netip.AddrFrom16(a).Unmap()) {
			return
		}
	}
}

// HasAny reports whether the set has one of some addresses.
func (s AddrSet) HasAny(addrs ...netip.Addr) bool {
	for a := range s.All {
		if slices.Contains(addrs, a) {
			return true
		}
	}
	return false
}
