package plan

import (
	"math"
	"slices"

	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// port stands for all the links that carry the same parts of the same flows.
type port struct {
	hostLink bool
	feeds    []feed
	rivals   []rival
	rivalAt  map[int32]int // by twice the device orbit, plus 1 if the device is near (see images)
	demanded bool          // the solver knows of its load
}

// feed is one flow's part in a port's load.
type feed struct {
	flow   int32
	share  float32
	rivals []int32 // in port.rivals
}

// rival is a device off the port that some flow cannot avoid once it crosses the port:
// its sender, its receiver, or the far end of a forced trunk.
type rival struct {
	host     bool
	images   float64 // how many devices it stands for
	demanded bool    // the solver knows to avoid it, or nothing can
}

const noRival = -1

// listPorts returns the distinct ports, and the one for each orbit of links. Orbits that no flow crosses have none.
func (p *Plan) listPorts() (ports, byOrbit []*port) {
	// Most orbits have the same feeds as another, so compare hashes before storing any.
	hashes := make([]uint64, len(p.orbits))
	p.eachFlow(func(i int, stages [][]topology.Crossing) {
		for _, stage := range stages {
			for _, c := range stage {
				hashes[p.linkOrbit[c.Link]] += rotation.Mix(uint64(i)<<32 | uint64(math.Float32bits(p.perLink(c))))
			}
		}
	})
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
			feeding[o] = &port{hostLink: p.orbits[o].cohort != nil, rivalAt: map[int32]int{}}
			ports = append(ports, feeding[o])
		}
		byOrbit[o] = ports[n]
	}

	before, after := newForced(p.topo, false), newForced(p.topo, true)
	var unavoidable []topology.DeviceID
	p.eachFlow(func(i int, stages [][]topology.Crossing) {
		f := &p.flows[i]
		before.find(stages)
		after.find(stages)
		sender, receiver := p.members[f.src].host, p.members[f.dst].host
		for _, stage := range stages {
			for _, c := range stage {
				if pt := feeding[p.linkOrbit[c.Link]]; pt != nil {
					link := &p.topo.Links[c.Link]
					unavoidable = append(unavoidable[:0], sender, receiver)
					unavoidable = after.appendSwitches(before.appendSwitches(unavoidable, link.From), link.To)
					p.addFeed(pt, i, c, unavoidable)
				}
			}
		}
	})
	return ports, byOrbit
}

// eachFlow visits the flows in order, with their stages. Finding those is most of a large plan's work, so a few other cores run ahead.
func (p *Plan) eachFlow(visit func(flow int, stages [][]topology.Crossing)) {
	type batch [][][]topology.Crossing
	ahead := make(chan chan batch, 3)
	go func() {
		defer close(ahead)
		for flows := range slices.Chunk(p.flows, 64) {
			found := make(chan batch, 1)
			ahead <- found
			go func() {
				var all batch
				for _, f := range flows {
					all = append(all, p.topo.Stages(f.src, f.dst))
				}
				found <- all
			}()
		}
	}()
	next := 0
	for found := range ahead {
		for _, stages := range <-found {
			visit(next, stages)
			next++
		}
	}
}

// perLink is the part of a whole flow that each link in a crossing's orbit carries.
func (p *Plan) perLink(c topology.Crossing) float32 {
	return float32(c.Share / float64(p.orbits[p.linkOrbit[c.Link]].links))
}

// addFeed adds a crossing to a port, with the devices that its flow cannot avoid there.
func (p *Plan) addFeed(pt *port, flow int, c topology.Crossing, unavoidable []topology.DeviceID) {
	link := &p.topo.Links[c.Link]
	rivals := make([]int32, 0, len(unavoidable))
	for _, d := range unavoidable {
		if d != link.From && d != link.To {
			n, near := p.images(d, c.Link)
			key := 2 * p.deviceOrbit[d]
			if near {
				key++
			}
			r := intern(pt.rivalAt, key)
			if r == len(pt.rivals) {
				pt.rivals = append(pt.rivals, rival{host: p.topo.Devices[d].Host, images: float64(n)})
			}
			rivals = append(rivals, int32(r))
		}
	}
	if last := len(pt.feeds) - 1; last >= 0 && pt.feeds[last].flow == int32(flow) && slices.Equal(pt.feeds[last].rivals, rivals) {
		pt.feeds[last].share += p.perLink(c)
	} else {
		pt.feeds = append(pt.feeds, feed{int32(flow), p.perLink(c), rivals})
	}
}
