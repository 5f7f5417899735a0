package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// byCause splits a train whose probes were flipped at a few separate places into a hit for each, since two ports on its path
// may each have a bit of their own. Flips that may all be in the same probes stay together, and so do flips at many places.
func byCause(h api.Hit) []api.Hit {
	const mostPlaces, word = 3, 8
	if h.Kind != api.Corruption || h.Trains > 1 || h.Harmed < 2 {
		return []api.Hit{h}
	}
	var parts []api.Hit
	for _, flip := range h.Flips {
		i := slices.IndexFunc(parts, func(part api.Hit) bool {
			return slices.ContainsFunc(part.Flips, func(f api.Flip) bool {
				return f.Layer == flip.Layer && max(f.Offset-flip.Offset, flip.Offset-f.Offset) < word || f.Count == h.Harmed && flip.Count == h.Harmed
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
	if len(parts) < 2 || extra != 0 {
		return []api.Hit{h}
	}
	return parts
}
