package evidence

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// choose picks up to budget hits to keep their detail. hits are in time order.
//
// The danger is that a storm crowds out the few hits of a weak fault. So hits are sorted into groups that
// probably have different causes, and the groups share the budget evenly: a small one is kept whole.
// Within a group only time decides, so that the sample favours no path.
func choose(hits []*api.Hit, budget int) map[*api.Hit]bool {
	var traced, untraced []*api.Hit
	for _, h := range hits {
		switch {
		case h.Trains > 1:
		case telling(h):
			traced = append(traced, h)
		default:
			untraced = append(untraced, h)
		}
	}
	keep := map[*api.Hit]bool{}
	forOnsets := min(len(untraced), budget/8)
	shareOut(byHarm(traced), budget-forOnsets, keep)
	shareOut(byHarm(untraced), budget-len(keep), keep)
	return keep
}

// telling reports whether a hit's trace says more than the topology does. In a storm, most traces draw no answer.
// The first and the last switch tell something only where a trace may have died.
func telling(h *api.Hit) bool {
	if h.Before != nil {
		return true
	}
	path := hops(h)
	if len(path) > 2 && !h.Whole() {
		path = path[1 : len(path)-1]
	}
	return slices.ContainsFunc(path, netip.Addr.IsValid)
}

// byHarm groups hits by their kind and by how much of the train was harmed.
func byHarm(hits []*api.Hit) (groups [][]*api.Hit) {
	type harm struct {
		kind                  api.Kind
		sparse, whole, retest bool
	}
	index := map[harm]int{}
	for _, h := range hits {
		key := harm{h.Kind, h.Harmed == 1, h.Whole(), h.Retest}
		if _, ok := index[key]; !ok {
			index[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], h)
	}
	return groups
}

// shareOut splits budget evenly among groups. What a small group leaves goes to the larger ones.
func shareOut(groups [][]*api.Hit, budget int, keep map[*api.Hit]bool) {
	slices.SortStableFunc(groups, func(a, b []*api.Hit) int { return cmp.Compare(len(a), len(b)) })
	for i, group := range groups {
		left := len(groups) - i
		share := min(len(group), (budget+left-1)/left)
		budget -= share
		if parts := bySwitch(group, share); len(parts) > 1 {
			shareOut(parts, share, keep)
			continue
		}
		for _, h := range sample(group, share) {
			keep[h] = true
		}
	}
}

// bySwitch takes out, one after the other, the hits that share a dominant hop. What remains is grouped by tier.
func bySwitch(hits []*api.Hit, budget int) (groups [][]*api.Hit) {
	const leastShare = 4     // with fewer, a group could not show an onset and a port
	const leastForTiers = 64 // a report of one moment has no more, and needs an even sample
	for len(hits) > budget && (len(groups)+2)*leastShare <= budget {
		hop, ok := dominantHop(hits)
		if !ok && budget > leastForTiers {
			return append(groups, byTier(hits, budget/(2*leastShare)-len(groups))...)
		} else if !ok {
			break
		}
		var with, without []*api.Hit
		for _, h := range hits {
			if slices.Contains(hops(h), hop) {
				with = append(with, h)
			} else {
				without = append(without, h)
			}
		}
		groups, hits = append(groups, with), without
	}
	return append(groups, hits)
}

// byTier groups hits by their switch at one distance: the one with the most switches, up to a limit.
// Storms that are too many for any to dominate still take few switches of some tier, and leave the others to a weak fault.
func byTier(hits []*api.Hit, most int) [][]*api.Hit {
	best := [][]*api.Hit{hits}
	for distance := range len(hops(hits[0])) {
		var groups [][]*api.Hit
		index := map[netip.Addr]int{}
		for _, h := range hits {
			var hop netip.Addr
			if distance < len(hops(h)) {
				hop = hops(h)[distance]
			}
			if _, ok := index[hop]; !ok {
				index[hop], groups = len(groups), append(groups, nil)
			}
			groups[index[hop]] = append(groups[index[hop]], h)
		}
		if len(groups) > len(best) && len(groups) <= most {
			best = groups
		}
	}
	return best
}

// dominantHop returns the commonest hop that over a quarter of hits crossed, but not all.
func dominantHop(hits []*api.Hit) (best netip.Addr, ok bool) {
	counts := map[netip.Addr]int{}
	for _, h := range hits {
		for i, hop := range hops(h) {
			if hop.IsValid() && !slices.Contains(hops(h)[:i], hop) {
				counts[hop]++
			}
		}
	}
	most := len(hits) / 4
	for hop, n := range counts {
		if n < len(hits) && (n > most || ok && n == most && hop.Less(best)) {
			best, most, ok = hop, n, true
		}
	}
	return best, ok
}

func hops(h *api.Hit) []netip.Addr {
	if h.Path == nil {
		return nil
	}
	return h.Path.Hops
}

// sample returns n items: a third of them from the very start, and the others evenly spread up to the last.
func sample[T any](items []T, n int) []T {
	if n >= len(items) {
		return items
	}
	first := (n + 2) / 3
	out, rest := slices.Clone(items[:first]), items[first:]
	for i := range n - first {
		out = append(out, rest[(i+1)*len(rest)/(n-first)-1])
	}
	return out
}
