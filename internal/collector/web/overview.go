package web

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// listed is how many troubled agents, and how many findings that blame no link, an overview names.
const listed = 200

// Summarize makes the overview at time now from the full status, the silences,
// and findings: all that are open, and some that closed lately.
func Summarize(status api.Status, findings []api.Finding, mutes []api.Mute, now time.Time) api.Overview {
	o := api.Overview{
		Now: now, Status: status, Mutes: append([]api.Mute{}, mutes...),
		AgentStates: map[string]int{}, OpenKinds: map[api.Kind]int{},
		Open: []api.Finding{}, Ended: []api.Finding{}, Silenced: []string{},
	}
	o.Status.Agents = []api.AgentStatus{}
	for _, agent := range status.Agents {
		o.AgentStates[agent.State]++
		if agent.State != "probing" && len(o.Status.Agents) < listed {
			o.Status.Agents = append(o.Status.Agents, agent)
		}
	}
	newestFirst := slices.SortedFunc(slices.Values(findings), func(a, b api.Finding) int {
		return cmp.Or(cmp.Compare(b.From, a.From), cmp.Compare(a.ID, b.ID))
	})
	for _, f := range newestFirst {
		if f.State != api.Open {
			o.Ended = append(o.Ended, f.Brief())
		} else if o.OpenKinds[f.Kind]++; f.LinkFault() || o.OpenKinds[f.Kind] <= listed {
			o.Open = append(o.Open, f.Brief())
		} else {
			continue
		}
		if f.SilencedBy(mutes, now) {
			o.Silenced = append(o.Silenced, f.ID)
		}
	}
	return o
}
