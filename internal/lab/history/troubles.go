package history

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
)

// outage is the shortest gap in acknowledgements that does not count against a finding's deadline.
const outage = 2 * time.Second

// checkTroubles checks that the findings are those of the troubles, once each, whatever became of the leaders.
func (v *Verdict) checkTroubles(h *History, gaps []Span) {
	sightings := map[Subject]map[string]time.Duration{} // when each id was first seen
	for _, p := range h.findingPages() {
		for _, f := range p.Rows {
			if sightings[f.Subject] == nil {
				sightings[f.Subject] = map[string]time.Duration{}
			}
			if _, seen := sightings[f.Subject][f.ID]; !seen {
				sightings[f.Subject][f.ID] = p.End
			}
		}
	}
	final := h.Final[len(h.Final)-1].Findings
	for _, t := range h.Troubles {
		ids := sightings[t.Subject]
		delete(sightings, t.Subject)
		if len(ids) > 1 {
			v.fail(Split, "%v (%s) has findings %v", t.Subject, t.Span, slices.Sorted(maps.Keys(ids)))
		}
		if !slices.ContainsFunc(final, func(f Finding) bool { return f.Subject == t.Subject && f.State != api.Withdrawn }) {
			v.fail(Missed, "%v (%s) has no finding at the end", t.Subject, t.Span)
			continue
		}
		wait := Span{t.Start, slices.Min(slices.Collect(maps.Values(ids)))}
		took := wait.Length()
		for _, g := range gaps {
			if g.Length() >= outage {
				took -= g.overlap(wait)
			}
		}
		if v.SlowestFindingMS = max(v.SlowestFindingMS, took.Milliseconds()); took > Deadline {
			v.fail(Missed, "%v (%s) was found after %s of service", t.Subject, t.Span, took)
		}
	}
	for s, ids := range sightings {
		if s.Link != "" {
			v.fail(Invented, "%v had no trouble, and has findings %v", s, slices.Sorted(maps.Keys(ids)))
		}
	}
	v.checkCounts(h.Troubles, final)
}

// checkCounts checks that no failover counted evidence twice, or dropped a flip.
// It compares totals, since a hit that crosses two faulty links may go to either.
func (v *Verdict) checkCounts(troubles []Trouble, final []Finding) {
	sent, counted := map[api.Kind]int{}, map[api.Kind]int{}
	for _, t := range troubles {
		sent[t.Kind] += t.Harmed
	}
	for _, f := range final {
		switch {
		case f.State == api.Withdrawn:
		case f.Kind == api.Loss:
			counted[api.Loss] += f.Harmed
		default:
			counted[api.Corruption] += f.Flips
		}
	}
	for _, kind := range []api.Kind{api.Loss, api.Corruption} {
		if counted[kind] > sent[kind] {
			v.fail(Repeated, "findings count %d probes of %s, and reports hold %d", counted[kind], kind, sent[kind])
		}
	}
	if counted[api.Corruption] < sent[api.Corruption] {
		v.fail(Missed, "findings count %d flips, and reports hold %d", counted[api.Corruption], sent[api.Corruption])
	}
}
