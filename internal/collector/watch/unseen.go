package watch

import (
	"cmp"
	"slices"
	"time"
)

// Stretch is a time on the wall clock, in microseconds since 1970.
type Stretch struct{ From, Until int64 }

// Unseen returns, for each group of hosts, the parts of a span in which harm to it may have gone unseen: nothing was
// recorded or judged, or half of its hosts or more were not watched. The stretches may overlap.
func Unseen(saved Notes, since, until time.Time, groups [][]string) ([][]Stretch, error) {
	b, err := openBook(saved)
	if err != nil {
		return nil, err
	}
	whole, away := span{momentOf(since), momentOf(until)}, map[subject][]span{}
	var complete, blind []span
	b.each(ofHosts, whole, func(r record) {
		switch {
		case r.kind == kept:
			complete = append(complete, r.within(span{whole.from, b.Judged}))
		case r.kind >= paused && r.subject == fleet:
			blind = append(blind, r.span)
		case r.kind >= paused:
			away[r.subject] = append(away[r.subject], r.span)
		}
	})
	blind = append(blind, holes(merged(slices.DeleteFunc(complete, span.empty), blink), whole)...)
	unseen := make([][]Stretch, len(groups))
	for i, hosts := range groups {
		for _, s := range slices.Concat(blind, halfAway(hosts, away)) {
			if s = s.within(whole); !s.empty() {
				unseen[i] = append(unseen[i], Stretch{int64(s.from), int64(s.until)})
			}
		}
	}
	return unseen, nil
}

// halfAway returns the times in which at least half of the hosts were away.
func halfAway(hosts []string, away map[subject][]span) (spans []span) {
	type change struct {
		at moment
		by int
	}
	var changes []change
	for _, host := range hosts {
		for _, s := range merged(slices.Clone(away[subjectOf(host)]), 0) {
			changes = append(changes, change{s.from, +1}, change{s.until, -1})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	count := 0
	for i, c := range changes {
		if count += c.by; 2*count >= len(hosts) && i+1 < len(changes) {
			spans = append(spans, span{c.at, changes[i+1].at})
		}
	}
	return spans
}
