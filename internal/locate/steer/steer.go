// Package steer tells agents how to probe their mapped five-tuples. It does no I/O.
//
// Orders only change rates, add five-tuples and ask for traces. Agents report what they then sent,
// so an order that is lost or refused costs time, and never makes a row wrong.
package steer

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

// Watch says where probes are needed, and where they are wasted. A *watch.Watch is one.
type Watch interface {
	Suspects() []watch.Suspect
	Settled() []topology.LinkID
	Explains(*row.Hit) bool
}

// Orders are what one step wants of the agents.
type Orders struct {
	For map[topology.DeviceID][]api.MapOrder
	// Wake are the hosts that should send a heartbeat now, in order. The others' orders can wait for their next.
	Wake []topology.DeviceID
}

// Steer is not safe for concurrent use.
type Steer struct {
	tuples row.Map
	watch  Watch
	now    api.Instant

	ordered   []ordered     // by slot
	looked    []api.Instant // by link: when its five-tuples were last given orders for its being suspect
	woken     []api.Instant // by device
	balance   balance
	adoptions adoptions

	orders map[topology.DeviceID][]api.MapOrder
	wake   map[topology.DeviceID]bool
}

// ordered is what a five-tuple's sender has been told.
type ordered struct {
	src    topology.DeviceID
	id     api.MapID
	raised api.Instant // when its higher rate ends
	traced api.Instant // when a trace was last asked for
	weight float32     // 0 if none has been ordered
}

// New returns a Steer that balances nothing until SetNeeds is called.
func New(t *topology.Topology, tuples row.Map, w Watch) *Steer {
	return &Steer{
		tuples: tuples, watch: w,
		looked: make([]api.Instant, len(t.Links)), woken: make([]api.Instant, len(t.Devices)),
		balance: newBalance(t), adoptions: newAdoptions(t),
		orders: map[topology.DeviceID][]api.MapOrder{}, wake: map[topology.DeviceID]bool{},
	}
}

// Step returns the orders that have become due. doubted are the slots whose paths have to be traced again.
func (s *Steer) Step(now api.Instant, doubted []int32) Orders {
	s.now = now
	for _, slot := range doubted {
		if m, ok := s.tuples.Mapped(slot); ok {
			s.orderedOf(slot, &m).traced = now
			s.orderNow(&m, api.MapOrder{Trace: api.TraceUnknown})
		}
	}
	for _, suspect := range s.watch.Suspects() {
		s.examine(suspect)
	}
	s.continueBalance()
	s.adoptions.forget(now)

	orders := Orders{For: s.orders, Wake: slices.Sorted(maps.Keys(s.wake))}
	for _, host := range orders.Wake {
		s.woken[host] = now
	}
	s.orders = map[topology.DeviceID][]api.MapOrder{}
	clear(s.wake)
	return orders
}

func (s *Steer) orderedOf(slot int32, m *row.Mapped) *ordered {
	if lacking := int(slot) + 1 - len(s.ordered); lacking > 0 {
		s.ordered = append(s.ordered, make([]ordered, lacking)...)
	}
	told := &s.ordered[slot]
	if told.src != m.Src || told.id != m.ID {
		*told = ordered{src: m.Src, id: m.ID}
	}
	return told
}

func (s *Steer) order(m *row.Mapped, o api.MapOrder) {
	o.ID = m.ID
	s.orders[m.Src] = append(s.orders[m.Src], o)
}

func (s *Steer) orderNow(m *row.Mapped, o api.MapOrder) {
	s.order(m, o)
	s.wake[m.Src] = true
}

func (s *Steer) passed(d time.Duration, since api.Instant) bool { return s.now.Sub(since) >= d }
