package locate

import (
	"slices"
)

func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, v := range all {
		if keep(v) {
			kept = append(kept, v)
		}
	}
	return kept
}

// appendBounded appends v, and drops the oldest element if there would be more than limit.
func appendBounded[T any](list []T, v T, limit int) []T {
	if len(list) >= limit {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, v)
}

// thin keeps an even sample of at most limit hits.
func thin(hits []*hit, limit int) (sample []*hit, stride float64) {
	if len(hits) <= limit {
		return hits, 1
	}
	stride = float64(len(hits)) / float64(limit)
	for i := range limit {
		sample = append(sample, hits[int(float64(i)*stride)])
	}
	return sample, stride
}

func setOf(hits []*hit) map[*hit]bool {
	set := make(map[*hit]bool, len(hits))
	for _, h := range hits {
		set[h] = true
	}
	return set
}

func subset(a, b []site) bool {
	return !slices.ContainsFunc(a, func(s site) bool { return !slices.Contains(b, s) })
}

func intersect[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(v T) bool { return slices.Contains(b, v) })
}

func union(a, b []site) []site {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}
