package evidence

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
)

// SumFlips returns one entry for each distinct flip.
func SumFlips(flips []api.Flip) (out []api.Flip) {
	index := map[api.Flip]int{}
	for _, f := range flips {
		key := f
		key.Count = 0
		if i, ok := index[key]; ok {
			out[i].Count += f.Count
		} else {
			index[key] = len(out)
			out = append(out, f)
		}
	}
	return out
}

// limitFlips merges hits further while they list the same flips many times over, as garbled packets make them do.
// What then remains is bounded by the bits of a packet.
func limitFlips(hits []api.Hit) []api.Hit {
	flipped := slices.DeleteFunc(slices.Clone(hits), func(h api.Hit) bool { return h.Kind != api.Corruption })
	detailed := len(flipped)
	for ; detailed > 0 && listsTooMany(flipped); detailed /= 2 {
		flipped = mergeHits(flipped, detailed-1, 0)
	}
	hits = append(slices.DeleteFunc(hits, func(h api.Hit) bool { return h.Kind == api.Corruption }), flipped...)
	slices.SortStableFunc(hits, func(a, b api.Hit) int { return int(a.At - b.At) })
	return hits
}

// listsTooMany leaves out the longest list of each class, which merging cannot shorten.
func listsTooMany(hits []api.Hit) bool {
	type class struct {
		dscp   uint8
		retest bool
		dst    netip.Addr
	}
	longest, repeats := map[class]int{}, 0
	for _, h := range hits {
		c := class{h.DSCP, h.Retest, h.Tuple.Dst}
		repeats, longest[c] = repeats+min(longest[c], len(h.Flips)), max(longest[c], len(h.Flips))
	}
	return repeats > keptFlips
}

// halveFlips shares out a hit's flips, and its counts with them.
func halveFlips(h api.Hit) (first, rest api.Hit) {
	first, rest = h, h
	n := len(h.Flips) / 2
	first.Flips, rest.Flips = h.Flips[:n], h.Flips[n:]
	rest.Trains, rest.Sent, rest.Harmed = h.Trains/2, h.Sent/2, h.Harmed/2
	first.Trains, first.Sent, first.Harmed = h.Trains-rest.Trains, h.Sent-rest.Sent, h.Harmed-rest.Harmed
	rest.Wall = h.Wall.Add(time.Duration(n)) // a checkpoint tells hits apart by their times
	return first, rest
}
