package evidence

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// What one merged report keeps.
const (
	keptHits    = 192
	keptFlips   = 2048 // beside one full list
	keptSurveys = 48
	keptSpans   = 64 // of each sort: host events, silences, lost acks and tallies
)

// Merge returns one report with the evidence of all, which must be of one agent, unsent, and oldest first.
// It has the id and the times of the last. Recalls are applied to their hits, or else kept.
func Merge(reports []api.Report) api.Report {
	var all api.Report
	for _, r := range reports {
		all.Hits = append(all.Hits, r.Hits...)
		all.Recalls = append(all.Recalls, r.Recalls...)
		all.Silences = append(all.Silences, r.Silences...)
		all.Surveys = append(all.Surveys, r.Surveys...)
		all.Host = append(all.Host, r.Host...)
		all.Unanswered = append(all.Unanswered, r.Unanswered...)
		all.Unheard = append(all.Unheard, r.Unheard...)
		all.TestLosses = append(all.TestLosses, r.TestLosses...)
		all.Tallies = append(all.Tallies, r.Tallies...)
	}
	out := reports[len(reports)-1]
	out.Hits, out.Recalls = applyRecalls(all.Hits, all.Recalls)
	out.Hits = limitFlips(MergeHits(out.Hits, keptHits))
	out.Surveys, out.TestLosses = sample(all.Surveys, keptSurveys), sample(all.TestLosses, api.MaxTestLosses)
	causeAndTime := func(e *api.HostEvent) (any, api.Instant, *api.Instant) { return e.Cause, e.At, &e.Until }
	out.Host = coalesce(all.Host, causeAndTime, (*api.HostEvent).Join)
	out.Silences = coalesce(all.Silences, func(s *api.Silence) (any, api.Instant, *api.Instant) {
		return [2]any{s.Addr, s.Deaf}, s.At, &s.Until
	})
	out.Unanswered, out.Tallies = mergeUnanswered(all.Unanswered), mergeTallies(all.Tallies)
	out.Unheard = coalesce(all.Unheard, func(u *api.Unheard) (any, api.Instant, *api.Instant) { return [2]any{u.Src, u.Dst}, u.At, &u.Until })
	return out
}

// Thin returns a report with the same id and counts, in which at most detailed hits and surveys stay as they are.
func Thin(r api.Report, detailed int) api.Report {
	r.Hits, r.Surveys = limitFlips(MergeHits(r.Hits, detailed)), sample(r.Surveys, detailed)
	return r
}

// applyRecalls settles recalls before a merge hides the hits that they refer to. It changes hits in place.
func applyRecalls(hits []api.Hit, recalls []api.Recall) (_ []api.Hit, unmatched []api.Recall) {
	const slack = 250 * time.Millisecond // the timeline's offset may have moved between the two
	losses := map[api.Tuple][]*api.Hit{}
	var merged []*api.Hit
	var rest []api.Recall
	for i, h := range hits {
		if h.Kind == api.Loss && h.Trains > 1 {
			merged = append(merged, &hits[i])
		} else if h.Kind == api.Loss && len(recalls) > 0 {
			losses[h.Tuple] = append(losses[h.Tuple], &hits[i])
		}
	}
	for _, r := range recalls {
		same := losses[r.Tuple]
		if i := slices.IndexFunc(same, func(h *api.Hit) bool { return h.At.Sub(r.At).Abs() <= slack && h.Harmed >= r.Count }); i >= 0 {
			same[i].Harmed -= r.Count
		} else {
			rest = append(rest, r)
		}
	}
	slices.SortStableFunc(merged, api.RecallOrder)
	for _, r := range rest {
		for _, h := range merged {
			if h.Merges(&r, 0) {
				taken := min(r.Count, h.Harmed)
				h.Harmed, r.Count = h.Harmed-taken, r.Count-taken
			}
		}
		if r.Count > 0 {
			unmatched = append(unmatched, r)
		}
	}
	return slices.DeleteFunc(hits, func(h api.Hit) bool { return h.Kind == api.Loss && h.Harmed == 0 }), unmatched
}

// coalesce joins spans of one sort that overlap. If too many remain, it also bridges the shortest gaps.
// Each of adds is told of every span that joins another.
func coalesce[T any](
	spans []T, of func(*T) (sort any, at api.Instant, until *api.Instant), adds ...func(to, from *T),
) []T {
	slices.SortStableFunc(spans, func(a, b T) int {
		_, x, _ := of(&a)
		_, y, _ := of(&b)
		return cmp.Compare(x, y)
	})
	for gap := time.Duration(0); ; gap = max(2*gap, 100*time.Millisecond) {
		var out []T
		latest := map[any]int{}
		for i := range spans {
			sort, at, until := of(&spans[i])
			if j, ok := latest[sort]; ok {
				if _, start, end := of(&out[j]); at.Sub(max(start, *end)) <= gap {
					*end = max(*end, at, *until)
					for _, add := range adds {
						add(&out[j], &spans[i])
					}
					continue
				}
			}
			latest[sort] = len(out)
			out = append(out, spans[i])
		}
		if len(out) <= max(keptSpans, len(latest)) || gap > 365*24*time.Hour {
			return out
		}
	}
}

// Halve splits a report's evidence over two reports with the same id and times.
// It reports false if the report holds only one piece.
func Halve(r api.Report) (a, b api.Report, ok bool) {
	a, b = r, r
	pieces := len(r.Hits) + len(r.Recalls) + len(r.Silences) + len(r.Surveys) + len(r.Host) + len(r.Unanswered) + len(r.Unheard) + len(r.TestLosses)
	a.Tallies, a.Replaces = nil, nil // they claim that all harm of their time has been reported
	if pieces == 1 && len(r.Hits) == 1 && len(r.Hits[0].Flips) > 1 {
		first, rest := halveFlips(r.Hits[0])
		a.Hits, b.Hits = []api.Hit{first}, []api.Hit{rest}
		return a, b, true
	}
	n := pieces / 2
	a.Hits, b.Hits = cut(r.Hits, &n)
	a.Recalls, b.Recalls = cut(r.Recalls, &n)
	a.Silences, b.Silences = cut(r.Silences, &n)
	a.Surveys, b.Surveys = cut(r.Surveys, &n)
	a.Host, b.Host = cut(r.Host, &n)
	a.Unanswered, b.Unanswered = cut(r.Unanswered, &n)
	a.Unheard, b.Unheard = cut(r.Unheard, &n)
	a.TestLosses, b.TestLosses = cut(r.TestLosses, &n)
	return a, b, pieces > 1
}

// cut splits off up to *n items, and lowers *n by as many.
func cut[T any](items []T, n *int) (head, tail []T) {
	i := min(*n, len(items))
	*n -= i
	return items[:i], items[i:]
}
