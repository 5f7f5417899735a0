package correct

import (
	"slices"

	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// swappedCables finds two listed cables that carry nothing, while two unlisted ones join their ends crosswise.
func swappedCables(s *sightings) (edits []edit) {
	var added []step
	for id := range topology.LinkID(len(s.Links)) {
		l := &s.Links[id]
		if !s.HostLink(id) && !s.fileJoins(l.From, l.To) && s.lastBetween(l.From, l.To) != 0 {
			added = append(added, step{l.From, l.To})
		}
	}
	absent := map[step]bool{}
	for _, one := range added {
		for _, other := range added {
			first, second := step{one.from, other.to}, step{other.from, one.to}
			if s.gaveWay(first, one) && s.gaveWay(second, other) {
				absent[first.eitherWay()] = true
			}
		}
	}
	for st := range inOrder(absent, compareSteps) {
		if s.joined(st.from, st.to) {
			edits = append(edits, s.unplugAll(st))
		}
	}
	return edits
}

func (s *sightings) fileJoins(a, b topology.DeviceID) bool {
	return slices.ContainsFunc(s.file.Trunks(a), func(l topology.LinkID) bool { return s.file.Links[l].To == b })
}

// gaveWay reports whether the file has a cable that no trace has crossed while many crossed another.
// It takes more of those if the listed one has been seen before.
func (s *sightings) gaveWay(listed, seen step) bool {
	const neverSeen, seenBefore = 4, 16
	last := s.lastBetween(listed.from, listed.to)
	since := s.steps[seen].countAfter(last) + s.steps[seen.reverse()].countAfter(last)
	return (last == 0 && since >= neverSeen || since >= seenBefore) && s.fileJoins(listed.from, listed.to)
}

// climbsToDeny is how many traces must climb past a shortcut.
const climbsToDeny = 2

// shortcuts finds the cables that no trace crosses, although each is the one shortest way between two racks,
// whose traffic climbs to a higher tier instead. No cable of a Clos fabric is like that, drained or not.
func shortcuts(s *sightings) (edits []edit) {
	climbs := map[step]int{}
	for i := range s.observed.Traces {
		trace := &s.observed.Traces[i]
		tier, longer := s.climbsAside(trace)
		if !longer {
			continue
		}
		for _, stage := range s.Stages(trace.Tuple.Src, trace.Tuple.Dst) {
			if st, sole := s.soleTrunk(stage); sole && s.lastBetween(st.from, st.to) == 0 && s.isBelow(st, tier) {
				climbs[st.eitherWay()]++
			}
		}
	}
	for st, n := range inOrder(climbs, compareSteps) {
		if n >= climbsToDeny && s.hasWorkingTrunk(st.from) && s.hasWorkingTrunk(st.to) {
			edits = append(edits, s.unplugAll(st))
		}
	}
	return edits
}

func (s *sightings) hasWorkingTrunk(d topology.DeviceID) bool {
	return slices.ContainsFunc(s.Trunks(d), func(l topology.LinkID) bool {
		return s.lastBetween(d, s.Links[l].To) != 0
	})
}

// climbsAside reports whether a trace climbs a cable that leads no nearer to its receiver, and the highest tier
// that it gets to.
func (s *sightings) climbsAside(trace *discover.Trace) (tier int, aside bool) {
	for i := 1; i < len(trace.Hops); i++ {
		from, fromKnown := s.switchAt(trace.Hops[i-1])
		to, toKnown := s.switchAt(trace.Hops[i])
		if !fromKnown || !toKnown || s.Devices[to].Tier <= s.Devices[from].Tier {
			continue
		}
		tier = max(tier, s.Devices[to].Tier)
		aside = aside || s.distanceTo(trace.Tuple.Dst, to) >= s.distanceTo(trace.Tuple.Dst, from) && s.joined(from, to)
	}
	return tier, aside
}

// soleTrunk returns the two switches that all links of a stage join, if they do.
func (s *sightings) soleTrunk(stage []topology.Crossing) (step, bool) {
	first := &s.Links[stage[0].Link]
	st := step{first.From, first.To}
	return st, !slices.ContainsFunc(stage, func(c topology.Crossing) bool {
		return s.HostLink(c.Link) || step{s.Links[c.Link].From, s.Links[c.Link].To} != st
	})
}

// isBelow reports whether a cable is below a tier, and is no peer link of an MLAG pair.
func (s *sightings) isBelow(st step, tier int) bool {
	shareHosts := slices.ContainsFunc(s.Devices[st.from].Out, func(l topology.LinkID) bool {
		return s.HostLink(l) && s.joined(s.Links[l].To, st.to)
	})
	return max(s.Devices[st.from].Tier, s.Devices[st.to].Tier) < tier && !shareHosts
}
