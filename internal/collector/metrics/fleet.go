package metrics

import (
	"math"
	"slices"
	"strconv"

	"dropsight/internal/api"
)

// maxFaults is how many link faults get a series of their own.
const maxFaults = 500

// Overview adds the findings and the health of agents and collectors. Known states are present even at 0.
func (s *Scrape) Overview(o *api.Overview) {
	open := s.Gauge("dropsight_findings_open", "Open findings.")
	for _, kind := range []api.Kind{api.Loss, api.Corruption, api.Delay, api.Host, api.Unknown} {
		open(float64(o.OpenKinds[kind]), "kind", string(kind))
	}
	s.faults(o)
	agents := s.Gauge("dropsight_agents", "Hosts of the topology, by the state of their agent.")
	for _, state := range []string{"probing", "starting", "silent", "stopped", "never-seen"} {
		agents(float64(o.AgentStates[state]), "state", state)
	}
	roles := map[string]float64{}
	for _, c := range o.Status.Collectors {
		roles[c.Role]++
	}
	collectors := s.Gauge("dropsight_collectors", "Collectors, as the leader sees them.")
	for _, role := range []string{"leader", "follower", "catching-up", "unreachable"} {
		collectors(roles[role], "role", role)
	}
	s.Gauge("dropsight_background_loss_ratio", "Measured loss per path, faults left out.")(o.Status.Background)
	s.Gauge("dropsight_notices", "Notices that dropsight status shows.")(float64(len(o.Status.Notices)))
	s.Gauge("dropsight_silences", "Silenced devices.")(float64(len(o.Mutes)))
}

func (s *Scrape) faults(o *api.Overview) {
	info := s.Gauge("dropsight_link_fault_info", "1 for each open link fault. quiet is true once it is acknowledged or silenced.")
	loss := s.Gauge("dropsight_link_fault_loss_ratio", "Estimated share of packets that an open link fault harms.")
	faults := slices.DeleteFunc(slices.Clone(o.Open), func(f api.Finding) bool { return !f.LinkFault() })
	for _, f := range faults[:min(len(faults), maxFaults)] {
		link := api.Link{FromDevice: f.Device}
		if f.Link != nil {
			link = *f.Link
		}
		info(1, "finding", f.ID, "kind", string(f.Kind),
			"from_device", link.FromDevice, "from_port", link.FromPort, "to_device", link.ToDevice, "to_port", link.ToPort,
			"quiet", strconv.FormatBool(f.Acknowledged != nil || slices.Contains(o.Silenced, f.ID)))
		loss(f.LossRate, "finding", f.ID)
	}
}

// Fabric adds how well the ports are watched, and each rack's worst loss.
func (s *Scrape) Fabric(f *api.Fabric) {
	thin, lowest := 0.0, math.Inf(1)
	for _, port := range f.Ports {
		lowest = min(lowest, port.Rate)
		if port.Rate < f.Target {
			thin++
		}
	}
	s.Gauge("dropsight_ports", "Directions of links in the topology.")(float64(len(f.Ports)))
	s.Gauge("dropsight_ports_poorly_watched", "Ports that get too few probes to keep the promise.")(thin)
	s.Gauge("dropsight_port_target_probes_per_second", "Probes that a port needs to keep the promise.")(f.Target)
	if len(f.Ports) > 0 {
		s.Gauge("dropsight_port_lowest_probes_per_second", "Planned probes through the thinnest port.")(lowest)
	}

	out, in := make([]float64, len(f.Racks)), make([]float64, len(f.Racks))
	for _, pair := range f.Loss {
		out[pair.From], in[pair.To] = max(out[pair.From], pair.Rate), max(in[pair.To], pair.Rate)
	}
	worst := s.Gauge("dropsight_rack_worst_loss_ratio", "Recent loss between a rack and its worst peer rack. Absent without loss.")
	for i, rack := range f.Racks {
		if out[i] > 0 {
			worst(out[i], "rack", rack, "direction", "out")
		}
		if in[i] > 0 {
			worst(in[i], "rack", rack, "direction", "in")
		}
	}
}
