package web

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// listed is how many troubled agents, and how many findings that blame no link, an overview names.
const listed = 200

// Summarize makes the overview at time now from the full status, the open findings and the silences.
func Summarize(status api.Status, open []api.Finding, mutes []api.Mute, now time.Time) api.Overview {
	o := api.Overview{
		Now: now, Status: status, Mutes: append([]api.Mute{}, mutes...),
		AgentStates: map[string]int{}, OpenKinds: map[api.Kind]int{}, Open: []api.Finding{}, Silenced: []string{},
	}
	o.Status.Agents = []api.AgentStatus{}
	for _, agent := range status.Agents {
		o.AgentStates[agent.State]++
		if agent.State != "probing" && len(o.Status.Agents) < listed {
			o.Status.Agents = append(o.Status.Agents, agent)
		}
	}
	newestFirst := slices.SortedFunc(slices.Values(open), func(a, b api.Finding) int {
		return cmp.Or(cmp.Compare(b.From, a.From), cmp.Compare(a.ID, b.ID))
	})
	for _, f := range newestFirst {
		o.OpenKinds[f.Kind]++
		if !f.LinkFault() && o.OpenKinds[f.Kind] > listed {
			continue
		}
		o.Open = append(o.Open, f.Brief())
		if f.SilencedBy(mutes, now) {
			o.Silenced = append(o.Silenced, f.ID)
		}
	}
	return o
}
