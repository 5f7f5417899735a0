package watch

import (
	"cmp"
	"maps"
	"slices"

	"dropsight/internal/api"
)

// The reasons that a question works out. They are never saved.
const (
	unrecorded kind = 128 + iota
	tooRecent
	noPath
	tooManyChanges
	restored
	pruned
	untraced
	unweighed
)

// words returns a reason's name in the API, and what it means.
func (k kind) words() (name, why string) {
	w, ok := map[kind][2]string{
		paused:         {"paused", "probing was paused"},
		stopped:        {"stopped", "its agent was stopped"},
		silent:         {"silent", "its agent was not heard"},
		neverSeen:      {"never_seen", "no agent had checked in"},
		unvouched:      {"unvouched", "its agent did not vouch for its probes"},
		unprobed:       {"no_probes", "no probes crossed it, as when it is drained or down"},
		unmapped:       {"no_topology", "there was no topology"},
		leaderless:     {"no_leader", "no collector led for long enough to show which links were in use"},
		unshown:        {"no_trace", "switches answered too few traces to show that it was in use"},
		untraced:       {"no_trace", "no trace has crossed it since, so it may be drained or down"},
		undecided:      {"analysis_behind", "the analysis was too far behind to be sure of finding faults"},
		unweighed:      {"analysis_behind", "some reports of that time were never weighed"},
		unrecorded:     {"no_history", "the collectors have no history of that time"},
		tooRecent:      {"too_recent", "findings for that time may be yet to come"},
		noPath:         {"no_path", "the topology had no path between the two"},
		tooManyChanges: {"many_topologies", "the topology changed too often: ask about a shorter span"},
		restored:       {"restored", "a restore from a backup lost that time"},
		pruned:         {"pruned", "findings of that time are no longer kept"},
	}[k]
	if !ok {
		return "unknown", "a newer version of dropsight knows why"
	}
	return w[0], w[1]
}

type gapOf struct {
	what string
	why  kind
}

// gap notes that something, or with "" everything, was not watched.
func (q *question) gap(what string, why kind, s span) {
	if s = s.within(q.span); !s.empty() {
		q.gaps[gapOf{what, why}] = append(q.gaps[gapOf{what, why}], s)
	}
}

// unwatched lists the gaps in order of time. Links with the same gap share a line.
func (q *question) unwatched() []api.Unwatched {
	all, lines := []api.Unwatched{}, map[record]int{}
	for _, g := range slices.SortedFunc(maps.Keys(q.gaps), func(a, b gapOf) int { return cmp.Or(cmp.Compare(a.what, b.what), cmp.Compare(a.why, b.why)) }) {
		name, why := g.why.words()
		for _, s := range merged(q.gaps[g], 0) {
			if i, ok := lines[record{fact{kind: g.why}, s}]; ok {
				all[i].Others++
				continue
			} else if g.why == unprobed || g.why == unshown || g.why == untraced {
				lines[record{fact{kind: g.why}, s}] = len(all)
			}
			all = append(all, api.Unwatched{What: g.what, Reason: name, Why: why, From: s.from.time(), Until: s.until.time()})
		}
	}
	slices.SortStableFunc(all, func(a, b api.Unwatched) int { return a.From.Compare(b.From) })
	return all
}
