package plan

import (
	"math"
	"slices"
)

const (
	// meanTrain is a train's mean length as a share of Assignment.Train: one in 16 is a quarter as long.
	meanTrain = (15 + 0.25) / 16

	usualTrain, longTrain = 64, 128
	shortVisit, longVisit = 2, 8
	// Longer visits and trains may tie down this share of a host's rate.
	cadenceShare = 0.6

	// The seconds between visits to a peer. Up to smallFleet agents, half a minute is cheap.
	smallFleet, smallFleetSeconds, pairSeconds = 1200, 30, 48
	// pathRisk is the chance that any path of the whole fabric goes without a train for pathSeconds,
	// which is a minute less a margin for uneven pacing.
	pathSeconds, pathRisk = 55, 0.001

	// Up to mediumFleet agents, covering everything in time may take this many times the target.
	mediumFleet, mediumFleetShare = 5000, 4
	// When it would take more, coverage gets this share of the target, and takes longer.
	stretchedShare = 0.7
)

// pairTrains is the trains/s that a flow needs to visit each of its pairs in time.
func (p *Plan) pairTrains(f *flow, visit int) float64 {
	period := float64(pairSeconds)
	if len(p.groupOf) <= smallFleet {
		period = smallFleetSeconds
	}
	return f.rackPairs * f.hostPairs * float64(visit) / period
}

// paths counts the rack-to-rack paths.
func (p *Plan) paths() (n float64) {
	for _, f := range p.flows {
		if f.route.hops > 1 {
			n += f.rackPairs * f.route.paths
		}
	}
	return n
}

// trainsPerPath is how many trains each path must expect so that, but for pathRisk, all get one.
func (p *Plan) trainsPerPath() float64 { return math.Log(max(1, p.paths()) / pathRisk) }

// coverage gives the trains/s that each flow needs to visit its pairs and its paths.
type coverage struct {
	p                        *Plan
	perPath                  float64
	pairStretch, pathStretch float64 // 1, unless the fleet is too large
}

func (c *coverage) pathTrains(f *flow) float64 {
	return f.rackPairs * c.perPath / f.route.rarest / pathSeconds
}

// least returns the probes/s that a flow needs at a cadence.
func (c *coverage) least(f *flow, train, visit int) float64 {
	return meanTrain * float64(train) * max(c.p.pairTrains(f, visit)/c.pairStretch, c.pathTrains(f)/c.pathStretch)
}

// setCadence picks the longest train with which the fleet can be covered without raising its rate.
// If there is none, a medium fleet raises its rate, and a large one stretches the periods.
func (p *Plan) setCadence() {
	c := &coverage{p: p, perPath: p.trainsPerPath(), pairStretch: 1, pathStretch: 1}
	var forPairs, forPaths float64 // as shares of the fleet's rate, with trains of one probe
	budget := p.Target * float64(len(p.groupOf))
	for i := range p.flows {
		forPairs += meanTrain * p.pairTrains(&p.flows[i], shortVisit) / budget
		forPaths += meanTrain * c.pathTrains(&p.flows[i]) / budget
	}
	trains := []int{usualTrain, 48, 32}
	if p.Options.Train != 0 {
		trains = []int{p.Options.Train}
	}
	share := func(train int) float64 { return float64(train) * max(forPairs, forPaths) }
	train := trains[len(trains)-1]
	if i := slices.IndexFunc(trains, func(n int) bool { return share(n) <= 1 }); i >= 0 {
		train = trains[i]
	} else if len(p.groupOf) > mediumFleet || share(train) > mediumFleetShare {
		train = trains[0]
		c.pairStretch = max(1, float64(train)*forPairs/stretchedShare)
		c.pathStretch = max(1, float64(train)*forPaths/stretchedShare)
	}
	for _, co := range p.cohorts {
		co.train, co.visit = train, shortVisit
	}
	p.coverage = c
	p.setLeast()
}

// lengthenCadence makes trains and then visits longer wherever coverage leaves room.
// Both save CPU: an agent pays by the train, and once more for each visit.
func (p *Plan) lengthenCadence() {
	for _, sent := range p.flowsBySender() {
		co := sent[0].from
		fits := func(train, visit int) bool {
			var now, then float64
			for i := range sent {
				now += sent[i].least
				then += p.coverage.least(&sent[i], train, visit)
			}
			return then <= max(1.05*now, cadenceShare*co.send*float64(len(co.groups)))
		}
		for _, train := range []int{usualTrain, longTrain} {
			if p.Options.Train == 0 && fits(train, co.visit) {
				co.train = train
			}
		}
		for co.visit < longVisit && fits(co.train, co.visit+1) {
			co.visit++
		}
	}
	p.setLeast()
}

// flowsBySender cuts the flows, which are listed by sender, into one run for each cohort.
func (p *Plan) flowsBySender() [][]flow {
	var runs [][]flow
	for start, i := 0, 1; i <= len(p.flows); i++ {
		if i == len(p.flows) || p.flows[i].from != p.flows[start].from {
			runs, start = append(runs, p.flows[start:i]), i
		}
	}
	return runs
}

// setLeast gives each flow the rate that coverage needs, less where that alone would bring a host near its cap.
func (p *Plan) setLeast() {
	wanted := func(f *flow) float64 { return p.coverage.least(f, f.from.train, f.from.visit) }
	send, receive := p.addUp(wanted)
	room := func(co *cohort) float64 { return 0.95 * p.Cap * float64(co.fewest) }
	for i := range p.flows {
		f := &p.flows[i]
		f.least = wanted(f) * min(1, room(f.from)/send[f.from], room(f.to)/receive[f.to])
	}
}
