package correct

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// A switch may answer from the port by which the probe came in, or by which the reply leaves.
// Either is the port that faces the device before it, if the switch has no other way back to the sender.

// So many answers in a row show which device a port faces: more if the switch had another way back.
const answersToShow, answersToShowByHabit = 3, 8

// answers are the latest from one address that all came after the same device.
type answers struct {
	step
	count     int
	falling   int  // of those, how often the probe came from above
	noChoice  int  // how often the switch had no other way back, up to answersToShow
	afterMany bool // earlier ones came after another device
}

func (s *sightings) noteAnswer(trace *discover.Trace, hop int, st step) {
	address := trace.Hops[hop]
	if _, onePort := s.file.PortLink(address); !onePort {
		return
	}
	a := s.answers[address]
	if a == nil || a.step != st {
		a = &answers{step: st, afterMany: a != nil}
		s.answers[address] = a
	}
	a.count++
	rises := s.Devices[st.to].Tier > s.Devices[st.from].Tier
	switch {
	case !rises:
		a.falling++
	case hop == 0: // no route change can make this one up
		a.noChoice = answersToShow
	case a.noChoice < answersToShow && s.soleWayBack(trace, st):
		a.noChoice++
	}
}

func (s *sightings) soleWayBack(trace *discover.Trace, st step) bool {
	back := s.distanceTo(trace.Tuple.Src, st.from)
	for other := range s.neighbours(st.to) {
		if other != st.from && s.distanceTo(trace.Tuple.Src, other) <= back {
			return false
		}
	}
	return true
}

// portOfAnswers returns the name that the file has for the port with an address.
func (s *sightings) portOfAnswers(address netip.Addr) string {
	l, _ := s.file.PortLink(address)
	return s.file.Links[l].FromPort
}

// answerFromIngress reports whether switches answer from the port that the probe came in by, nearly wherever they
// have a choice.
func (s *sightings) answerFromIngress() bool {
	const leastPorts = 8
	faithful, other := 0, 0
	for _, a := range s.answers {
		if a.afterMany {
			other++
		} else if a.falling >= answersToShow {
			faithful++
		}
	}
	return faithful >= leastPorts && other <= faithful/10
}

// swappedPorts finds two cables that are in each other's ports of one switch.
func swappedPorts(s *sightings) (edits []edit) {
	// By the neighbour that it faces: a port's link, which leads elsewhere.
	astray := map[step]topology.LinkID{}
	ingress := s.answerFromIngress()
	for address, a := range inOrder(s.answers, netip.Addr.Compare) {
		l, cabled := s.PortLink(address)
		shown := !a.afterMany && (a.noChoice >= answersToShow || ingress && a.count >= answersToShowByHabit)
		if cabled && s.Links[l].To != a.from && shown {
			astray[a.step] = l
		}
	}
	for st, l := range inOrder(astray, compareSteps) {
		m, mutual := astray[step{s.Links[l].To, st.to}]
		if mutual && s.Links[m].To == st.from && l < m {
			one, other := s.API(l).Reverse(), s.API(m).Reverse()
			edits = append(edits, moveFarEnd(one, one.ToDevice, other.ToPort))
			edits = append(edits, moveFarEnd(other, one.ToDevice, one.ToPort))
		}
	}
	return edits
}

// shownPorts names the unknown ports that answer from their own addresses. What the topology had in one is not there.
func shownPorts(s *sightings) []edit {
	shown := map[end]string{} // by the unknown port
	var e edit
	for address, a := range inOrder(s.answers, netip.Addr.Compare) {
		unknown := endAt(s.name(a.to), topology.UnknownPort(s.name(a.from)))
		wanted := isCabled(s.Topology, a.to, unknown.port)
		if !wanted || a.afterMany || a.count < answersToShow || shown[unknown] != "" {
			continue
		}
		if l, taken := s.PortLink(address); taken {
			if s.HostLink(l) || s.lastBetween(a.to, s.Links[l].To) != 0 {
				continue
			}
			e.unplug = append(e.unplug, s.API(l))
		}
		shown[unknown] = s.portOfAnswers(address)
	}
	for id := range topology.LinkID(len(s.Links)) {
		was := s.API(id)
		is := was
		if port := shown[nearEnd(was)]; port != "" {
			is.FromPort = port
		}
		if port := shown[farEnd(was)]; port != "" {
			is.ToPort = port
		}
		if is != was && id < s.Links[id].Reverse {
			e.unplug, e.plug = append(e.unplug, was), append(e.plug, is)
		}
	}
	return slices.DeleteFunc([]edit{e}, func(e edit) bool { return e.plug == nil })
}

// unplugAll returns the edit that takes out every cable between two devices.
func (s *sightings) unplugAll(st step) edit {
	var cables []api.Link
	for _, l := range s.Parallel(s.cabled[st]) {
		cables = append(cables, s.API(l))
	}
	return edit{unplug: cables}
}
