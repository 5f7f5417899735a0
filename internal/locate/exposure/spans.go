package exposure

import (
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// maxSpans bounds what is kept of a host that keeps breaking off.
const maxSpans = 256

// A span is a time with a steady flow of trains.
type span struct {
	interval.Interval
	rate float64 // trains/s
}

// spans are in order, and do not overlap.
type spans []span

// overwrite replaces everything from the first of fresh to the last.
func (s spans) overwrite(fresh spans) spans {
	if len(fresh) == 0 {
		return s
	}
	from, until := fresh[0].From, fresh[len(fresh)-1].Until
	i, j := s.search(from), s.search(until)
	if i < len(s) && s[i].From < from {
		fresh = slices.Insert(fresh, 0, span{interval.Of(s[i].From, from), s[i].rate})
	}
	if j < len(s) && s[j].From < until {
		s[j].From = until
	}
	s = slices.Replace(s, i, max(i, j), fresh...)
	return s[max(0, len(s)-maxSpans):]
}

// with adds a time to spans that have no rates.
func (s spans) with(v interval.Interval) spans {
	if i := s.search(v.From); i < len(s) && s[i].From <= v.Until {
		v = v.Join(s[i].Interval)
	}
	return s.overwrite(spans{{Interval: v}})
}

// before drops everything from t on.
func (s spans) before(t api.Instant) spans {
	i := s.search(t)
	if i < len(s) && s[i].From < t {
		s[i].Until, i = t, i+1
	}
	return s[:i]
}

// search returns the index of the first span that ends after t.
func (s spans) search(t api.Instant) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Until > t })
}

// mean returns the share of v that the spans cover, and their mean rate over all of v.
func (s spans) mean(v interval.Interval) (covered, rate float64) {
	length := float64(max(v.Until-v.From, 1))
	for _, sp := range s[s.search(v.From):] {
		if sp.From >= v.Until {
			break
		}
		part := sp.Clip(v)
		share := float64(part.Until-part.From) / length
		covered, rate = covered+share, rate+share*sp.rate
	}
	return covered, rate
}

// holds reports whether a span comes within d of t.
func (s spans) holds(t api.Instant, d time.Duration) bool {
	i := s.search(t.Add(-d))
	return i < len(s) && s[i].From <= t.Add(d)
}

func (s spans) end() api.Instant {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Until
}

// spansOf takes an agent's spans, less any that are out of order or in the future.
func spansOf(reported []api.Span, now api.Instant) (s spans) {
	for _, r := range reported {
		whole := interval.Of(r.From, r.Until)
		if v := whole.Clip(interval.Of(s.end(), now)); v.Length() > 0 && whole.Length() >= v.Length() && r.Trains >= 0 {
			s = append(s, span{v, float64(r.Trains) / whole.Length().Seconds()})
		}
	}
	return s
}
