package watch

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// A heavier fault can be given the hits of a fainter one. The fainter one's finding then ends early, or starts late,
// and its times say nothing of the time in which the heavier one was on.

// edges holds the findings that were on at the two ends of a span. It reads them only if they are asked for.
type edges struct {
	tx  *kv.Tx
	on  map[moment][]*api.Finding
	err error
}

func (e *edges) at(edge moment) []*api.Finding {
	if _, read := e.on[edge]; !read {
		e.on[edge] = nil
		for f, err := range store.EachFinding(e.tx, store.FindingQuery{Since: (edge - leastBlur).time(), Until: (edge + leastBlur).time()}) {
			if err != nil {
				e.err = err
				break
			}
			e.on[edge] = append(e.on[edge], f)
		}
	}
	return e.on[edge]
}

// mayHaveBeenHidden reports whether a heavier fault was on throughout the time between a finding and the span.
// possible is the time that the finding's own evidence leaves open, which does not meet the span.
func (q *question) mayHaveBeenHidden(f *api.Finding, possible span) bool {
	edge, gap := q.sought.from, span{possible.until, q.sought.from}
	if possible.from >= q.sought.until {
		edge, gap = q.sought.until, span{q.sought.until, possible.from}
	}
	if !harmsProbes(f) || gap.until-gap.from > mostBlur {
		return false
	}
	return slices.ContainsFunc(q.edges.at(edge), func(other *api.Finding) bool {
		alike := harmsProbes(other) && (other.Kind == api.Corruption) == (f.Kind == api.Corruption)
		return other.ID != f.ID && alike && other.LossRate > f.LossRate && wasOnThroughout(other, gap)
	})
}

func harmsProbes(f *api.Finding) bool {
	return f.State != api.Withdrawn && f.Host == "" && f.Kind != api.Delay
}

func wasOnThroughout(f *api.Finding, s span) bool {
	for i := range f.Spells {
		if wasOnThroughout(onlySpell(f, i), s) {
			return true
		}
	}
	lasts := f.State == api.Open || momentOf(f.LastSeen)+leastBlur >= s.until
	return len(f.Spells) == 0 && momentOf(f.Started)-leastBlur <= s.from && lasts
}
