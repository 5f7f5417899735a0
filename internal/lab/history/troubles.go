package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

// outage is the shortest gap in acknowledgements that does not count against a finding's deadline.
const outage = 2 * time.Second

// longestPath is the most links that a flow crosses, and so the most that a masked trouble's flows can share.
const longestPath = 8

// claim is what one version of a finding says is wrong.
type claim struct {
	id string
	Subject
	suspects string
}

func (f Finding) claim() claim { return claim{f.ID, f.Subject, f.Suspects} }

func (t Trouble) fits(c claim) bool {
	return c.Subject == t.Subject || t.Masked && c.Kind == t.Kind && slices.Contains(c.list(), t.Link)
}

func (c claim) list() []string { return strings.Split(strings.TrimSpace(c.suspects), "\n") }

func (s Subject) String() string {
	if s.Link != "" {
		return fmt.Sprintf("%s on %s", s.Kind, s.Link)
	}
	return strings.TrimSpace(fmt.Sprint(s.Kind, " ", s.Host, " ", s.Cause))
}

// checkTroubles checks that the findings are those of the troubles, once each, whatever became of the leaders.
func (v *Verdict) checkTroubles(h *History, gaps []Span) {
	sightings := map[claim]time.Duration{} // when each was first made
	for _, p := range slices.Backward(h.findingPages()) {
		for _, f := range p.Rows {
			sightings[f.claim()] = p.End
		}
	}
	// A version that was shown during a restore, and is there at the end, was in the backup. Followers are not shown it again.
	final := h.Final[len(h.Final)-1].Findings
	for _, p := range h.FindingPages {
		for _, f := range p.Rows {
			if h.Undone(p.Call) && slices.Contains(final, f) {
				sightings[f.claim()] = min(sightings[f.claim()], p.End)
			}
		}
	}
	named := map[string]string{} // the link of each finding that has come to name one
	for c := range sightings {
		named[c.id] = cmp.Or(c.Link, named[c.id])
	}
	troubled := map[Subject]bool{}
	for _, t := range h.Troubles {
		troubled[t.Subject] = true
		ids := map[string]time.Duration{}
		for c, at := range sightings {
			// Another trouble's shortlist came before this one began, or narrowed down to another link.
			others := c.Subject != t.Subject && (at < t.Start || cmp.Or(named[c.id], t.Link) != t.Link)
			if first, seen := ids[c.id]; t.fits(c) && !others && (!seen || at < first) {
				ids[c.id] = at
			}
		}
		if len(ids) > 1 {
			v.fail(Split, "%v (%s) has findings %v", t.Subject, t.Span, slices.Sorted(maps.Keys(ids)))
		}
		stands := func(f Finding) bool {
			return t.fits(f.claim()) && f.State != api.Withdrawn && len(f.claim().list()) <= longestPath
		}
		if len(ids) == 0 || !slices.ContainsFunc(final, stands) {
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
	for _, t := range h.Backlogs {
		troubled[t.Subject] = true
	}
	for c := range sightings {
		if c.Link != "" && !troubled[c.Subject] {
			v.fail(Invented, "%v had no trouble, and has finding %s", c.Subject, c.id)
		}
		listed := func(link string) bool { return troubled[Subject{Kind: c.Kind, Link: link}] }
		if c.Link == "" && c.suspects != "" && !slices.ContainsFunc(c.list(), listed) {
			v.fail(Invented, "finding %s lists only links that had no %s", c.id, c.Kind)
		}
	}
	v.checkCounts(slices.Concat(h.Troubles, h.Backlogs), final)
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
