package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// stuckBits counts how often each bit has been the only one that was flipped in a train.
type stuckBits map[api.Flip]int

func bitOf(f api.Flip) api.Flip { return api.Flip{Layer: f.Layer, Offset: f.Offset, Bit: f.Bit} }

func (s stuckBits) has(f api.Flip) bool {
	const often = 8
	return s[bitOf(f)] >= often
}

// byCause splits a train whose probes were flipped at a few separate places into a hit for each, since two ports on its path
// may each have a bit of their own. Flips at many places stay together. So do those that may all be in the same probes,
// unless one of them often comes alone.
func (s stuckBits) byCause(h api.Hit) []api.Hit {
	const mostPlaces, word, mostBits, garbled = 3, 8, 4096, 1024
	if h.Kind != api.Corruption || h.Trains > 1 || len(h.Flips) == 0 || len(h.Flips) > garbled {
		return []api.Hit{h}
	}
	if len(s) == mostBits {
		clear(s)
	}
	if len(h.Flips) == 1 {
		s[bitOf(h.Flips[0])]++
	}
	known := slices.ContainsFunc(h.Flips, s.has)
	var parts []api.Hit
	for _, flip := range h.Flips {
		i := slices.IndexFunc(parts, func(part api.Hit) bool {
			return slices.ContainsFunc(part.Flips, func(f api.Flip) bool {
				return f.Layer == flip.Layer && max(f.Offset-flip.Offset, flip.Offset-f.Offset) < word || !known && f.Count == h.Harmed && flip.Count == h.Harmed
			})
		})
		if i < 0 {
			if len(parts) == mostPlaces {
				return []api.Hit{h}
			}
			i, parts = len(parts), append(parts, h)
			parts[i].Flips, parts[i].Harmed = nil, 0
			parts[i].Wall = h.Wall.Add(time.Duration(i)) // a checkpoint tells hits apart by their times
		}
		parts[i].Flips, parts[i].Harmed = append(parts[i].Flips, flip), min(parts[i].Harmed+flip.Count, h.Harmed)
	}
	// A probe with flips at two places counts once, and each part keeps at least one.
	extra := -h.Harmed
	for _, part := range parts {
		extra += part.Harmed
	}
	for i := range parts {
		less := max(min(extra, parts[i].Harmed-1), 0)
		parts[i].Harmed, extra = parts[i].Harmed-less, extra-less
	}
	if len(parts) < 2 || extra < 0 || extra > 0 && !known {
		return []api.Hit{h}
	}
	return parts
}
