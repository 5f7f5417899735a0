package ledger

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// A flip of TTL bit k moves the value on arrival by 2^k, wherever it happened. So does a route
// that is 2^k hops longer. The probes of a train share a route, but for the moment that it moves, which tells the two apart.

const longestDetour = 7 // hops

type ttlCount struct {
	ttl         uint8
	n           int
	first, last int // indexes
	// A bad IPv4 checksum is the checksum's own flips, unless it is the TTL that was flipped.
	badSums  int
	sumFlips []api.Flip
}

// tallyTTL counts an arrival, and returns the flips that need not wait for judgeTTLs.
func (w *window) tallyTTL(a *wire.Arrival) []api.Flip {
	i := slices.IndexFunc(w.ttls, func(c ttlCount) bool { return c.ttl == a.TTL })
	if i < 0 {
		i, w.ttls = len(w.ttls), append(w.ttls, ttlCount{ttl: a.TTL, first: a.First})
	}
	c := &w.ttls[i]
	c.n, c.first, c.last = c.n+a.N, min(c.first, a.First), max(c.last, a.First+a.N-1)
	if !onlyBadSum(a) {
		return a.Flips
	}
	c.badSums, c.sumFlips = c.badSums+1, append(c.sumFlips, a.Flips...)
	return nil
}

func onlyBadSum(a *wire.Arrival) bool {
	return len(a.Flips) > 0 && !slices.ContainsFunc(a.Flips, func(f api.Flip) bool { return !wire.InIPChecksum(a.Tuple.Src, f) })
}

// judgeTTLs turns a window's odd TTLs into flips, and learns the sender's usual one.
func (l *Ledger) judgeTTLs(w *window) {
	if len(w.ttls) == 0 {
		return
	}
	s := w.stream
	normal := slices.MaxFunc(w.ttls, func(a, b ttlCount) int { return a.n - b.n })
	from := l.peers[s.id.Src]
	usual := from.ttl
	_, flipped := loneTTLFlip(s.id.Src, usual, normal.ttl)
	if flipped || slices.ContainsFunc(w.ttls, func(c ttlCount) bool { return c.ttl == usual }) {
		normal.ttl = usual
	}
	moved := len(w.ttls) == 2 && l.rerouted(&from, w.ttls[0], w.ttls[1], w.at)
	for _, c := range w.ttls {
		if flip, ok := ttlFlip(s.id.Src, normal.ttl, c.ttl); ok && !moved {
			flip.Count, l.ttlFlipped[flip.Bit] = c.n, w.at
			l.addFlips(w, c.n, w.at, flip)
		} else if c.n == 1 && normal.n > 1 && max(c.ttl, normal.ttl)-min(c.ttl, normal.ttl) > longestDetour {
			l.addFlips(w, 1, w.at, garbledTTL(s.id.Src, normal.ttl, c.ttl)...)
		} else if c.badSums > 0 {
			l.addFlips(w, c.badSums, w.at, c.sumFlips...)
		}
	}
	w.ttls = append(w.ttls[:0], ttlCount{ttl: normal.ttl, n: normal.n, first: normal.first, last: normal.last})
	if normal.ttl <= wire.TTL {
		if normal.ttl != usual {
			from.formerTTL, from.rerouted = usual, w.at
		}
		s.ttl, from.ttl = normal.ttl, normal.ttl
		l.peers[s.id.Src] = from
	}
}

// rerouted reports whether a train came with two TTLs because its route moved. That parts it into a head and a tail, as flips seldom do.
// A single probe at one end is taken for a flip, unless the sender's trains have lately come by routes of both lengths.
func (l *Ledger) rerouted(from *peer, a, b ttlCount, at api.Instant) bool {
	const lately = time.Minute
	low, high := min(a.ttl, b.ttl), max(a.ttl, b.ttl)
	if a.last >= b.first && b.last >= a.first || high-low > longestDetour || high > wire.TTL || a.badSums+b.badSums > 0 {
		return false
	}
	if at.Sub(from.rerouted) < lately && low == min(from.ttl, from.formerTTL) && high == max(from.ttl, from.formerTTL) {
		return true
	}
	flipped := l.ttlFlipped[bits.TrailingZeros8(high-low)]
	return min(a.n, b.n) > 1 && (flipped == 0 || at.Sub(flipped) > lately)
}

// loneTTLFlip judges a TTL with nothing beside it. Only a change that no detour explains is a flip.
func loneTTLFlip(src netip.Addr, usual, got uint8) (api.Flip, bool) {
	if usual == 0 || got <= wire.TTL && int(got) >= int(usual)-longestDetour {
		return api.Flip{}, false
	}
	return ttlFlip(src, usual, got)
}

func ttlFlip(src netip.Addr, normal, got uint8) (api.Flip, bool) {
	flip := api.Flip{Layer: "ip", Offset: ttlOffset(src), Count: 1}
	change := normal - got
	if got > normal {
		change, flip.Value = got-normal, 1
	}
	flip.Bit = uint8(bits.TrailingZeros8(change))
	return flip, bits.OnesCount8(change) == 1
}

// garbledTTL returns the bits that differ on arrival. Routers since the damage may have changed the low ones.
func garbledTTL(src netip.Addr, normal, got uint8) (flips []api.Flip) {
	for bit := range uint8(8) {
		if (normal^got)>>bit&1 == 1 {
			flips = append(flips, api.Flip{Layer: "ip", Offset: ttlOffset(src), Bit: bit, Value: got >> bit & 1, Count: 1})
		}
	}
	return flips
}

func ttlOffset(src netip.Addr) int {
	if src.Is4() {
		return 8
	}
	return 7
}
