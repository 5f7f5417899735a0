package plan

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const thinnestShown = 10

// Summary is what an operator wants to know before deploying. Rates are per second.
type Summary struct {
	Profile    string  `json:"profile"`
	Background float64 `json:"background"`
	Target     float64 `json:"target"`
	Cap        float64 `json:"cap"`
	// MaxMbit is the limit that every agent keeps to. Only the tests of links come near it, unless it is below MostMbit.
	MaxMbit float64 `json:"max_mbit"`
	// MostMbit is the most that a host sends but for those tests: at any background, with any hosts absent, and with follow-ups.
	MostMbit float64 `json:"most_mbit"`
	// TraceRate is the replies a second that a switch is taken to give.
	TraceRate float64 `json:"trace_rate"`
	// SurveySeconds is the least mean time between two surveys of a link at the target.
	SurveySeconds float64 `json:"survey_seconds"`
	// Floor is the smallest loss that every port with probes shows, if it lasts 2 s.
	Floor float64 `json:"floor"`

	// Classes are the DSCP values that share all those probes, and ECT those of them that are ECN-capable.
	Classes []int `json:"classes"`
	ECT     []int `json:"ect,omitempty"`

	Hosts    int     `json:"hosts"` // that probe
	Switches int     `json:"switches"`
	Ports    int     `json:"ports"`
	Paths    float64 `json:"paths"` // from rack to rack

	Plan  Mesh          `json:"plan"`
	Naive Mesh          `json:"naive"`
	Racks []RackSummary `json:"racks"` // busiest hosts first

	// All three lists of ports start with the worst.
	Thinnest    []PortSummary `json:"thinnest_ports"`
	BelowTarget []PortSummary `json:"ports_below_target"`
	Fragile     []PortSummary `json:"fragile_ports"` // between switches, and at the target only with every host

	Indistinguishable [][]api.Link      `json:"indistinguishable_ports"`
	Unprobed          []string          `json:"unprobed_hosts"`
	WhyUnprobed       map[string]string `json:"why_unprobed"`
	Uncrossed         []string          `json:"uncrossed_switches"`
}

// Mesh is the cost and the coverage of a way to probe.
type Mesh struct {
	Fleet   Cost `json:"fleet"`
	Mean    Cost `json:"mean_host"`
	Busiest Cost `json:"busiest_host"`
	// The longest time between visits to a peer, and the time in which every path gets a probe, 999 times in 1,000.
	PairSeconds float64 `json:"pair_seconds"`
	PathSeconds float64 `json:"path_seconds"`
}

// Cost is outbound traffic.
type Cost struct {
	Probes float64 `json:"probes_per_second"`
	Sends  float64 `json:"sends_per_second"` // trains and acknowledgements
	Bits   float64 `json:"bits_per_second"`  // of probes, from the IP header on
}

// RackSummary is the rates of each host in a rack.
type RackSummary struct {
	Switches []string `json:"switches"`
	Hosts    int      `json:"hosts"`
	Cost
	Inbound float64 `json:"inbound_per_second"`
	Train   int     `json:"train"`
	Visit   int     `json:"visit"`
}

// PortSummary says how well a port is watched. See Plan.Reserve and Plan.Floor.
type PortSummary struct {
	api.FabricPort
	Reserve float64 `json:"reserve"`
}

// Summary sums up the plan.
func (p *Plan) Summary() Summary {
	s := Summary{
		Profile: p.Options.Profile, Background: p.Options.Background, Target: p.Target, Cap: p.Cap, MaxMbit: p.MaxMbit, MostMbit: p.mostMbit(),
		TraceRate: p.Options.TraceRate, SurveySeconds: p.surveySeconds(), Classes: p.Options.Classes, ECT: p.Options.ECT,
		Ports: len(p.topo.Links), Paths: p.paths(), Racks: []RackSummary{}, Unprobed: []string{}, Uncrossed: []string{}, WhyUnprobed: map[string]string{},
	}
	for id, d := range p.topo.Devices {
		switch {
		case !d.Host:
			s.Switches++
			if !slices.ContainsFunc(d.In, func(l topology.LinkID) bool { return p.loads[l] > 0 }) {
				s.Uncrossed = append(s.Uncrossed, d.Name)
			}
		case p.Sends(topology.DeviceID(id)) > 0:
			s.Hosts++
		case !slices.Contains(p.Options.Absent, topology.DeviceID(id)):
			s.Unprobed, s.WhyUnprobed[d.Name] = append(s.Unprobed, d.Name), p.whyUnprobed(topology.DeviceID(id))
		}
	}
	p.sumCosts(&s)
	p.sumPorts(&s)
	return s
}

func (p *Plan) whyUnprobed(host topology.DeviceID) string {
	d, own := &p.topo.Devices[host], p.topo.Probed(host)
	switch {
	case len(d.Addrs) == 0:
		return "it has no address"
	case len(own) == 0:
		return "it has no cable"
	}
	for addr, peer := range p.members {
		if peer.host != host && slices.ContainsFunc(own, func(a netip.Addr) bool { return p.topo.Network(a) == p.topo.Network(addr) }) {
			return "no path leads to another host of its address family"
		}
	}
	for addr := range p.members {
		if p.topo.Network(addr).VRF != "" {
			return "no other host has an address of its family in its VRF"
		}
	}
	return "no other host has an address of its family"
}

func (p *Plan) sumPorts(s *Summary) {
	s.Thinnest, s.BelowTarget, s.Fragile, s.Indistinguishable = []PortSummary{}, []PortSummary{}, []PortSummary{}, [][]api.Link{}
	links := make([]topology.LinkID, len(p.loads))
	for l := range topology.LinkID(len(links)) {
		links[l] = l
		if twins := p.topo.Twins(l); len(twins) > 1 && twins[0] == l {
			named := make([]api.Link, len(twins))
			for i, twin := range twins {
				named[i] = p.topo.API(twin)
			}
			s.Indistinguishable = append(s.Indistinguishable, named)
		}
	}
	slices.SortStableFunc(links, func(a, b topology.LinkID) int { return cmp.Compare(p.loads[a], p.loads[b]) })
	add := func(list *[]PortSummary, l topology.LinkID) {
		*list = append(*list, PortSummary{api.FabricPort{Link: p.topo.API(l), Rate: p.Load(l), Floor: p.Floor(l)}, p.Reserve(l)})
	}
	for i, l := range links {
		if p.Load(l) > 0 {
			s.Floor = max(s.Floor, p.Floor(l))
		}
		if i < thinnestShown {
			add(&s.Thinnest, l)
		}
		if p.Load(l) < p.Target {
			add(&s.BelowTarget, l)
		} else if p.Reserve(l) < p.Target && !p.topo.HostLink(l) {
			add(&s.Fragile, l)
		}
	}
	slices.SortStableFunc(s.Fragile, func(a, b PortSummary) int { return cmp.Compare(a.Reserve, b.Reserve) })
}
