package locate

import (
	"slices"

	"dropsight/internal/api"
)

// A fault tends to flip the same bit, which tells its hits from those of other faults on the same path.
// But a train that crossed two faults has the bits of both, and must not teach either the other's.

// A signature counts the trains in which each bit was flipped.
type signature struct {
	trains int
	bits   map[bitPlace]int
}

// A bitPlace has an offset from the start of its layer or, if it is negative, from the end of the packet.
type bitPlace struct {
	layer       string
	offset, bit int
}

func placesOf(h *hit, f api.Flip) [2]bitPlace {
	return [2]bitPlace{{f.Layer, f.Offset, int(f.Bit)}, {f.Layer, f.Offset - h.Size, int(f.Bit)}}
}

// count adds h if sign is 1, and takes it away if it is -1.
func (s *signature) count(h *hit, sign int) {
	const maxPlaces = 128
	if len(h.Flips) == 0 {
		return
	}
	trains, counts := max(h.Trains, 1), map[bitPlace]int{}
	for _, f := range h.Flips {
		for _, place := range placesOf(h, f) {
			counts[place] += f.Count
		}
	}
	if s.trains += sign * trains; s.bits == nil {
		s.bits = map[bitPlace]int{}
	}
	for place, n := range counts {
		if s.bits[place] > 0 || sign > 0 && len(s.bits) < maxPlaces {
			s.bits[place] += sign * min(n, trains)
		}
	}
}

// resembles reports whether h flipped a bit that nearly all of the episode's trains did.
// Without such a bit, it may be any that the episode has flipped, or any at all if it flips bits all over.
func (t *tally) resembles(h *hit) bool {
	const allOver, enough = 12, 8 // bits; trains, of an episode that a former leader began
	s, least := &t.signature, 1
	if most := (3*s.trains + 3) / 4; s.trains >= min(t.trains, enough) {
		for _, n := range s.bits {
			if n >= most {
				least = max(most, 1)
			}
		}
	}
	return least == 1 && len(t.flips) >= allOver || slices.ContainsFunc(h.Flips, func(f api.Flip) bool {
		places := placesOf(h, f)
		f.Count = 0
		other := f
		other.Value ^= 1
		return max(s.bits[places[0]], s.bits[places[1]]) >= least || least == 1 && t.flips[f]+t.flips[other] > 0
	})
}
