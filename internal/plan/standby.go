package plan

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// StandBy adds to a host's assignment a share for each rack that has silent addresses, and no host that the plan counts on.
// The agent sends those a trickle, and this share once it hears them. It is the least that the host has for any rack.
func (p *Plan) StandBy(a *api.Assignment, host topology.DeviceID) {
	g := p.groupOf[host]
	if g == nil || len(a.Silent) == 0 {
		return
	}
	silent := map[netip.Addr]bool{}
	for _, addr := range a.Silent {
		silent[addr] = true
	}
	for i, from := range g.racks {
		src, least := &a.Sources[i], 0.0
		for _, share := range src.Shares {
			if least == 0 || share.Rate > 0 && share.Rate < least {
				least = share.Rate
			}
		}
		for _, to := range p.racks {
			if to.group.cohort != nil || !slices.ContainsFunc(to.addrs, func(addr netip.Addr) bool { return silent[addr] }) {
				continue
			}
			if r := p.standbyRoute(from, to); r != nil && least > 0 {
				src.Shares = append(src.Shares, p.share(to, least, r))
			}
		}
	}
}

// standbyRoute returns nil if there is no path.
func (p *Plan) standbyRoute(from, to *rack) *route {
	src, dst := from.addrs[0], to.addrs[0]
	if p.topo.Network(src) != p.topo.Network(dst) {
		return nil
	}
	r, known := p.standby.Load([2]*rack{from, to})
	if !known {
		r = newRoute(p.topo, p.topo.Stages(src, dst), p.numbered)
		p.standby.Store([2]*rack{from, to}, r)
	}
	return r.(*route)
}
