package steer

import (
	"math"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Switches hash a few five-tuples unevenly, so equal rates would leave some links far below their need.
// Balancing gives each link a factor, and each five-tuple the product of its links' factors as its weight.
// A host's total stays as planned. Each iteration raises the factors of the links that still fall short.
const (
	iterations = 12
	damping    = 0.6
	// A five-tuple keeps between leastWeight and mostWeight times its sender's mean, so many paths cover each link.
	leastWeight, mostWeight = 0.25, 4
	// A weight is ordered if it differs from the last by this share.
	tolerance = 0.08
	// A step visits at most visitsPerStep five-tuples, so a round takes many steps in a large fleet.
	visitsPerStep = 20_000
	// A round is followed by a rest of its own length, and of at least leastRest.
	leastRest = time.Second
)

// balance is a round of balancing. Its sweeps over all five-tuples add up senders' weights and links' loads in turn,
// and the last one orders the weights.
type balance struct {
	needs       []float32 // probes/s, by link
	links       []linkBalance
	senders     []senderBalance // by device
	sweep       int             // 0 between rounds
	slot        int32           // the next to visit
	began, next api.Instant
}

const lastSweep = 2*iterations + 2

type linkBalance struct {
	factor, load float32
	// settled says that a known fault on it hides faint ones on the other links of its five-tuples.
	settled bool
}

type senderBalance struct{ weights, tuples float32 }

func newBalance(t *topology.Topology) balance {
	return balance{links: make([]linkBalance, len(t.Links)), senders: make([]senderBalance, len(t.Devices))}
}

// SetNeeds says how many mapped probes a second each link should carry at least.
func (s *Steer) SetNeeds(needs []float32) { s.balance.needs = needs }

func (s *Steer) continueBalance() {
	b := &s.balance
	if b.needs == nil || b.sweep == 0 && s.now < b.next {
		return
	}
	if b.sweep == 0 {
		b.begin(s.watch.Settled(), s.now)
	}
	for visits := 0; visits < visitsPerStep && b.sweep != 0; visits++ {
		if int(b.slot) >= s.tuples.Slots() {
			b.endSweep(s.now)
			continue
		}
		m, ok := s.tuples.Mapped(b.slot)
		switch {
		case !ok || m.Origin != api.OriginPlanned || m.Even == 0:
		case b.sweep == lastSweep:
			s.orderWeight(b.slot, &m)
		case b.sweep%2 == 1:
			b.senders[m.Src].weights += b.product(&m)
			b.senders[m.Src].tuples++
		default:
			b.addLoad(&m)
		}
		b.slot++
	}
}

func (b *balance) begin(settled []topology.LinkID, now api.Instant) {
	for l := range b.links {
		b.links[l] = linkBalance{factor: 1}
	}
	for _, l := range settled {
		b.links[l].settled = true
	}
	clear(b.senders)
	b.sweep, b.began = 1, now
}

func (b *balance) endSweep(now api.Instant) {
	b.slot = 0
	if b.sweep == lastSweep {
		b.sweep, b.next = 0, now.Add(max(now.Sub(b.began), leastRest))
		return
	}
	if b.sweep%2 == 0 {
		b.adjustFactors()
		clear(b.senders)
	}
	b.sweep++
}

func (b *balance) adjustFactors() {
	for l := range b.links {
		link := &b.links[l]
		if link.load > 0 {
			shortfall := min(float64(b.needs[l]/link.load), mostWeight)
			link.factor = min(max(link.factor*float32(math.Pow(shortfall, damping)), 1), mostWeight/leastWeight)
		}
		link.load = 0
	}
}

func (b *balance) crossesSettled(m *row.Mapped) bool {
	for _, l := range m.Path.Certain {
		if b.links[l].settled {
			return true
		}
	}
	return false
}

func (b *balance) product(m *row.Mapped) float32 {
	product := float32(1)
	if b.crossesSettled(m) {
		product = leastWeight
	}
	for _, l := range m.Path.Certain {
		product *= b.links[l].factor
	}
	return product
}

// weight returns a five-tuple's rate as a multiple of its sender's mean.
func (b *balance) weight(m *row.Mapped) float32 {
	sender := b.senders[m.Src]
	if sender.tuples == 0 { // it has begun since the last sweep
		return 1
	}
	return min(max(b.product(m)*sender.tuples/sender.weights, leastWeight), mostWeight)
}

// addLoad counts only the probes that could show a new fault.
func (b *balance) addLoad(m *row.Mapped) {
	if m.Dead || b.crossesSettled(m) {
		return
	}
	probes := m.Even * m.Probes * b.weight(m)
	for l, chance := range m.Path.Links {
		b.links[l].load += probes * float32(chance)
	}
}

func (s *Steer) orderWeight(slot int32, m *row.Mapped) {
	told, weight := s.orderedOf(slot, m), s.balance.weight(m)
	differs := func(other float32) bool { return max(weight-other, other-weight) > tolerance*weight }
	// The rate shows the weight in use, also after a lost order or under a new leader. A raised rate hides it.
	inUse := m.Rate / m.Even
	if !s.passed(raiseFor, told.raised) {
		inUse = told.weight
	}
	if differs(inUse) {
		told.weight = weight
		s.order(m, api.MapOrder{Weight: weight})
	}
}
