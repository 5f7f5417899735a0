// Package latency keeps the recent round trips between racks, in bounded memory. It does no I/O.
package latency

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// Figures cover the present period and the one before.
	period = 30 * time.Second
	// The pairs of racks share sampleBudget samples of two bytes, within these bounds for each.
	sampleBudget              = 32 << 20
	leastSamples, mostSamples = 4, 4096
	pooledSamples             = 1024 // for each rack
	// A sample is stored as its logarithm, in steps of 0.03%.
	stepsPerOctave = 2000
)

// Matrix is the round trips between the racks of one roster. It is safe for concurrent use.
type Matrix struct {
	Roster string // its version

	names    []string
	byNumber []int // from the roster's rack numbers, of which a rack has one for each address family
	byHost   map[topology.DeviceID]int
	depth    int // samples for each pair

	mu              sync.Mutex
	unanswered      uint64 // probes
	within, between Histogram
	rows            []*row // nil until a rack's agents have measured anything
}

// row is what one rack measured.
type row struct {
	pairs   []series
	samples []uint16 // the pairs' rings, one after another
	all     series   // to every other rack
	pooled  [pooledSamples]uint16
	unsaved Histogram
}

// series describes a ring of the latest samples. Its counts are for the present period and the one before.
type series struct {
	period               int32
	next                 uint16
	fresh                [2]uint16
	answered, unanswered [2]float32
}

// New returns an empty Matrix. A rack goes by the name of its ToR.
func New(t *topology.Topology, roster api.Roster) *Matrix {
	m := &Matrix{Roster: roster.Version, byHost: map[topology.DeviceID]int{}}
	index := map[topology.DeviceID]int{}
	for _, rack := range roster.Racks {
		tor := t.Links[t.Uplinks(rack[0])[0]].To
		if _, known := index[tor]; !known {
			index[tor], m.names = len(m.names), append(m.names, t.Devices[tor].Name)
		}
		m.byNumber = append(m.byNumber, index[tor])
		for _, address := range rack {
			host, _ := t.Owner(address)
			if _, known := m.byHost[host]; !known {
				m.byHost[host] = index[tor]
			}
		}
	}
	m.rows = make([]*row, len(m.names))
	m.depth = min(max(sampleBudget/max(1, len(m.names)*len(m.names)), leastSamples), mostSamples)
	return m
}

// Add takes the round trips of one heartbeat, whose rack numbers must be those of m.Roster.
func (m *Matrix) Add(host topology.DeviceID, trips []api.RoundTrips, now time.Duration) {
	from, known := m.byHost[host]
	if !known || len(trips) == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rows[from] == nil {
		m.rows[from] = &row{pairs: make([]series, len(m.names)), samples: make([]uint16, len(m.names)*m.depth)}
	}
	r := m.rows[from]
	for _, trip := range trips {
		if trip.Rack < 0 || trip.Rack >= len(m.byNumber) || trip.Answered < 0 || trip.Unanswered < 0 || trip.UnansweredProbes < 0 {
			continue
		}
		to := m.byNumber[trip.Rack]
		m.unanswered += uint64(trip.UnansweredProbes)
		r.pairs[to].add(r.samples[to*m.depth:][:m.depth], trip, now)
		if to != from {
			r.all.add(r.pooled[:], trip, now)
			m.between.add(trip.Micros)
			r.unsaved.add(trip.Micros)
		} else {
			m.within.add(trip.Micros)
		}
	}
}

// advance forgets what is older than the period before now's.
func (s *series) advance(now time.Duration) {
	switch p := int32(now / period); {
	case p == s.period+1:
		*s = series{p, s.next, [2]uint16{0, s.fresh[0]}, [2]float32{0, s.answered[0]}, [2]float32{0, s.unanswered[0]}}
	case p > s.period:
		*s = series{period: p}
	}
}

func (s *series) add(ring []uint16, trip api.RoundTrips, now time.Duration) {
	s.advance(now)
	s.answered[0] += float32(trip.Answered)
	s.unanswered[0] += float32(trip.Unanswered)
	for _, micros := range trip.Micros {
		ring[s.next] = uint16(math.Round(stepsPerOctave * math.Log2(float64(max(micros, 1)))))
		s.next, s.fresh[0] = (s.next+1)%uint16(len(ring)), min(s.fresh[0]+1, uint16(len(ring)))
	}
}

// summary returns false if nothing was lately measured.
func (s *series) summary(ring []uint16, now time.Duration) (l api.RackLatency, ok bool) {
	v := s.visits(now)
	if v.all == 0 {
		return l, false
	}
	l.Reached, l.Samples = 1-v.failing(), min(int(s.fresh[0]+s.fresh[1]), len(ring))
	if l.Samples > 0 {
		recent := slices.Concat(ring[s.next:], ring[:s.next])[len(ring)-l.Samples:]
		slices.Sort(recent)
		l.P50MS, l.P99MS = quantileMS(recent, 0.5), quantileMS(recent, 0.99)
	}
	return l, true
}

func quantileMS(sorted []uint16, q float64) float64 {
	sample := sorted[int(math.Ceil(q*float64(len(sorted))))-1]
	return math.Round(math.Exp2(float64(sample)/stepsPerOctave)) / 1000
}

// Rack finds a rack by its name, in any letter case.
func (m *Matrix) Rack(name string) (int, bool) {
	i := slices.IndexFunc(m.names, func(n string) bool { return strings.EqualFold(n, name) })
	return i, i >= 0
}

// Racks returns how many there are.
func (m *Matrix) Racks() int { return len(m.names) }

// Latency returns each rack's figures, and the pairs from the racks that rows chooses.
// states are those of api.AgentStatus, by host.
func (m *Matrix) Latency(rows func(from int) bool, states map[topology.DeviceID]string, now time.Duration) api.Latency {
	l := api.Latency{Racks: append([]string{}, m.names...), Pairs: []api.RackLatency{}, ByRack: []api.RackLatency{}}
	for from := range m.rows {
		m.addRow(&l, from, rows(from), now)
	}
	l.Reach = m.reach(states, now)
	m.mu.Lock()
	defer m.mu.Unlock()
	l.UnansweredProbes = m.unanswered
	return l
}

// addRow locks the matrix for one row only, so that heartbeats are not held up.
func (m *Matrix) addRow(l *api.Latency, from int, withPairs bool, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.rows[from]
	if r == nil {
		return
	}
	if all, ok := r.all.summary(r.pooled[:], now); ok {
		all.From, all.To = from, -1
		l.ByRack = append(l.ByRack, all)
	}
	for to := 0; withPairs && to < len(r.pairs); to++ {
		if pair, ok := r.pairs[to].summary(r.samples[to*m.depth:][:m.depth], now); ok {
			pair.From, pair.To = from, to
			l.Pairs = append(l.Pairs, pair)
		}
	}
}
