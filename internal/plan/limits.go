package plan

import (
	"math"

	"dropsight/internal/topology"
)

const (
	leastMbit, mostMbit = 0.1, 100_000

	// rotationShare of Options.MaxMbit is the most that the rotation takes. The rest is for follow-ups, traces and messages.
	rotationShare = 0.8
	// withFollowUps is the most by which follow-ups, retests, traces and messages multiply a host's traffic.
	withFollowUps = 1.55
	// withAbsent is the most by which a host's rates grow to make up for absent hosts.
	withAbsent = 1.25
)

// setLimits sets the caps of the plan and of each group.
func (p *Plan) setLimits() error {
	p.Cap = hostCap(p.Options.Profile)
	p.MaxMbit = math.Ceil(withFollowUps * p.Cap * p.probeMbit())
	if limit := p.Options.MaxMbit; limit != 0 {
		p.Cap, p.MaxMbit = min(p.Cap, math.Floor(rotationShare*limit/p.probeMbit())), limit
	}
	for _, g := range p.groupOf {
		g.cap = p.Cap
	}
	if len(p.absent) == 0 {
		return nil
	}
	full, err := p.ofFullFleet(p.Options.Background)
	if err != nil {
		return err
	}
	for host, g := range p.groupOf {
		if usual := full.busyness(host); usual > 0 {
			g.cap = min(p.Cap, withAbsent*usual)
		}
	}
	return nil
}

// ofFullFleet plans for every host.
func (p *Plan) ofFullFleet(background float64) (*Plan, error) {
	o := p.Options
	o.Absent, o.Background = nil, background
	return New(p.topo, o)
}

func (p *Plan) busyness(host topology.DeviceID) float64 { return max(p.Sends(host), p.Receives(host)) }

// MaxProbes is MaxMbit in probes/s.
func (p *Plan) MaxProbes() float64 { return p.MaxMbit / p.probeMbit() }

// probeMbit is the mean size of a probe, in the family with the longest headers.
func (p *Plan) probeMbit() (size float64) {
	for _, r := range p.racks {
		size = max(size, 8e-6*meanBytes(r.addrs[0], p.Options.MTU))
	}
	return size
}

// mostMbit is Summary.MostMbit.
func (p *Plan) mostMbit() float64 {
	most := 0.0
	for _, background := range []float64{0, noisiest} { // rates lie between these two plans'
		full, err := p.ofFullFleet(background)
		if err != nil {
			return p.MaxMbit
		}
		for host := range full.groupOf {
			most = max(most, full.busyness(host))
		}
	}
	return min(p.MaxMbit, math.Ceil(withFollowUps*min(p.Cap, withAbsent*most)*p.probeMbit()))
}
