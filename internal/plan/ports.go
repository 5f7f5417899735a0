package plan

import (
	"math"

	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// port stands for all the links that carry the same parts of the same flows.
type port struct {
	hostLink bool
	feeds    []feed
	images   map[rival]int // how many devices each rival stands for
	demanded map[rival]bool
}

// feed is one flow's part in a port's load.
type feed struct {
	flow   int32
	share  float32
	rivals [4]rival
}

// rival is a device off the port that a flow cannot avoid: its sender or receiver, or the only switch
// just before or after the port. It is a device orbit, doubled, plus 1 if the device is near (see images).
type rival int32

const noRival rival = -1

// listPorts returns the distinct ports, and the one for each orbit of links. Orbits that no flow crosses have none.
func (p *Plan) listPorts() (ports, byOrbit []*port) {
	// Most orbits have the same feeds as another, so compare hashes before storing any.
	hashes := make([]uint64, len(p.orbits))
	for i, f := range p.flows {
		for _, stage := range p.topo.Stages(f.src, f.dst) {
			for _, c := range stage {
				hashes[p.linkOrbit[c.Link]] += rotation.Mix(uint64(i)<<32 | uint64(math.Float32bits(p.perLink(c))))
			}
		}
	}
	type likeness struct {
		hash   uint64
		cohort *cohort
	}
	known := map[likeness]int{}
	byOrbit, feeding := make([]*port, len(p.orbits)), make([]*port, len(p.orbits))
	for o, hash := range hashes {
		if hash == 0 {
			continue
		}
		n := intern(known, likeness{hash, p.orbits[o].cohort})
		if n == len(ports) {
			feeding[o] = &port{hostLink: p.orbits[o].cohort != nil, images: map[rival]int{}, demanded: map[rival]bool{}}
			ports = append(ports, feeding[o])
		}
		byOrbit[o] = ports[n]
	}

	before, after := make([]topology.DeviceID, len(p.topo.Devices)), make([]topology.DeviceID, len(p.topo.Devices))
	for i, f := range p.flows {
		stages := p.topo.Stages(f.src, f.dst)
		soleNeighbours(p.topo, stages, before, after)
		sender, receiver := p.members[f.src].host, p.members[f.dst].host
		for _, stage := range stages {
			for _, c := range stage {
				if pt := feeding[p.linkOrbit[c.Link]]; pt != nil {
					link := &p.topo.Links[c.Link]
					p.addFeed(pt, i, c, [4]topology.DeviceID{sender, receiver, before[link.From], after[link.To]})
				}
			}
		}
	}
	return ports, byOrbit
}

// perLink is the part of a whole flow that each link in a crossing's orbit carries.
func (p *Plan) perLink(c topology.Crossing) float32 {
	return float32(c.Share / float64(p.orbits[p.linkOrbit[c.Link]].links))
}

const noDevice topology.DeviceID = -1

// soleNeighbours notes, for each device on the way, the only device before it and the only one after it.
func soleNeighbours(t *topology.Topology, stages [][]topology.Crossing, before, after []topology.DeviceID) {
	before[t.Links[stages[0][0].Link].From] = noDevice
	after[t.Links[stages[len(stages)-1][0].Link].To] = noDevice
	for _, stage := range stages {
		for _, c := range stage {
			link := &t.Links[c.Link]
			before[link.To], after[link.From] = link.From, link.To
		}
		for _, c := range stage {
			link := &t.Links[c.Link]
			if before[link.To] != link.From {
				before[link.To] = noDevice
			}
			if after[link.From] != link.To {
				after[link.From] = noDevice
			}
		}
	}
}

// addFeed takes the sender, the receiver and the sole neighbours as the devices on the way.
func (p *Plan) addFeed(pt *port, flow int, c topology.Crossing, onWay [4]topology.DeviceID) {
	link := &p.topo.Links[c.Link]
	fd := feed{flow: int32(flow), share: p.perLink(c)}
	for i, d := range onWay {
		repeated := i >= 2 && d == onWay[i-2]
		if d == noDevice || d == link.From || d == link.To || repeated {
			fd.rivals[i] = noRival
			continue
		}
		n, near := p.images(d, c.Link)
		fd.rivals[i] = rival(2 * p.deviceOrbit[d])
		if near {
			fd.rivals[i]++
		}
		pt.images[fd.rivals[i]] = n
	}
	if last := len(pt.feeds) - 1; last >= 0 && pt.feeds[last].flow == fd.flow && pt.feeds[last].rivals == fd.rivals {
		pt.feeds[last].share += fd.share
	} else {
		pt.feeds = append(pt.feeds, fd)
	}
}

func (pt *port) load(flows []flow) (sum float64) {
	for _, fd := range pt.feeds {
		sum += float64(fd.share) * flows[fd.flow].rate
	}
	return sum
}

func (p *Plan) setLoads(ports, byOrbit []*port) {
	loads := make(map[*port]float64, len(ports))
	for _, pt := range ports {
		loads[pt] = pt.load(p.flows)
	}
	p.loads = make([]float64, len(p.topo.Links))
	for l, o := range p.linkOrbit {
		if o < 0 {
			continue
		}
		p.loads[l] = loads[byOrbit[o]]
		if co := p.orbits[o].cohort; co != nil {
			g := p.groupOf[p.topo.Links[l].From]
			if g == nil {
				g = p.groupOf[p.topo.Links[l].To]
			}
			if g != nil {
				p.loads[l] *= float64(co.most) / float64(len(g.live))
			}
		}
	}
}
