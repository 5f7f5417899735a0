package plan

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/rotation"
)

const (
	// meanTrain is a train's mean length as a share of Assignment.Train.
	meanTrain = rotation.MeanTrain

	usualTrain, longTrain = 64, 128
	trainStep             = 8
	shortVisit, longVisit = 2, 6
	// Longer visits and trains may tie down this share of a host's rate.
	cadenceShare = 0.9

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
	train                    int     // the shortest that any host sends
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
	c.train, p.coverage = train, c
	p.setLeast()
}

// lengthenCadence makes trains and visits longer wherever coverage leaves room.
// Both save CPU: an agent pays by the train, and once more for each visit.
func (p *Plan) lengthenCadence() {
	c, share := p.coverage, cadenceShare
	if c.pairStretch > 1 || c.pathStretch > 1 {
		share = stretchedShare // coverage is late already, and must not get later
	}
	// Longer trains raise the least rates. They must not bring any host so near its cap that coverage gives way.
	// The last round allows no train, which leaves every host at the shortest cadence.
	kept := p.setLeast()
	for longest := cmp.Or(p.Options.Train, longTrain); longest >= c.train-trainStep; longest -= trainStep {
		for _, sent := range p.flowsBySender() {
			co := sent[0].from
			co.train, co.visit = c.cheapest(sent, longest, share*co.send*float64(len(co.groups)))
		}
		if p.setLeast() >= kept {
			return
		}
	}
}

// cheapest returns the cadence with the fewest sends whose least rates, over a cohort's flows, stay within budget.
func (c *coverage) cheapest(sent []flow, longest int, budget float64) (train, visit int) {
	fits := func(train, visit int) bool {
		sum := 0.0
		for i := range sent {
			sum += c.least(&sent[i], train, visit)
		}
		return sum <= budget
	}
	train, visit = c.train, shortVisit
	for t := longest; t >= c.train; t -= trainStep {
		for v := longVisit; v >= shortVisit && sendsPerProbe(t, v) < sendsPerProbe(train, visit); v-- {
			if fits(t, v) {
				train, visit = t, v
			}
		}
	}
	return train, visit
}

// sendsPerProbe counts trains and acknowledgements.
func sendsPerProbe(train, visit int) float64 { return (1 + 1/float64(visit)) / float64(train) }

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
// It returns the smallest share that a flow keeps.
func (p *Plan) setLeast() (kept float64) {
	wanted := func(f *flow) float64 { return p.coverage.least(f, f.from.train, f.from.visit) }
	send, receive := p.addUp(wanted)
	room := func(co *cohort) float64 { return 0.95 * co.cap * float64(co.fewest) }
	kept = 1
	for i := range p.flows {
		f := &p.flows[i]
		share := min(1, room(f.from)/send[f.from], room(f.to)/receive[f.to])
		f.least, kept = share*wanted(f), min(kept, share)
	}
	return kept
}
