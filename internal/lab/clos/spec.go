// Package clos builds the lab's true topology from a scenario's description, and resolves
// the scenario's port and agent selectors against it. It does no I/O.
package clos

import (
	"cmp"
	"errors"
	"fmt"
)

// Limits on a Spec.
const (
	MaxHosts = 40000
	maxLinks = 500000 // cables
	maxWidth = 256    // any one uplink count
)

// Spec is the topology section of a scenario file. A count that is left at zero gets its default.
type Spec struct {
	Hosts        [][][]int `yaml:"hosts"`         // [cluster][pod][rack]: agents in the rack
	Agents       int       `yaml:"agents"`        // their total, if stated
	ECMP         int       `yaml:"ecmp"`          // uplinks of a ToR; default 4
	AggUplinks   int       `yaml:"agg_uplinks"`   // default 2
	SpineUplinks int       `yaml:"spine_uplinks"` // default 2

	Parallel  int  `yaml:"parallel"`   // cables in each switch-to-switch link; default 1
	Bond      int  `yaml:"bond"`       // cables from a host to each of its ToRs; default 1
	DualHomed bool `yaml:"dual_homed"` // two ToRs in each rack
	MTU       int  `yaml:"mtu"`        // default 1500

	// Family is "ipv4" (the default), "ipv6" or "dual". The scenario file states it at its top level.
	Family string `yaml:"-"`
	// Services is how many hosts to add that run no agent, such as in-band collectors.
	// They are spread over the racks, and left out of the topology file and of selectors.
	Services int `yaml:"-"`
}

// Tessaloop is the reference fleet: 4,000 hosts in 208 racks and three pods, with 320 switches.
func Tessaloop() Spec {
	var pods [][]int
	fuller := 4000 - 208*19
	for _, racks := range []int{70, 69, 69} {
		pod := make([]int, racks)
		for r := range pod {
			pod[r] = 19
			if r < fuller/3 {
				pod[r]++
			}
		}
		pods = append(pods, pod)
	}
	return Spec{Hosts: [][][]int{pods}, ECMP: 16, AggUplinks: 4}
}

// resolved checks s and fills in its defaults. A tier that no traffic could cross gets no uplinks.
func (s Spec) resolved() (Spec, error) {
	pods, racks, hosts, err := s.count()
	if err != nil {
		return s, err
	}
	if s.Agents != 0 && s.Agents != hosts {
		return s, fmt.Errorf("agents is %d, but hosts adds up to %d", s.Agents, hosts)
	}
	s.Agents = hosts
	for _, f := range []struct {
		name          string
		value         *int
		def, min, max int
	}{
		{"ecmp", &s.ECMP, 4, 1, maxWidth},
		{"agg_uplinks", &s.AggUplinks, 2, 1, maxWidth},
		{"spine_uplinks", &s.SpineUplinks, 2, 1, maxWidth},
		{"parallel", &s.Parallel, 1, 1, 16},
		{"bond", &s.Bond, 1, 1, 16},
		{"mtu", &s.MTU, 1500, 1280, 9216},
	} {
		if *f.value = cmp.Or(*f.value, f.def); *f.value < f.min || *f.value > f.max {
			return s, fmt.Errorf("%s is %d; it must be %d to %d", f.name, *f.value, f.min, f.max)
		}
	}
	if s.Family = cmp.Or(s.Family, "ipv4"); s.Family != "ipv4" && s.Family != "ipv6" && s.Family != "dual" {
		return s, fmt.Errorf("family is %q; it must be ipv4, ipv6 or dual", s.Family)
	}
	if len(s.Hosts) == 1 {
		s.SpineUplinks = 0
	}
	if pods == 1 {
		s.AggUplinks = 0
	}
	if racks == 1 {
		s.ECMP = 0
	}
	trunks := s.ECMP * (racks*s.tors() + s.AggUplinks*(pods+len(s.Hosts)*s.SpineUplinks))
	if n := hosts*s.Bond*s.tors() + trunks*s.Parallel; n > maxLinks {
		return s, fmt.Errorf("it has %d links; the limit is %d", n, maxLinks)
	}
	return s, nil
}

func (s Spec) count() (pods, racks, hosts int, err error) {
	for c, cluster := range s.Hosts {
		if len(cluster) == 0 {
			return 0, 0, 0, fmt.Errorf("hosts[%d] has no pod", c)
		}
		for p, pod := range cluster {
			if len(pod) == 0 {
				return 0, 0, 0, fmt.Errorf("hosts[%d][%d] has no rack", c, p)
			}
			for r, n := range pod {
				if n < 0 || n > MaxHosts-hosts {
					return 0, 0, 0, fmt.Errorf("hosts[%d][%d][%d] is %d; racks hold 0 or more hosts, and %d at most in all", c, p, r, n, MaxHosts)
				}
				hosts += n
			}
			racks += len(pod)
		}
		pods += len(cluster)
	}
	if hosts < 2 {
		return 0, 0, 0, errors.New("hosts must add up to 2 or more, as in [[[4, 4]]]")
	}
	return pods, racks, hosts, nil
}

// tors is the number of ToRs in a rack.
func (s Spec) tors() int {
	if s.DualHomed {
		return 2
	}
	return 1
}

// Uplinks returns the number of devices that each device of a tier has above it.
func (s Spec) Uplinks(t Tier) int {
	return [...]int{Host: s.tors(), ToR: s.ECMP, Agg: s.AggUplinks, Spine: s.SpineUplinks, Core: 0}[t]
}

// LongestPath returns the number of links between the hosts that are furthest apart.
func (s Spec) LongestPath() (links int) {
	for tier := Host; s.Uplinks(tier) > 0; tier++ {
		links += 2
	}
	return links
}
