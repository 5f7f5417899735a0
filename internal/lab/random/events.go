package random

import (
	"fmt"
	"slices"

	"dropsight/internal/lab/clos"
)

// tries is how often an event is drawn before it is left out, because it would hide a fault or be hidden.
const tries = 20

// add draws an event's fields, but for its id and start, until it goes with the others.
func (d *draw) add(name string, fields func() string) {
	d.addTogether(name, func() []string { return []string{d.at(earliest, latest) + fields()} })
}

// addTogether draws events, but for their ids, until all go with the others.
func (d *draw) addTogether(name string, events func() []string) {
	for range tries {
		with := slices.Clone(d.events)
		for _, e := range events() {
			with = append(with, fmt.Sprintf("id: %s%d, %s", name, len(with), e))
		}
		if d.fair(with) {
			d.events = with
			return
		}
	}
}

func (d *draw) at(from, until float64) string {
	return fmt.Sprintf("at: %.3f, ", from+(until-from)*d.Float64())
}

func (d *draw) maybe(p float64, name string, fields func() string) {
	if d.chance(p) {
		d.add(name, fields)
	}
}

func (d *draw) hostTrouble() {
	for range one(d, 0, 1, 1, 2) {
		d.add("host", func() string {
			switch some := one(d, d.host(), d.host(), d.rack()); d.IntN(10) {
			case 0, 1, 2:
				return fmt.Sprintf("for: %d, do: %s, agents: {%s}", one(d, 1, 3, 6), one(d, "agent_kill", "agent_kill", "agent_stop"), some)
			case 3, 4:
				return fmt.Sprintf("for: %g, do: agent_pause, agents: {%s}", one(d, 0.3, 1, 3, 6), some)
			case 5, 6:
				return fmt.Sprintf("for: %d, do: partition, agents: {%s}", one(d, 1, 4, 8), some)
			case 7:
				return fmt.Sprintf("do: clock_jump, by_s: %d, agents: {%s}", one(d, -20, 20), some)
			}
			return fmt.Sprintf("for: 3, do: %s, agents: {%s}", one(d, "overload", "shaper", "firewall"), d.host())
		})
	}
	if d.chance(0.3) {
		d.events = append(d.events, "id: clocks, do: clock_skew, spread_s: 30")
	}
}

func (d *draw) collectorTrouble() {
	d.maybe(0.4, "collector", func() string {
		return fmt.Sprintf("for: 5, do: collector_%s, node: %s", one(d, "kill", "kill", "pause", "partition"), one(d, "leader", "leader", "leader", "follower"))
	})
}

// faults draws the wide faults first, since they are the hardest to find room for.
func (d *draw) faults() {
	d.maybe(0.2, "switch", func() string {
		return fmt.Sprintf("for: 5, do: drop, rate: %g, switch: %s", one(d, 0.002, 0.01, 0.05, 1), d.device(clos.ToR))
	})
	if d.chance(0.08) {
		d.addTogether("beside", d.besideAFainterSwitch)
	}
	d.maybe(0.1, "reboot", func() string {
		return fmt.Sprintf("for: 8, do: link_down, converge_ms: %d, rehash: %s, switch: %s", one(d, 50, 600, 1500, 3000), d.rehash(), d.device(one(d, clos.ToR, clos.Agg, clos.Agg)))
	})
	d.maybe(0.1, "pairs", func() string {
		return fmt.Sprintf("for: 8, do: drop, rate: %g, pair_share: %g, %s", one(d, 0.01, 0.03, 0.3), one(d, 0.2, 0.5), one(d, d.uplink(), "switch: "+d.device(clos.ToR)))
	})
	d.maybe(0.25, "hole", d.blackhole)
	d.maybe(0.4, "cable", d.cable)
	d.maybe(0.2, "drain", func() string {
		return fmt.Sprintf("for: 8, do: drain, rehash: %s, %s", d.rehash(), one(d, d.uplink(), d.uplink(), "switch: "+d.device(clos.Agg)))
	})
	d.maybe(0.25, "congest", func() string {
		return fmt.Sprintf("for: 8, do: congest, load: %g, queue_ms: %d, %s", one(d, 0.6, 0.8, 1.1), one(d, 5, 10, 20), d.port())
	})
	for range one(d, 0, 1, 1, 2) {
		d.add("loss", func() string {
			return fmt.Sprintf("for: %d, do: drop, rate: %g, %s", one(d, 2, 4, 8), one(d, 0.001, 0.003, 0.01, 0.05, 0.3, 0.6, 0.95, 1), d.port())
		})
	}
	d.maybe(0.25, "odd", func() string {
		return fmt.Sprintf("for: 6, do: drop, %s, %s",
			one(d, "per_bit: 1e-6", "per_bit: 1e-5", "rate: 1, min_bytes: 1400", "rate: 1, tuple_share: 0.1", "rate: 0.05, burst: {on_ms: 30, off_ms: 270}"), d.port())
	})
	d.maybe(0.12, "blackout", func() string {
		return fmt.Sprintf("do: drop, rate: 1, %s, %s", one(d, "for: 0.05", "for: 0.3",
			"for: 8, burst: {on_ms: 20, off_ms: 1980, regular: true}", "for: 8, burst: {on_ms: 100, off_ms: 900, regular: true}", "for: 8, burst: {on_ms: 30, off_ms: 470}"), d.port())
	})
	d.maybe(0.15, "delay", func() string {
		ms := one(d, 5, 30, 100, 500, 1500)
		return fmt.Sprintf("for: %d, do: delay, ms: %d, jitter_ms: %d, %s", one(d, 2, 8), ms, one(d, 0, ms/4), d.port())
	})
	d.maybe(0.15, "reorder", func() string {
		return fmt.Sprintf("for: %d, do: reorder, rate: %g, hold_ms: %d, %s", one(d, 2, 8), one(d, 0.0003, 0.01, 0.1), one(d, 5, 50, 500, 1900), d.port())
	})
	d.maybe(0.1, "duplicate", func() string {
		return fmt.Sprintf("for: %d, do: duplicate, rate: %g, %s", one(d, 2, 8), one(d, 0.001, 0.01, 0.1), d.port())
	})
	d.maybe(0.3, "flip", func() string {
		return fmt.Sprintf("for: 3, do: flip, rate: 0.001, offset: %d, bit: %d, checksum: %s, expect: found, %s", d.IntN(64), d.IntN(8), one(d, "untouched", "recomputed"), d.port())
	})
	for range one(d, 1, 2, 3) {
		d.add("floor", d.floor)
	}
}

func (d *draw) floor() string { return "for: 2, do: drop, rate: 0.0003, " + d.port() }

// floorRounds draws three rounds of floor faults. Those of a round start within a second.
func (d *draw) floorRounds() {
	for _, start := range []float64{earliest, 11, 20} {
		n := one(d, 2, 3)
		d.addTogether("floor", func() (round []string) {
			for range n {
				round = append(round, d.at(start, start+1)+d.floor())
			}
			return round
		})
	}
}

// besideAFainterSwitch draws a switch that loses a little, and one of its ports that loses much meanwhile.
func (d *draw) besideAFainterSwitch() []string {
	c, p, r := d.place()
	uplink, start := d.IntN(d.ecmp), earliest+(latest-earliest-3)*d.Float64()
	return []string{
		fmt.Sprintf("at: %.3f, for: 6, do: drop, rate: 0.002, switch: %s", start, one(d, fmt.Sprintf("tor-%d-%d-%d", c, p, r), fmt.Sprintf("agg-%d-%d-%d", c, p, uplink))),
		fmt.Sprintf("%sfor: %d, do: drop, rate: %g, port: {tier: tor-up, %s, uplink: %d, direction: %s}",
			d.at(start, start+3), one(d, 2, 4), one(d, 0.05, 0.6, 1), rackFields(c, p, r), uplink, one(d, "up", "down")),
	}
}

func (d *draw) blackhole() string {
	return fmt.Sprintf("for: 8, do: blackhole, switch: %s, %s", d.device(clos.ToR), one(d, "to: {"+d.rack()+"}", "to: {"+d.host()+"}", "pair_share: 0.1"))
}

func (d *draw) cable() string {
	switch {
	case d.chance(0.1):
		return "for: 4, do: link_down, port: {tier: host, " + d.host() + "}"
	case d.chance(0.3):
		return fmt.Sprintf("for: 1.5, repeat: {every: 3, times: 3}, do: link_down, converge_ms: %d, rehash: %s, %s", one(d, 50, 200, 600), d.rehash(), d.uplink())
	}
	return fmt.Sprintf("for: 8, do: link_down, converge_ms: %d, rehash: %s, %s", one(d, 50, 600, 600, 1500, 3000), d.rehash(), d.uplink())
}

func (d *draw) rehash() string { return one(d, "modulo", "modulo", "resilient") }

// place draws a rack.
func (d *draw) place() (cluster, pod, rack int) {
	cluster = d.IntN(len(d.hosts))
	pod = d.IntN(len(d.hosts[cluster]))
	return cluster, pod, d.IntN(len(d.hosts[cluster][pod]))
}

func rackFields(cluster, pod, rack int) string {
	return fmt.Sprintf("cluster: %d, pod: %d, rack: %d", cluster, pod, rack)
}

func (d *draw) rack() string { return rackFields(d.place()) }

func (d *draw) host() string {
	c, p, r := d.place()
	return fmt.Sprintf("%s, host: %d", rackFields(c, p, r), d.IntN(d.hosts[c][p][r]))
}

// port draws one direction of any cable.
func (d *draw) port() string {
	if d.chance(0.3) {
		return fmt.Sprintf("port: {tier: host, %s, direction: %s}", d.host(), one(d, "up", "down"))
	}
	return d.uplink()
}

// uplink draws one direction of a cable between switches.
func (d *draw) uplink() string {
	c, p, r := d.place()
	cable := fmt.Sprintf("tor-up, %s, uplink: %d", rackFields(c, p, r), d.IntN(d.ecmp))
	switch {
	case len(d.hosts) > 1 && d.chance(0.25):
		cable = fmt.Sprintf("spine-up, cluster: %d, plane: %d, spine: %d, uplink: 0", c, d.IntN(d.ecmp), d.IntN(d.aggUplinks))
	case d.aggUplinks > 0 && d.chance(0.45):
		cable = fmt.Sprintf("agg-up, cluster: %d, pod: %d, agg: %d, uplink: %d", c, p, d.IntN(d.ecmp), d.IntN(d.aggUplinks))
	}
	return fmt.Sprintf("port: {tier: %s, direction: %s}", cable, one(d, "up", "down"))
}

// device draws a tier, from lowest up, and then one of its switches.
func (d *draw) device(lowest clos.Tier) string {
	top := d.clos.Spec.LongestPath() / 2
	tier := lowest + clos.Tier(d.IntN(top-int(lowest)+1))
	var names []string
	for _, device := range d.clos.Devices {
		if device.Tier == tier {
			names = append(names, device.Name)
		}
	}
	return one(d, names...)
}
