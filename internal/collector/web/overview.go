package web

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// listed is how many troubled agents, missed faults, and open findings of each kind that are no faults an overview names.
	listed = 200
	// EndedListed is how many other closed faults it names.
	EndedListed = 10
)

// Summarize makes the overview at time now from the full status, the silences,
// the Unrepaired faults, the tests that cables last failed,
// and findings: all that are open or closed within api.MissedFor, and some that closed before.
func Summarize(
	status api.Status, findings, unrepaired []api.Finding, failed []api.Verification, mutes []api.Mute, now time.Time,
) api.Overview {
	o := api.Overview{
		Now: now, Status: status, Mutes: append([]api.Mute{}, mutes...),
		AgentStates: map[string]int{}, OpenKinds: map[api.Kind]int{},
		Open: []api.Finding{}, Missed: []api.Finding{}, Ended: []api.Finding{}, Silenced: []string{},
	}
	o.Unrepaired, o.UnrepairedCount = append([]api.Finding{}, unrepaired[:min(len(unrepaired), listed)]...), len(unrepaired)
	failed = notAmong(failed, unrepaired)
	o.FailedTests, o.FailedCount = failed[:min(len(failed), listed)], len(failed)
	o.Status.Agents = []api.AgentStatus{}
	for _, agent := range status.Agents {
		o.AgentStates[agent.State]++
		if agent.State != "probing" && agent.State != "paused" && len(o.Status.Agents) < listed {
			o.Status.Agents = append(o.Status.Agents, agent)
		}
	}
	byOnset := slices.SortedFunc(slices.Values(findings), func(a, b api.Finding) int {
		return cmp.Or(cmp.Compare(b.From, a.From), cmp.Compare(a.ID, b.ID))
	})
	for _, f := range byOnset {
		silenced := f.SilencedBy(mutes)
		switch {
		case f.State == api.Open:
			if o.OpenKinds[f.Kind]++; !f.Fault() && o.OpenKinds[f.Kind] > listed {
				continue
			}
			o.Open = append(o.Open, f.Brief())
		case f.Graded() == api.Critical && f.Acknowledged == nil && !silenced && now.Sub(f.LastSeen) < api.MissedFor:
			if o.MissedCount++; o.MissedCount <= listed {
				o.Missed = append(o.Missed, f.Brief())
			}
		case f.Fault() && len(o.Ended) < EndedListed && !slices.ContainsFunc(o.Unrepaired, func(u api.Finding) bool { return u.ID == f.ID }):
			o.Ended = append(o.Ended, f.Brief())
		default:
			continue
		}
		if silenced {
			o.Silenced = append(o.Silenced, f.ID)
		}
	}
	o.Ranking = []api.Urgency{}
	for _, r := range api.Rank(slices.Concat(o.Open, o.Missed), mutes, now) {
		o.Ranking = append(o.Ranking, api.Urgency{ID: r.ID, Taken: r.Taken, Mark: r.Mark})
	}
	return o
}
