package ledger

import (
	"encoding/binary"
	"math/bits"
	"testing"

	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
)

func TestNoChecksumIsAFlipForBeingLeftOut(t *testing.T) {
	r, nearZero := newReceiver(), 0
	for range 3000 {
		for _, packet := range wiretest.Split(r.train(families[0], 0, 2, 64), hops) {
			if bits.OnesCount16(binary.BigEndian.Uint16(packet[26:])) <= 2 {
				nearZero++
			}
			clear(packet[26:28])
			r.read(false, packet)
		}
	}
	if _, flips := r.verdict(); len(flips) > 0 || nearZero == 0 {
		t.Errorf("of %d checksums with a bit or two: %v", nearZero, flips)
	}
}

func TestAFlipInAMergedHeaderCountsForEveryProbe(t *testing.T) {
	r := newReceiver()
	packet := wiretest.Whole(r.train(families[0], 0, 40, 64), hops)
	packet[20] ^= 16
	want := api.Flip{Layer: "udp", Bit: 4, Value: packet[20] >> 4 & 1}
	r.read(true, packet)
	if _, flips := r.verdict(); len(flips) != 1 || flips[want] != 40 || r.Counters.Corrupt != 40 {
		t.Errorf("%d corrupt, with %v", r.Counters.Corrupt, flips)
	}
}

func TestProbesOfAnOverlappingRangeOfPortsAreStrays(t *testing.T) {
	r := newReceiver()
	out := r.train(families[0], 0, 8, 64)
	out.Tuple.SrcPort, out.Tuple.DstPort = out.Tuple.SrcPort+328, out.Tuple.DstPort+328
	r.read(false, wiretest.Split(out, hops)...)
	if _, flips := r.verdict(); len(flips) > 0 || r.Counters != (api.Counters{}) {
		t.Errorf("counters %+v, and %v", r.Counters, flips)
	}
}
