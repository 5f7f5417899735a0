package sender

import (
	"math"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// SmallWheel is the part of an own address's probes that the plan wants on mapped five-tuples.
type SmallWheel struct {
	Src    netip.Addr
	Tuples []api.Tuple
	Probes float64 // a second, on each
}

// SmallWheels returns those of the present plan, and a number that changes when they may have.
func (s *Sender) SmallWheels() ([]SmallWheel, uint64) { return s.smallWheels, s.assigned }

// SetMapped says how much of an own address's small wheel is in use. The large wheel sends the rest of the probes.
func (s *Sender) SetMapped(own netip.Addr, part float64) { s.source(own).mapped = part }

// planSmallWheels ends an Assign. The peers are those of s.peers, with their planned rates.
func (s *Sender) planSmallWheels(roster *api.Roster, peers []rotation.Peer) {
	s.assigned++
	s.smallWheels = nil
	m := s.plan.Mapping
	if m == nil {
		return
	}
	unable, weights := map[netip.Addr]bool{}, map[int]float64{}
	for _, addr := range m.Unable {
		unable[addr] = true
	}
	for _, d := range m.Distances {
		weights[d.Hops] = d.Weight
	}
	for _, f := range s.flows.open {
		f.visit.stream.route = s.streams[f.visit.stream.pair].route
	}
	planned := 0.0
	for i, st := range s.peers {
		st.maps = !unable[st.dst]
		planned += peers[i].Weight
	}
	for _, src := range s.plan.Sources {
		var candidates []rotation.Candidate
		rate, own := 0.0, position(roster, src.Addr)
		for i, st := range s.peers {
			if st.src != src.Addr || !st.maps || weights[st.route.Hops] <= 0 {
				continue
			}
			c := rotation.Candidate{Peer: peers[i], Offset: st.position - own}
			rate += c.Weight
			c.Weight *= weights[st.route.Hops]
			candidates = append(candidates, c)
		}
		tuples := s.ports.SmallWheel(candidates, max(m.Tuples, 0))
		probes := 0.0
		if len(tuples) > 0 {
			probes = m.Share * rate * (s.rate / planned) / float64(len(tuples))
		}
		s.smallWheels = append(s.smallWheels, SmallWheel{src.Addr, tuples, probes})
	}
}

// position counts the addresses before one in the roster.
func position(roster *api.Roster, addr netip.Addr) (n int) {
	for _, rack := range roster.Racks {
		if i := slices.Index(rack, addr); i >= 0 {
			return n + i
		}
		n += len(rack)
	}
	return n
}

// rackPositions returns the position of each rack's first address.
func rackPositions(roster *api.Roster) []int {
	first, n := make([]int, len(roster.Racks)), 0
	for i, rack := range roster.Racks {
		first[i] = n
		n += len(rack)
	}
	return first
}

// besideSmallWheel shortens a train of the large wheel by the small wheel's share.
func (s *Sender) besideSmallWheel(st *stream, count int) int {
	const least = 3 // so that one lost probe does not pass for a lost train
	if s.plan.Mapping == nil || !st.maps {
		return count
	}
	left := 1 - s.plan.Mapping.Share*st.route.source.mapped
	return max(int(math.Round(left*float64(count))), min(count, least))
}
