package metrics

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"dropsight/internal/api"
)

const (
	// maxFaults is how many faults get a series of their own.
	maxFaults = 500
	// maxVersions bounds the series of a label whose values the agents choose.
	maxVersions = 10
)

// Overview adds the findings and the health of agents and collectors. Known states are present even at 0.
func (s *Scrape) Overview(o *api.Overview) {
	open := s.Gauge("dropsight_findings_open", "Open findings.", "kind")
	for _, kind := range api.Kinds() {
		open(float64(o.OpenKinds[kind]), string(kind))
	}
	s.faults(o)
	agents := s.Gauge("dropsight_agents", "Hosts of the topology, by the state of their agent.", "state")
	for _, state := range []string{"probing", "paused", "starting", "silent", "stopped", "never-seen"} {
		agents(float64(o.AgentStates[state]), state)
	}
	s.Gauge("dropsight_hosts_paused", "Hosts that a pause covers, whether or not their agents run.")(float64(o.Status.PausedHosts))
	s.versions(o.Status.Versions)
	s.Gauge("dropsight_agents_refused", "Running agents that the collectors refuse, most often as not in the topology.")(float64(len(o.Status.Strangers)))
	roles := map[string]float64{}
	for _, c := range o.Status.Collectors {
		roles[c.Role]++
	}
	collectors := s.Gauge("dropsight_collectors", "Collectors, as the leader sees them.", "role")
	for _, role := range []string{"leader", "follower", "catching-up", "unreachable"} {
		collectors(roles[role], role)
	}
	s.Gauge("dropsight_ports_unwatched", "Ports that the plan probes, but that no probes cross.")(float64(o.Status.Unwatched))
	s.Gauge("dropsight_background_loss_ratio", "Measured loss per path, faults left out.")(o.Status.Background)
	s.Gauge("dropsight_notices", "Notices that dropsight status shows.")(float64(len(o.Status.Notices)))
	s.Gauge("dropsight_silences", "Silences in force.")(float64(len(o.Mutes)))
}

func (s *Scrape) faults(o *api.Overview) {
	info := s.Gauge("dropsight_link_fault_info", "1 for each open fault. quiet is true once it is acknowledged or silenced.",
		"finding", "kind", "severity", "from_device", "from_port", "to_device", "to_port", "quiet")
	loss := s.Gauge("dropsight_link_fault_loss_ratio", "Estimated share of packets that an open fault harms. NaN for delay, of which agents report only a sample.", "finding")
	faults := slices.DeleteFunc(slices.Clone(o.Open), func(f api.Finding) bool { return !f.Fault() })
	slices.SortStableFunc(faults, func(a, b api.Finding) int { return cmp.Compare(a.Graded(), b.Graded()) }) // critical first
	for _, f := range faults[:min(len(faults), maxFaults)] {
		link := api.Link{FromDevice: f.Device}
		if f.Link != nil {
			link = *f.Link
		}
		quiet := f.Acknowledged != nil || slices.Contains(o.Silenced, f.ID)
		info(1, f.ID, string(f.Kind), string(f.Graded()), link.FromDevice, link.FromPort, link.ToDevice, link.ToPort, strconv.FormatBool(quiet))
		if f.Kind == api.Delay {
			f.LossRate = math.NaN()
		}
		loss(f.LossRate, f.ID)
	}
}

func (s *Scrape) versions(agents map[string]int) {
	commonest := slices.SortedFunc(maps.Keys(agents), func(a, b string) int { return cmp.Or(agents[b]-agents[a], cmp.Compare(a, b)) })
	shown := map[string]int{}
	for i, version := range commonest {
		if i < maxVersions {
			shown[cmp.Or(version, "unknown")] += agents[version]
		} else {
			shown["other"] += agents[version]
		}
	}
	running := s.Gauge("dropsight_agent_versions", "Running agents, by version.", "version")
	for version, n := range shown {
		running(float64(n), version)
	}
}

// Analysis adds how well the leader keeps up with the reports.
func (s *Scrape) Analysis(failures int, behind time.Duration) {
	s.Counter("dropsight_analysis_failures_total", "Times that the analysis failed and began again, since this node took the lead.")(float64(failures))
	s.Gauge("dropsight_analysis_lag_seconds", "How long the oldest evidence has waited to be decided.")(behind.Seconds())
}
