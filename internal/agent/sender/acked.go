package sender

import (
	"net/netip"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Acked counts an address's routine visits to peers beyond a router, and those of them that got no ack of their own.
type Acked struct{ Visits, Missed int }

// Misses reports whether there were visits, and at least one in n of them was missed.
func (a Acked) Misses(n int) bool { return a.Missed > 0 && a.Missed*n >= a.Visits }

const ackedStep = 100 * time.Millisecond

// ackedLog is the latest steps of time. It counts single acks, since a later one covers lost visits too.
type ackedLog [64]ackedSlot

// ackedSlot counts the visits that ended in one step, once their acks are due, and their acks as they come.
type ackedSlot struct {
	step         int64
	visits, acks int
}

func stepOf(at api.Instant) int64 { return int64(at.Sub(0) / ackedStep) }

// countAcked adds visits or acks at the time when those visits ended.
func (st *stream) countAcked(ended api.Instant, visits, acks int) {
	if st.pinned() || st.ttl == wire.TTL {
		return
	}
	log, step := &st.route.source.acked, stepOf(ended)
	slot := &log[uint64(step)%uint64(len(log))]
	if slot.step < step {
		*slot = ackedSlot{step: step}
	}
	if slot.step == step {
		slot.visits, slot.acks = slot.visits+visits, slot.acks+acks
	}
}

// Acked counts the visits that surely ended within a time. It remembers about 6 s.
func (s *Sender) Acked(own netip.Addr, from, until api.Instant) (sum Acked) {
	for _, slot := range &s.source(own).acked {
		if slot.step > stepOf(from) && slot.step < stepOf(until) {
			sum = Acked{sum.Visits + slot.visits, sum.Missed + max(slot.visits-slot.acks, 0)}
		}
	}
	return sum
}
