package steer

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

const (
	// A suspect gets suspectProbes a second, six times the standard rate, on up to mostWitnesses five-tuples.
	// None of those sends over mostTrains a second, or a link with few would be judged by one path.
	suspectProbes = 200_000
	mostWitnesses = 32
	mostTrains    = 150
	// A higher rate lasts for raiseFor, and is ordered anew when less than renewAt is left.
	raiseFor, renewAt = time.Second, 400 * time.Millisecond
	// The paths across a suspect are traced every traceEvery, and their hosts asked for news every hearEvery.
	traceEvery = 600 * time.Millisecond
	hearEvery  = 200 * time.Millisecond
)

// examine gives a suspect more probes and fresh traces, and asks for the results.
func (s *Steer) examine(suspect watch.Suspect) {
	if !s.passed(hearEvery, s.looked[suspect.Link]) {
		return
	}
	s.looked[suspect.Link] = s.now
	slots := s.witnesses(suspect.Link)
	for _, slot := range slots {
		m, _ := s.tuples.Mapped(slot)
		told := s.orderedOf(slot, &m)
		var order api.MapOrder
		trains := min(suspectProbes/float32(len(slots))/m.Probes, mostTrains)
		if !suspect.Dense && !m.Dead && told.raised.Sub(s.now) < renewAt {
			order.Rate, order.For = trains, raiseFor
			told.raised = s.now.Add(raiseFor)
		}
		if s.passed(traceEvery, max(m.Traced, told.traced)) {
			order.Trace = api.TraceSuspect
			told.traced = s.now
		}
		if order != (api.MapOrder{}) {
			s.orderNow(&m, order)
		}
		s.hearFrom(m.Src)
		s.hearFrom(m.Dst)
	}
}

// witnesses returns the slots of some five-tuples that send across a link, whatever has become of their trains.
// Those that only may cross it are taken if none is certain to.
func (s *Steer) witnesses(l topology.LinkID) []int32 {
	var certain, possible []int32
	for _, slot := range s.tuples.On(l) {
		m, ok := s.tuples.Mapped(slot)
		if !ok || m.Probes == 0 {
			continue
		}
		switch chance := m.Path.Chance(l); {
		case chance == 1:
			certain = append(certain, slot)
		case chance > 0:
			possible = append(possible, slot)
		}
	}
	if len(certain) == 0 {
		return spread(possible, mostWitnesses)
	}
	return spread(certain, mostWitnesses)
}

// spread keeps n slots at even distances, since neighbours often have one sender.
func spread(slots []int32, n int) []int32 {
	if len(slots) <= n {
		return slots
	}
	for i := range n {
		slots[i] = slots[i*len(slots)/n]
	}
	return slots[:n]
}

func (s *Steer) hearFrom(host topology.DeviceID) {
	if s.passed(hearEvery, max(s.woken[host], s.tuples.Told(host))) {
		s.wake[host] = true
	}
}
