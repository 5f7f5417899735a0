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

// era is a time between two steps of the wall clock. The history dates each by its own offset, but a finding is dated whole by that of its last save.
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

// eachDated visits the findings that a query selects. Then it visits those that it would select, had the clock not stepped before they were saved.
func (q *question) eachDated(tx *kv.Tx, query store.FindingQuery) iter.Seq2[dated, error] {
	return func(yield func(dated, error) bool) {
		for f, err := range store.EachFinding(tx, query) {
			if !yield(dated{f, f}, err) {
				return
			}
		}
		eras, offsets := append(slices.Clone(q.book.Eras), q.book.currentEra()), []moment{momentOf(q.Wall) - moment(q.Now)}
		for _, e := range eras {
			offsets = append(offsets, e.Offset)
		}
		for _, e := range eras {
			within := span{moment(e.From) + e.Offset, moment(e.Until) + e.Offset}
			if q.book.Through == 0 || !within.meets(q.sought) {
				continue
			}
			sought, searched := within.within(q.sought), []moment{e.Offset}
			for _, other := range offsets {
				if slices.ContainsFunc(searched, func(done moment) bool { return max(done-other, other-done) <= maxSlip }) {
					continue
				}
				searched = append(searched, other)
				query.Since, query.Until = (sought.from - mostBlur + other - e.Offset).time(), (sought.until + mostBlur + other - e.Offset).time()
				for f, err := range store.EachFinding(tx, query) {
					if err != nil {
						yield(dated{}, err)
						return
					}
					then := *f
					then.Started, then.LastSeen = (moment(f.From) + e.Offset).time(), (moment(f.Until) + e.Offset).time()
					if f.From != 0 && f.From <= e.Until && (f.Until >= e.From || f.State == api.Open) && !yield(dated{f, &then}, nil) {
						return
					}
				}
			}
		}
	}
}
