// Package evidence makes an agent's unsent evidence smaller while its counts stay exact. It does no I/O.
package evidence

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// MergeHits returns hits in time order, with at most detailed of them chosen to stay as they are.
// The others are merged per sender for up to detailed/2 senders, and beyond that into Mixed hits.
// Trains, Sent, Harmed and the count of every flip add up as before. The input is not changed.
func MergeHits(hits []api.Hit, detailed int) []api.Hit { return mergeHits(hits, detailed, detailed/2) }

func mergeHits(hits []api.Hit, detailed, mostSenders int) []api.Hit {
	sorted := make([]*api.Hit, len(hits))
	for i := range hits {
		sorted[i] = &hits[i]
	}
	slices.SortStableFunc(sorted, func(a, b *api.Hit) int { return cmp.Compare(a.At, b.At) })

	keep := choose(sorted, detailed)
	var groups [][]*api.Hit
	index := map[mergeKey]int{}
	senders := 0
	for _, h := range sorted {
		if keep[h] {
			groups = append(groups, []*api.Hit{h})
			continue
		}
		key := mergeKey{h.Kind, h.DSCP, h.Whole(), h.Retest, h.Unconfirmed, h.Tuple.Src, h.Tuple.Dst}
		if _, known := index[key]; h.Mixed || !known && senders >= mostSenders {
			key.src = netip.Addr{}
		} else if !known {
			senders++
		}
		if _, known := index[key]; !known {
			index[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], h)
	}
	out := make([]api.Hit, len(groups))
	for i, group := range groups {
		out[i] = sum(group)
	}
	return out
}

// mergeKey keeps whole trains apart from partial ones, so that Hit.Whole stays true of the parts.
type mergeKey struct {
	kind          api.Kind
	dscp          uint8
	whole, retest bool
	unconfirmed   bool
	src, dst      netip.Addr
}

// sum merges hits that are in time order.
func sum(hits []*api.Hit) api.Hit {
	total := *hits[0]
	if len(hits) == 1 {
		return total
	}
	total.Path, total.Before, total.Queue, total.FollowUp = nil, nil, nil, 0
	total.Flips = slices.Clone(total.Flips)
	for _, h := range hits[1:] {
		total.Mixed = total.Mixed || h.Mixed || h.Tuple.Src != total.Tuple.Src
		total.Size = min(total.Size, h.Size)
		total.Trains += h.Trains
		total.Sent += h.Sent
		total.Harmed += h.Harmed
		total.Until = max(total.Until, h.At, h.Until)
		total.Delay = max(total.Delay, h.Delay)
		total.Flips = append(total.Flips, h.Flips...)
	}
	total.Flips = SumFlips(total.Flips)
	return total
}

// Background reports whether a report holds only what any fabric loses: single probes, and hardly any in follow-ups.
func Background(r *api.Report) bool {
	retests := 0
	for _, h := range r.Hits {
		if h.Retest {
			retests++
		}
		if h.Kind != api.Loss || h.Harmed > 1 || h.Whole() || retests > 1 {
			return false
		}
	}
	return len(r.Recalls)+len(r.Surveys)+len(r.Unanswered)+len(r.Unheard)+len(r.Host) == 0
}
