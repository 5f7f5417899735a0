package plan

import "dropsight/internal/topology"

// Load returns the probes/s that cross a link.
func (p *Plan) Load(l topology.LinkID) float64 { return p.loads[l] }

// Reserve returns the probes/s that still cross a link when the host that adds most is gone.
// A host's own link is taken to keep that host.
func (p *Plan) Reserve(l topology.LinkID) float64 { return p.reserves[l] }

// Floor returns the smallest share of packets whose loss for 2 s the link reliably shows. It is 1 if there is none.
func (p *Plan) Floor(l topology.LinkID) float64 { return p.FloorAt(p.loads[l]) }

// FloorAt is Floor for a link that so many probes/s cross.
func (p *Plan) FloorAt(load float64) float64 { return floor(load, p.Options.Background) }

func (pt *port) load(flows []flow) (sum float64) {
	for _, fd := range pt.feeds {
		sum += float64(fd.share) * flows[fd.flow].rate
	}
	return sum
}

// overlaps returns the part of the load that crosses one device of each rival.
func (pt *port) overlaps(flows []flow) []float64 {
	shared := make([]float64, len(pt.rivals))
	for _, fd := range pt.feeds {
		for _, r := range fd.rivals {
			shared[r] += float64(fd.share) * flows[fd.flow].rate
		}
	}
	for r := range shared {
		shared[r] /= pt.rivals[r].images
	}
	return shared
}

func (p *Plan) setLoads(ports, byOrbit []*port) {
	loads, reserves := map[*port]float64{}, map[*port]float64{}
	for _, pt := range ports {
		largest := 0.0
		for r, overlap := range pt.overlaps(p.flows) {
			if pt.rivals[r].host {
				largest = max(largest, overlap)
			}
		}
		loads[pt] = pt.load(p.flows)
		reserves[pt] = max(0, loads[pt]-largest)
	}
	p.loads, p.reserves = make([]float64, len(p.topo.Links)), make([]float64, len(p.topo.Links))
	for l, o := range p.linkOrbit {
		if o < 0 {
			continue
		}
		scale := 1.0
		for _, end := range [2]topology.DeviceID{p.topo.Links[l].From, p.topo.Links[l].To} {
			if g := p.groupOf[end]; g != nil { // a smaller group shares the same traffic among fewer links
				scale = float64(g.cohort.most) / float64(len(g.live))
			}
		}
		p.loads[l], p.reserves[l] = scale*loads[byOrbit[o]], scale*reserves[byOrbit[o]]
	}
}
