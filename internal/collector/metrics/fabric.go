package metrics

import (
	"math"
	"slices"
	"strconv"

	"dropsight/internal/api"
)

// maxUnwatched is how many unwatched ports get a series of their own.
const maxUnwatched = 100

// Fabric adds how well the ports are watched, and each rack's worst loss.
func (s *Scrape) Fabric(f *api.Fabric) {
	if !unmeasured(f) {
		s.coverage(f)
		s.tierRates(f)
	}
	out, in := make([]float64, len(f.Racks)), make([]float64, len(f.Racks))
	for _, pair := range f.Loss {
		rate := atLeast(pair)
		out[pair.From], in[pair.To] = max(out[pair.From], rate), max(in[pair.To], rate)
	}
	worst := s.Gauge("dropsight_rack_worst_loss_ratio", "The last minute's loss between a rack and its worst peer rack, at the low end of its 95% range. Absent without loss.", "rack", "direction")
	for i, rack := range f.Racks {
		if out[i] > 0 {
			worst(out[i], rack, "out")
		}
		if in[i] > 0 {
			worst(in[i], rack, "in")
		}
	}
}

// unmeasured reports whether the leader is too new to have rates. That is not to say that no port is watched.
func unmeasured(f *api.Fabric) bool {
	planned := false
	for _, port := range f.Ports {
		if port.Rate > 0 || port.Unwatched && port.PlannedRate > 0 {
			return false
		}
		planned = planned || port.PlannedRate > 0
	}
	return planned
}

// atLeast returns the low end of a pair's 95% range, by Wilson and Hilferty's approximation.
// Some pairs exchange a few hundred probes a minute, and one lost probe would make such a pair the worst by far.
func atLeast(pair api.RackLoss) float64 {
	n := float64(max(pair.Lost, 1))
	return pair.Rate * math.Pow(1-1/(9*n)-1.96/(3*math.Sqrt(n)), 3)
}

func (s *Scrape) coverage(f *api.Fabric) {
	thin, lowest, lowestPlanned := 0.0, math.Inf(1), math.Inf(1)
	var unwatched []api.Link
	for _, port := range f.Ports {
		lowest, lowestPlanned = min(lowest, port.Rate), min(lowestPlanned, port.PlannedRate)
		if port.Thin(f.Target) {
			thin++
		}
		if port.Unwatched && port.PlannedRate > 0 {
			unwatched = append(unwatched, port.Link)
		}
	}
	s.Gauge("dropsight_ports", "Directions of links in the topology.")(float64(len(f.Ports)))
	s.Gauge("dropsight_ports_poorly_watched", "Ports that get too few probes to keep the promise.")(thin)
	s.Gauge("dropsight_port_target_probes_per_second", "Probes that a port needs to keep the promise.")(f.Target)
	if len(f.Ports) > 0 {
		s.Gauge("dropsight_port_lowest_probes_per_second", "Measured probes through the thinnest port.")(lowest)
		s.Gauge("dropsight_port_lowest_planned_probes_per_second", "Planned probes through the thinnest port.")(lowestPlanned)
	}
	info := s.Gauge("dropsight_port_unwatched_info", "1 for each of the first 100 ports that the plan probes, but that no probes cross.",
		"from_device", "from_port", "to_device", "to_port")
	for _, l := range unwatched[:min(len(unwatched), maxUnwatched)] {
		info(1, l.FromDevice, l.FromPort, l.ToDevice, l.ToPort)
	}
}

// tierRates sums up the ports that lead from one tier to another.
func (s *Scrape) tierRates(f *api.Fabric) {
	tier := make(map[string]int, len(f.Devices))
	for _, d := range f.Devices {
		tier[d.Name] = d.Tier
	}
	measured, planned := map[[2]int][]float64{}, map[[2]int][]float64{}
	for _, port := range f.Ports {
		step := [2]int{tier[port.FromDevice], tier[port.ToDevice]}
		measured[step], planned[step] = append(measured[step], port.Rate), append(planned[step], port.PlannedRate)
	}
	add := func(name, help string, byStep map[[2]int][]float64) {
		gauge := s.Gauge(name, help, "from_tier", "to_tier", "port")
		for step, rates := range byStep {
			slices.Sort(rates)
			for which, i := range map[string]int{"lowest": 0, "median": len(rates) / 2, "highest": len(rates) - 1} {
				gauge(rates[i], strconv.Itoa(step[0]), strconv.Itoa(step[1]), which)
			}
		}
	}
	add("dropsight_tier_probes_per_second", "Measured probes through the ports from one tier to another. Hosts are tier 0.", measured)
	add("dropsight_tier_planned_probes_per_second", "Planned probes through the ports from one tier to another. Hosts are tier 0.", planned)
}

// Latency adds the round trips from each rack to all the others, and how well they reach it.
func (s *Scrape) Latency(l api.Latency) {
	median := s.Gauge("dropsight_rack_round_trip_p50_seconds", "Median recent round trip from a rack to the others.", "rack")
	tail := s.Gauge("dropsight_rack_round_trip_p99_seconds", "99th percentile of the recent round trips from a rack to the others.", "rack")
	reached := s.Gauge("dropsight_rack_reached_ratio", "Share of the other racks' recent attempts to reach a rack that it answered. 0 once all its agents are silent.", "rack")
	for _, r := range l.Reach {
		reached(r.Reached, l.Racks[r.Rack])
	}
	for _, r := range l.ByRack {
		if r.Samples > 0 {
			median(r.P50MS/1000, l.Racks[r.From])
			tail(r.P99MS/1000, l.Racks[r.From])
		}
	}
}
