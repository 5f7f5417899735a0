package watch

import (
	"iter"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// maxEras bounds mark.Eras. The oldest go first.
const maxEras = 64

// era is a time between two steps of the wall clock. The history dates each by its own offset.
// Each end of a finding is dated by the offset under which it was saved.
type era struct {
	From   api.Instant `json:"from"`
	Until  api.Instant `json:"until"`
	Offset moment      `json:"offset"`
}

// currentEra has no end.
func (m mark) currentEra() era {
	e := era{Until: math.MaxInt64 / 2, Offset: m.Offset}
	if len(m.Eras) > 0 {
		e.From = m.Eras[len(m.Eras)-1].Until
	}
	return e
}

// step ends the current era where the history stands.
func (m *mark) step(offset moment) {
	if ended := m.currentEra(); m.Through > ended.From {
		ended.Until = m.Through
		m.Eras = append(m.Eras[max(len(m.Eras)+1-maxEras, 0):], ended)
	}
	m.Offset = offset
}

// dated is a finding, and a copy of it with the dates that it has in some era.
type dated struct{ saved, then *api.Finding }

// eachDated visits the findings that a query selects, with the dates that they have in each era that it meets.
func (q *question) eachDated(tx *kv.Tx, query store.FindingQuery) iter.Seq2[dated, error] {
	eras := append(slices.Clone(q.book.Eras), q.book.currentEra())
	least := momentOf(q.Wall) - moment(q.Now)
	most := least
	for _, e := range eras {
		least, most = min(least, e.Offset), max(most, e.Offset)
	}
	if q.book.Through == 0 || most-least <= maxSlip {
		eras = nil
	}
	return func(yield func(dated, error) bool) {
		for f, err := range store.EachFinding(tx, query) {
			if err == nil && len(eras) > 0 && f.From >= eras[0].From && datedByTwoClocks(f) {
				continue
			}
			if !yield(dated{f, f}, err) {
				return
			}
		}
		for _, e := range eras {
			within := span{moment(e.From) + e.Offset, moment(e.Until) + e.Offset}
			if !within.meets(q.sought) {
				continue
			}
			sought := within.within(q.sought)
			query.Since = (sought.from - mostBlur + least - e.Offset).time()
			query.Until = (sought.until + mostBlur + most - e.Offset).time()
			for f, err := range store.EachFinding(tx, query) {
				if err != nil {
					yield(dated{}, err)
					return
				}
				then := *f
				then.Started, then.LastSeen = (moment(f.From) + e.Offset).time(), (moment(f.Until) + e.Offset).time()
				inEra := f.From != 0 && f.From <= e.Until && (f.Until >= e.From || f.State == api.Open)
				if inEra && !yield(dated{f, &then}, nil) {
					return
				}
			}
		}
	}
}

// datedByTwoClocks reports whether a finding's dates span another time than its evidence does.
func datedByTwoClocks(f *api.Finding) bool {
	slip := momentOf(f.LastSeen) - momentOf(f.Started) - moment(f.Until-f.From)
	return f.From != 0 && max(slip, -slip) > maxSlip
}
