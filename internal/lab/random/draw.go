// Package random draws scenarios. It does no I/O.
package random

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/scenario"
)

// A fabric's traffic is counted in ports' worth: the probes that one port needs.
const (
	smallTraffic, middlingTraffic = 50, 110
	middlingShare                 = 0.12
	// Events begin between these seconds, and are over by duration.
	earliest, latest, duration = 2, 21, 30
)

// Draw returns scenario i of a seed, with trouble of every kind. It depends on nothing else.
func Draw(seed uint64, i int) (*scenario.Scenario, error) {
	d := newDraw(seed, i)
	if err := d.begin(fmt.Sprintf("random-%d-%d", seed, i)); err != nil {
		return nil, err
	}
	d.hostTrouble()
	d.collectorTrouble()
	d.faults()
	return d.parse(d.events...)
}

// DrawFloors is Draw for floor faults alone, two or three at a time, on two or three tiers without background loss.
func DrawFloors(seed uint64, i int) (*scenario.Scenario, error) {
	d := newDraw(seed, i)
	d.plain = true
	if err := d.begin(fmt.Sprintf("floors-%d-%d", seed, i)); err != nil {
		return nil, err
	}
	d.floorRounds()
	return d.parse(d.events...)
}

// WithWrongRows returns a drawn scenario whose collectors get a file with a share of its rows wrong.
func WithWrongRows(s *scenario.Scenario, share float64) (*scenario.Scenario, error) {
	return scenario.Parse(fmt.Appendf(slices.Clone(s.Text), "stale_topology: {wrong_rows: %g}\n", share))
}

// begin draws the fabric.
func (d *draw) begin(name string) error {
	d.header = fmt.Sprintf("name: %s\npurpose: Drawn at random.\nseed: %d\n%sduration: %d\n", name, d.Uint32(), d.fabric(), duration)
	return d.samplePaths()
}

// Middling reports whether a drawn scenario needs twice the cores of a small one.
func Middling(s *scenario.Scenario) bool {
	spec := s.Clos.Spec
	return shape{spec.Hosts, spec.ECMP, spec.AggUplinks, spec.Parallel, s.Background}.traffic() > smallTraffic
}

type draw struct {
	*rand.Rand
	shape
	plain  bool // one cluster, equal weights and no background loss
	clos   *clos.Clos
	header string
	events []string // in YAML
	paths  []path
}

func newDraw(seed uint64, i int) *draw { return &draw{Rand: rand.New(rand.NewPCG(seed, uint64(i)))} }

// shape is what decides a fabric's traffic.
type shape struct {
	hosts                      [][][]int
	ecmp, aggUplinks, parallel int
	background                 float64
}

// traffic estimates the probes that give every port its rate.
func (s shape) traffic() (ports float64) {
	for _, pods := range s.hosts {
		for _, racks := range pods {
			pod := 0
			for _, hosts := range racks {
				pod += max(hosts, s.ecmp*s.parallel)
			}
			ports += float64(max(pod, s.ecmp*s.aggUplinks*s.parallel) * len(s.hosts))
		}
	}
	if s.background > 0 {
		ports *= 1.4
	}
	return ports
}

func one[T any](d *draw, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *draw) chance(p float64) bool { return d.Float64() < p }

// fabric draws the shape, and returns the scenario's lines about the fabric.
func (d *draw) fabric() string {
	least, most := 0.0, float64(smallTraffic)
	if d.chance(middlingShare) {
		least, most = most, middlingTraffic
	}
	// These two are drawn once, since the limit on traffic would make their higher values rare.
	d.ecmp, d.parallel = one(d, 2, 2, 3, 4, 4, 4, 6, 8, 8, 16), 1
	if !d.plain && (d.chance(0.25) || d.ecmp == 16 && d.chance(0.4)) { // wide and noisy is what large fleets are
		d.background = one(d, 1e-6, 1e-5, 1e-5, 3e-5)
	}
	for d.racks(); d.traffic() <= least || d.traffic() > most; {
		d.racks()
	}
	hosts := strings.ReplaceAll(fmt.Sprint(d.hosts), " ", ", ")
	text := fmt.Sprintf("topology: {hosts: %s, ecmp: %d, agg_uplinks: %d, spine_uplinks: 1, parallel: %d}\n", hosts, d.ecmp, max(d.aggUplinks, 1), d.parallel)
	text += fmt.Sprintf("hash: %s\nreply_address: %s\n", one(d, "crc", "xor", "strong"), one(d, "egress", "ingress", "loopback"))
	if d.chance(0.08) {
		text += "family: ipv6\n"
	}
	if d.background > 0 {
		text += fmt.Sprintf("background: %g\nbackground_spread: %g\n", d.background, one(d, 0, 1.2))
	}
	if !d.plain && d.chance(0.12) {
		text += fmt.Sprintf("weights: [{ports: {tier: tor-up, %s, uplink: %d, direction: up}, weight: %g}]\n",
			one(d, d.rack(), "cluster: 0"), d.IntN(d.ecmp), one(d, 0.125, 0.25, 0.5, 2))
	}
	return text
}

func (d *draw) racks() {
	clusters, pods := 1, one(d, 1, 2, 2, 3, 3, 3, 3, 3, 4, 4)
	if !d.plain && d.chance(0.1) {
		clusters, pods = 2, 2
	}
	d.aggUplinks, d.parallel = one(d, 1, 2, 2, 4), 1
	if d.chance(0.06) {
		d.parallel = 2
	}
	d.hosts = make([][][]int, clusters)
	for c := range d.hosts {
		for range pods {
			racks := make([]int, one(d, 1, 2, 2, 3))
			if pods == 1 {
				racks, d.aggUplinks = make([]int, one(d, 2, 3, 4)), 0
			}
			for r := range racks {
				racks[r] = one(d, 2, 2, 3, 3, 4, 4, 6, 8, 10, 16)
			}
			d.hosts[c] = append(d.hosts[c], racks)
		}
	}
}

func (d *draw) parse(events ...string) (*scenario.Scenario, error) {
	text := d.header + "events:\n"
	for _, e := range events {
		text += "  - {" + e + "}\n"
	}
	return scenario.Parse([]byte(text))
}
