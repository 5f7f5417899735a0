package hostnet

import (
	"hash/maphash"
	"time"

	"golang.org/x/sys/unix"
)

// overlapLasts is far longer than the kernel takes to hand over a tap's last block.
const overlapLasts = 20 * RingLag

// overlap is a tap that has been replaced, and may still hold arrivals.
// Its successor began to listen before it stopped, so some packets are in both. Their bytes tell which.
type overlap struct {
	old   *tap
	until time.Time
	seed  maphash.Seed
	// lead is how many more copies of each packet have come from the old tap than from its successor.
	lead map[uint64]int
}

func newOverlap(old *tap) *overlap {
	return &overlap{old: old, until: time.Now().Add(overlapLasts), seed: maphash.MakeSeed(), lead: map[uint64]int{}}
}

// packets yields what is waiting in either tap. A packet that is in both is yielded once.
func (o *overlap) packets(successor *tap, yield func(*unix.Tpacket3Hdr, []byte) bool) {
	for i, t := range [...]*tap{o.old, successor} {
		sign := 1 - 2*i
		for p, packet := range t.packets {
			key := maphash.Bytes(o.seed, packet)
			o.lead[key] += sign
			if o.lead[key]*sign > 0 && !yield(p, packet) {
				return
			}
		}
	}
}
