package watch

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// Stretch is a time on the wall clock, in microseconds since 1970.
type Stretch struct{ From, Until int64 }

// Lost returns the times whose findings the store may lack, although they were watched.
func Lost(tx *kv.Tx, now api.Instant, wall time.Time) (lost []Stretch, err error) {
	records, err := losses(tx, now, wall)
	for _, r := range records {
		lost = append(lost, Stretch{int64(r.from), int64(r.until)})
	}
	return lost, err
}

// losses is Lost, with the reasons.
func losses(tx *kv.Tx, now api.Instant, wall time.Time) (lost []record, err error) {
	add := func(why kind, s span) { lost = append(lost, record{fact{fleet, why, 0}, s}) }
	if until := store.PrunedUntil(tx); until != 0 {
		add(pruned, span{math.MinInt64, momentOf(wall) + moment(until-now) + mostBlur})
	}
	gaps, err := store.Gaps(tx)
	for _, g := range gaps {
		// The reports of the backup's last moments came after it.
		add(restored, span{momentOf(g.From.Add(-api.FoundWithin)), momentOf(cmp.Or(g.To, wall))})
	}
	spans, unreadable := readUnweighed(tx)
	for _, s := range spans {
		add(unweighed, span{s[0], s[1]})
	}
	return lost, errors.Join(err, unreadable)
}

// Unseen returns, for each group of t's hosts, the parts of a span in which harm to it may have gone unseen:
// nothing was recorded or judged, or half of its hosts or more were not watched. The stretches may overlap.
func Unseen(saved Notes, t *topology.Topology, since, until time.Time, groups [][]string) ([][]Stretch, error) {
	b, err := openBook(saved)
	if err != nil {
		return nil, err
	}
	whole, away, uses := span{momentOf(since), momentOf(until)}, map[subject][]span{}, map[subject][]span{}
	var complete, blind []span
	b.each(ofHosts, whole, func(r record) {
		switch {
		case r.kind == kept:
			complete = append(complete, r.within(span{whole.from, b.Judged}))
		case r.kind == cabled:
			uses[subject(r.value)] = append(uses[subject(r.value)], r.span)
		case r.kind >= paused && r.subject == fleet:
			blind = append(blind, r.span)
		case r.kind >= paused:
			away[r.subject] = append(away[r.subject], r.span)
		}
	})
	blind = append(blind, holes(merged(slices.DeleteFunc(complete, span.empty), blink), whole)...)
	hosts, err := b.hostsIn(uses, t, slices.Concat(groups...))
	if err != nil {
		return nil, err
	}
	unseen := make([][]Stretch, len(groups))
	for i, names := range groups {
		var unwatched [][]span
		for _, name := range names {
			unwatched = append(unwatched, hosts[name].unwatched(away))
		}
		for _, s := range slices.Concat(blind, half(unwatched)) {
			if s = s.within(whole); !s.empty() {
				unseen[i] = append(unseen[i], Stretch{int64(s.from), int64(s.until)})
			}
		}
	}
	return unseen, nil
}

// hostPast is what the topologies of some time say of a present host.
type hostPast struct {
	labelled
	names  map[string][]span // when it had each
	absent []span            // when the topology in use lacked it
}

// hostsIn follows some of t's hosts through the topologies that were in use, and returns them by their present names.
func (b *book) hostsIn(uses map[subject][]span, t *topology.Topology, names []string) (map[string]*hostPast, error) {
	hosts := make(map[string]*hostPast, len(names))
	for _, name := range names {
		hosts[name] = &hostPast{labelled: labelled{t.StableNamed(name), name}, names: map[string][]span{}}
	}
	for id, during := range uses {
		l, err := decodeLayout(b.note(layoutNote(id)), t)
		if err != nil {
			return nil, err
		}
		during = merged(during, blink)
		for _, h := range hosts {
			if d := l.find(h.labelled, t); d < 0 || l.doubtful[h.id] {
				h.absent = append(h.absent, during...)
			} else {
				h.names[l.Names[d]] = append(h.names[l.Names[d]], during...)
			}
		}
	}
	return hosts, nil
}

// unwatched returns the times in which a host was absent, or away under the name that it had.
func (h *hostPast) unwatched(away map[subject][]span) []span {
	spans := h.absent
	for name, during := range h.names {
		for _, named := range merged(during, blink) {
			for _, s := range away[subjectOf(name)] {
				spans = append(spans, s.within(span{named.from - unsettled, named.until}))
			}
		}
	}
	return merged(slices.DeleteFunc(spans, span.empty), 0)
}

// half returns the times that at least half of the lists have. The spans of one list must not overlap.
func half(lists [][]span) (spans []span) {
	type change struct {
		at moment
		by int
	}
	var changes []change
	for _, s := range slices.Concat(lists...) {
		changes = append(changes, change{s.from, +1}, change{s.until, -1})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	count := 0
	for i, c := range changes {
		if count += c.by; 2*count >= len(lists) && i+1 < len(changes) {
			spans = append(spans, span{c.at, changes[i+1].at})
		}
	}
	return spans
}
