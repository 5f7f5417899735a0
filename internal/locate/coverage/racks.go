package coverage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// The loss between racks goes by the large wheel alone, which takes all of their paths alike. A pair of racks has only
// a few mapped five-tuples, and those get more probes or fewer because of what they lose.

const (
	rackSlot, rackWindow = 3 * time.Second, time.Minute
	// The window ends reportLag ago, by when most losses have been reported.
	reportLag = 2 * time.Second
)

// rackPair is the sending and the receiving rack, as the fabric numbers them.
type rackPair [2]int32

type rackLosses struct {
	fabric *route.Fabric
	names  []string  // of the ToRs
	tor    []int     // of each rack, in names
	under  [][]int32 // the racks of each ToR, one for each address family

	roster  *api.Roster
	numbers []int       // of each rack in the roster, or -1
	rates   [][]float32 // the latest Tally.Rates of any end of each rack
	sent    []api.Span  // the latest of each end

	first int64 // the first slot whose probes are known, or 0
	lost  map[int64]map[rackPair]float64
	// fastest is the most probes/s of each pair of ToRs since it began to lose. If the present rate counted,
	// the loss would rise when hosts stop.
	fastest map[[2]int]float64
}

func newRackLosses(f *route.Fabric) rackLosses {
	r := rackLosses{fabric: f, sent: make([]api.Span, len(f.Ends)), lost: map[int64]map[rackPair]float64{}}
	index := map[topology.DeviceID]int{}
	for _, d := range f.Switches {
		if f.Devices[d].Tier == 1 {
			index[d] = len(r.names)
			r.names = append(r.names, f.Devices[d].Name)
		}
	}
	r.under = make([][]int32, len(r.names))
	for id, rack := range f.Racks {
		tor := index[rack.Switches[0]]
		r.tor, r.under[tor] = append(r.tor, tor), append(r.under[tor], int32(id))
	}
	return r
}

// Roster says how agents number the racks.
func (m *Meter) Roster(roster *api.Roster) {
	r := &m.racks
	if r.roster != nil && r.roster.Version == roster.Version {
		return
	}
	r.roster, r.rates = roster, make([][]float32, len(r.tor))
	r.numbers = slices.Repeat([]int{-1}, len(r.tor))
	for number, addrs := range roster.Racks {
		for _, addr := range addrs {
			if end, ok := r.fabric.End(addr); ok {
				r.numbers[r.fabric.Ends[end].Rack] = number
				break
			}
		}
	}
}

func (r *rackLosses) hear(hb *api.Heartbeat) {
	for _, tally := range hb.Tallies {
		end, ok := r.fabric.End(tally.Addr)
		if !ok {
			continue
		}
		for _, span := range tally.Sent {
			if span.Trains > 0 {
				r.sent[end] = span
			}
		}
		sends := slices.ContainsFunc(tally.Rates, func(rate float32) bool { return rate > 0 })
		if sends && r.roster != nil && hb.Roster == r.roster.Version && len(tally.Rates) == len(r.roster.Racks) {
			r.rates[r.fabric.Ends[end].Rack] = tally.Rates
		}
	}
}

// lengthOf returns how many probes an end's trains of the large wheel have, or 0 if it has stopped.
func (r *rackLosses) lengthOf(end route.EndID, now api.Instant) float64 {
	span := &r.sent[end]
	if span.Trains == 0 || now.Sub(span.Until) > awayAfter {
		return 0
	}
	return float64(span.Probes) / float64(span.Trains)
}

// trainLength is the mean of lengthOf among the ends that send.
func (r *rackLosses) trainLength(now api.Instant) float64 {
	sum, senders := 0.0, 0.0
	for end := range route.EndID(len(r.sent)) {
		if length := r.lengthOf(end, now); length > 0 {
			sum, senders = sum+length, senders+1
		}
	}
	return sum / max(senders, 1)
}

func slotOf(at api.Instant) int64 { return int64(at) / rackSlot.Microseconds() }

func startOf(slot int64) api.Instant { return api.Instant(slot * rackSlot.Microseconds()) }

// Hit takes in a hit once, when it is final. A merged one is spread over its time.
func (m *Meter) Hit(h *row.Hit) {
	r := &m.racks
	src, fromKnown := r.fabric.End(h.Tuple.Src)
	dst, toKnown := r.fabric.End(h.Tuple.Dst)
	if h.Kind != api.Loss || h.Mapped || h.Retest || !fromKnown || !toKnown {
		return
	}
	pair, end := rackPair{r.fabric.Ends[src].Rack, r.fabric.Ends[dst].Rack}, max(h.At, h.Until)+1
	for slot := slotOf(max(h.At, end.Add(-2*rackWindow))); slot <= slotOf(end-1); slot++ {
		if r.lost[slot] == nil {
			r.lost[slot] = map[rackPair]float64{}
		}
		inSlot := min(end, startOf(slot+1)) - max(h.At, startOf(slot))
		r.lost[slot][pair] += float64(h.Harmed) * float64(inSlot) / float64(end-h.At)
	}
}

// read returns the names of the ToRs, and the last minute's loss between those that lost anything.
func (r *rackLosses) read(now api.Instant) ([]string, []api.RackLoss) {
	r.first = cmp.Or(r.first, slotOf(now)+1)
	end := slotOf(now.Add(-reportLag))
	first := max(r.first, end-int64(rackWindow/rackSlot))
	maps.DeleteFunc(r.lost, func(slot int64, _ map[rackPair]float64) bool { return slot < first })
	lost := map[[2]int]float64{}
	for slot := first; slot < end; slot++ {
		for pair, n := range r.lost[slot] {
			lost[[2]int{r.tor[pair[0]], r.tor[pair[1]]}] += n
		}
	}
	var loss []api.RackLoss
	fastest, seconds := make(map[[2]int]float64, len(lost)), startOf(end).Sub(startOf(first)).Seconds()
	for tors, n := range lost {
		fastest[tors] = max(r.fastest[tors], r.probeRate(tors[0], tors[1], now))
		sent := max(fastest[tors]*seconds, n, 1)
		loss = append(loss, api.RackLoss{From: tors[0], To: tors[1], Lost: int(math.Ceil(n)), Rate: n / sent})
	}
	r.fastest = fastest
	slices.SortFunc(loss, func(a, b api.RackLoss) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	return r.names, loss
}

// probeRate returns the large wheel's probes/s from one ToR's hosts to another's.
func (r *rackLosses) probeRate(fromTor, toTor int, now api.Instant) (rate float64) {
	for _, from := range r.under[fromTor] {
		if r.roster == nil || r.rates[from] == nil {
			continue
		}
		probes := 0.0 // in one train from each sender
		for _, end := range r.fabric.Racks[from].Ends {
			probes += r.lengthOf(end, now)
		}
		for _, to := range r.under[toTor] {
			if r.numbers[to] >= 0 {
				rate += probes * float64(r.rates[from][r.numbers[to]]) * r.peersIn(to, from == to, now)
			}
		}
	}
	return rate
}

// peersIn returns how many of a rack's ends a sender probes. Those that have stopped sending are not probed.
func (r *rackLosses) peersIn(rack int32, own bool, now api.Instant) (peers float64) {
	for _, end := range r.fabric.Racks[rack].Ends {
		if r.lengthOf(end, now) > 0 {
			peers++
		}
	}
	if own {
		return max(peers-1, 0)
	}
	return peers
}
