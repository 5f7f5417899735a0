package score

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// measure fills in the figures about the lab and the agents' cost.
func (j *judge) measure() {
	s, c := j.score, j.Scenario.Clos
	seconds := j.End.Sub(j.Zero).Seconds()
	s.Agents, s.Seconds, s.StartupSeconds = len(c.Agents), *rounded(seconds), *rounded(j.Startup.Seconds())

	s.ProbesPerSecond, s.SendsPerSecond = math.Round(float64(j.Counts.Probes)/seconds), math.Round(float64(j.Counts.Sends)/seconds)
	s.MbitPerSecond = *rounded(float64(j.Counts.Bytes) * 8 / 1e6 / seconds)
	// A host that is kept from probing leaves its own link thin, whatever the plan.
	thinnest, untroubled := math.Inf(1), math.Inf(1)
	for l := range j.twins { // the links that some path between agents crosses
		pps := math.Round(float64(j.Counts.PerLink[l]) / seconds)
		if pps < thinnest {
			thinnest, s.ThinnestPortPPS, s.ThinnestPort = pps, pps, l
		}
		if pps < untroubled && !slices.ContainsFunc(j.onHost[j.hostOf(l)], func(e *Event) bool { return e.Blinds() }) {
			untroubled, s.ThinnestUntroubledPPS = pps, pps
		}
	}
	s.RepliesPeak, s.LabStalls = j.PeakICMP, len(j.Stalls)
	for _, stall := range j.Stalls {
		s.LabStalledSeconds = *rounded(s.LabStalledSeconds + stall.End.Sub(later(stall.Start, earlier(stall.End, j.Zero))).Seconds())
	}
	for _, n := range j.Counts.Limited {
		s.RepliesLimited += n
	}
	if s.LabDrops, s.LabDropsAt = j.Counts.Dropped(), j.Counts.Drops; s.LabDrops > 0 {
		at := s.LabDropsAt
		worst := slices.MaxFunc(slices.Sorted(maps.Keys(at)), func(a, b string) int { return cmp.Compare(at[a], at[b]) })
		j.fail("the lab dropped %d packets by accident, %d of them in %s; it may need more cores", s.LabDrops, at[worst], worst)
	}

	s.PathsTotal, s.FullMinutes = j.Paths, len(j.Minutes)
	for _, m := range j.Minutes {
		s.PathsMissed, s.PairsMissed = max(s.PathsMissed, m.PathsMissed), max(s.PairsMissed, m.PairsMissed)
	}
	if j.Scenario.RequireCoverage && (s.FullMinutes == 0 || s.PathsMissed+s.PairsMissed > 0) {
		j.fail("coverage: in the worst of %d full minutes, %d paths and %d pairs of hosts had no probe", s.FullMinutes, s.PathsMissed, s.PairsMissed)
	}

	var cpu, rss []float64
	for _, u := range j.Usage {
		cpu, rss = append(cpu, u.CPUPercent), append(rss, u.RSSMB)
	}
	if len(cpu) > 0 {
		s.AgentCPUPercent, s.AgentRSSMB = *percentile(cpu, 0.5), *percentile(rss, 0.5)
	}
}
