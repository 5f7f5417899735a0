package locate

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// vouched is each address's latest tally. Without a topology, it is all that shows whether a finding is still watched.
type vouched map[netip.Addr]api.Tally

// pair reports whether a five-tuple's sender sent during v, and trains reached its receiver. It does so until any agent has sent a tally.
func (tallies vouched) pair(t api.Tuple, v interval.Interval) bool {
	busy := func(s api.Span) bool { return s.Trains > 0 && interval.Of(s.From, s.Until).Holds(v.Middle()) }
	return len(tallies) == 0 || slices.ContainsFunc(tallies[t.Src].Sent, busy) && slices.ContainsFunc(tallies[t.Dst].Heard, busy)
}

func (tallies vouched) take(fresh []api.Tally) {
	for _, t := range fresh {
		tallies[t.Addr] = t
	}
}
