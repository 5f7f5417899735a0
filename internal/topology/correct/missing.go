package correct

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// A cable is there once so many traces have crossed it, and some in each direction.
	crossingsToAdd = 4
	// Fewer will do if it is at the only leaf of their senders or receivers.
	crossingsAtLeaf = 2
	// It takes more where traces that mix two paths would look the same.
	crossingsUnmixed = 16
	// leastShare is the least that it carries, of the mean of its switch's other cables. Less comes of route changes.
	leastShare = 0.1
)

// missingCables finds the cables between switches that the topology lacks.
func missingCables(s *sightings) (edits []edit) {
	unlisted := s.stepsToStrangers()
	for st, at := range s.steps {
		if !s.Devices[st.from].Host && !s.joined(st.from, st.to) {
			unlisted[st] += len(at)
		}
	}
	crossings := map[step]int{}
	for st, n := range unlisted {
		crossings[st.eitherWay()] += n
	}
	for st, n := range inOrder(crossings, compareSteps) {
		bothWays := unlisted[st] > 0 && unlisted[st.reverse()] > 0
		atLeaf := s.leafTrunks[st] >= crossingsAtLeaf
		often := (bothWays && n >= crossingsToAdd || atLeaf) && s.isFairShare(n, st)
		if often && !s.needsNoCable(st) && !s.mayBeMixed(st, unlisted) {
			edits = append(edits, edit{plug: []api.Link{{
				FromDevice: s.name(st.from), FromPort: s.portOrUnknown(st),
				ToDevice: s.name(st.to), ToPort: s.portOrUnknown(st.reverse()),
			}}})
		}
	}
	return edits
}

// portOrUnknown returns the port of a cable that is about to be plugged.
// If the file has it, an earlier correction took it out.
func (s *sightings) portOrUnknown(st step) string {
	for _, l := range s.file.Devices[st.from].Out {
		listed := &s.file.Links[l]
		if listed.To == st.to && !isCabled(s.Topology, st.from, listed.FromPort) {
			return listed.FromPort
		}
	}
	return topology.UnknownPort(s.name(st.to))
}

// isFairShare compares the crossings of a cable with those of the other cables of the less busy of its switches.
func (s *sightings) isFairShare(crossings int, st step) bool {
	mean := func(d topology.DeviceID) float64 {
		sum := 0
		for other := range s.neighbours(d) {
			sum += len(s.steps[step{d, other}]) + len(s.steps[step{other, d}])
		}
		return float64(sum) / float64(max(len(s.Trunks(d)), 1))
	}
	return float64(crossings) >= leastShare*min(mean(st.from), mean(st.to))
}

// needsNoCable reports whether two switches can follow each other in traces without a cable between them.
// Leaves do so through a tunnel.
func (s *sightings) needsNoCable(st step) bool {
	return s.hasHosts(st.from) && s.hasHosts(st.to) || s.joinedUnseen(st.from, st.to)
}

// mayBeMixed reports whether a step may join the halves of two paths, as when switches spray packets or hash the TTL.
// Both paths are then in use, and in time their other halves are seen joined too.
func (s *sightings) mayBeMixed(st step, unlisted map[step]int) bool {
	if s.hasHosts(st.from) || s.hasHosts(st.to) {
		return false // all paths share their first switch and their last
	}
	if s.Devices[st.from].Tier > s.Devices[st.to].Tier {
		st = st.reverse()
	}
	crossings := func(st step) int { return unlisted[st] + unlisted[st.reverse()] }
	var began api.Instant // cables that were swapped a while ago were in use until then
	if seen := slices.Concat(s.steps[st], s.steps[st.reverse()]); len(seen) >= crossingsUnmixed {
		began = slices.Min(seen)
	}
	for sibling := range s.neighbours(st.to) {
		if !s.overOneLeaf(st.from, sibling) {
			continue
		}
		if crossings(st) < crossingsUnmixed {
			return true
		}
		for next := range s.neighbours(st.from) {
			bothInUse := min(s.lastBetween(st.from, next), s.lastBetween(sibling, st.to)) > began
			if bothInUse && crossings(step{sibling, next}) > 0 {
				return true
			}
		}
	}
	return false
}

// overOneLeaf reports whether paths from one leaf can climb to both of two switches.
func (s *sightings) overOneLeaf(a, b topology.DeviceID) bool {
	for id, d := range s.Devices {
		below := func(above topology.DeviceID) bool {
			return s.Distance(topology.DeviceID(id), above) == s.Devices[above].Tier-1
		}
		if d.Tier == 1 && s.Devices[a].Tier == s.Devices[b].Tier && below(a) && below(b) {
			return true
		}
	}
	return false
}
