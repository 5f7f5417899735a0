package ledger

import (
	"math/bits"
	"net/netip"
	"slices"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// A flip of TTL bit k moves the value on arrival by 2^k, wherever it happened. So does a route
// that is 2^k hops longer. The probes of a train share a route, which tells the two apart.

type ttlCount struct {
	ttl uint8
	n   int
}

func (w *window) tallyTTL(ttl uint8, n int) {
	if i := slices.IndexFunc(w.ttls, func(c ttlCount) bool { return c.ttl == ttl }); i >= 0 {
		w.ttls[i].n += n
	} else {
		w.ttls = append(w.ttls, ttlCount{ttl, n})
	}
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
	for _, c := range w.ttls {
		if flip, ok := ttlFlip(s.id.Src, normal.ttl, c.ttl); ok {
			flip.Count = c.n
			l.addFlips(w, c.n, w.at, flip)
		}
	}
	w.ttls = append(w.ttls[:0], normal)
	if normal.ttl <= wire.TTL {
		s.ttl, l.peers[s.id.Src] = normal.ttl, peer{from.rotation, normal.ttl}
	}
}

// loneTTLFlip judges a TTL with nothing beside it. Only a change that no detour explains is a flip.
func loneTTLFlip(src netip.Addr, usual, got uint8) (api.Flip, bool) {
	const longestDetour = 7
	if usual == 0 || got <= wire.TTL && int(got) >= int(usual)-longestDetour {
		return api.Flip{}, false
	}
	return ttlFlip(src, usual, got)
}

func ttlFlip(src netip.Addr, normal, got uint8) (api.Flip, bool) {
	flip := api.Flip{Layer: "ip", Offset: 7, Count: 1}
	if src.Is4() {
		flip.Offset = 8
	}
	change := normal - got
	if got > normal {
		change, flip.Value = got-normal, 1
	}
	flip.Bit = uint8(bits.TrailingZeros8(change))
	return flip, bits.OnesCount8(change) == 1
}
