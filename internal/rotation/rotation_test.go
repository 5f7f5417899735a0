package rotation

import (
	"hash/crc32"
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
)

var ports = Ports{First: api.DefaultPort}

func host(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}) }

func TestEveryTupleComesOnceAPass(t *testing.T) {
	const all = SourcePorts * SinkPorts
	for _, start := range []uint32{0, 12345, math.MaxUint32 - 100} {
		seen := map[api.Tuple]bool{}
		for i := range uint32(all) {
			tuple := ports.Slot(host(1), host(2), start+i).Tuple
			if tuple.SrcPort-ports.First >= api.PortSpan || tuple.DstPort-ports.First >= SinkPorts {
				t.Fatalf("%v is outside the port range", tuple)
			}
			seen[tuple] = true
		}
		if len(seen) != all {
			t.Errorf("from window %d: %d five-tuples, want %d", start, len(seen), all)
		}
	}
}

func TestChosenRanges(t *testing.T) {
	src, _ := ParseRange("40000-40006", 10)
	dst, _ := ParseRange("53-55", 10)
	seen := map[api.Tuple]bool{}
	for w := range uint32(21) {
		tuple := Ports{First: 20000, Src: src, Dst: dst}.Slot(host(1), host(2), w).Tuple
		seen[tuple] = tuple.SrcPort-40000 < 7 && tuple.DstPort-53 < 3
	}
	if len(seen) != 21 || slices.Contains(slices.Collect(maps.Values(seen)), false) {
		t.Errorf("got %v, want the 21 five-tuples of the ranges", seen)
	}
	for _, text := range []string{"0", "9-8", "1-11", "x", "70000", "5-"} {
		if _, err := ParseRange(text, 10); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

// Real switches hash with CRCs, which are linear. Any eight bits of one must still take every value.
func TestOnePairCoversALinearHash(t *testing.T) {
	for shift := 0; shift <= 24; shift += 4 {
		seen := map[uint32]bool{}
		for w := range uint32(SourcePorts * SinkPorts) {
			tuple := ports.Slot(host(1), host(2), w).Tuple
			key := []byte{byte(tuple.SrcPort >> 8), byte(tuple.SrcPort), byte(tuple.DstPort >> 8), byte(tuple.DstPort)}
			seen[crc32.ChecksumIEEE(key)>>shift&0xff] = true
		}
		if len(seen) != 256 {
			t.Errorf("bits %d to %d reach %d of 256 paths", shift, shift+7, len(seen))
		}
	}
}

func TestOrderFollowsWeightsEvenly(t *testing.T) {
	var peers []Peer
	total := 0.0
	for i := range 200 {
		peers = append(peers, Peer{host(0), host(i + 1), float64(1 + i%5*3)})
		total += peers[i].Weight
	}
	var order Order
	last := make([]int, len(peers))
	for turn := 1; turn < 50000; turn++ {
		if turn%97 == 1 {
			order.Set(peers) // a new plan must not make anyone wait longer
		}
		i := order.Next()
		period := total / peers[i].Weight
		if gap := float64(turn - last[i]); gap > period*1.2+20 || last[i] > 0 && gap < period*0.8-20 {
			t.Fatalf("peer %d waited %v turns, want about %.0f", i, gap, period)
		}
		last[i] = turn
	}
}

func TestLengthsReachEveryBandAtTheirStatedMean(t *testing.T) {
	for _, largest := range []int{548, 1472, 8972} {
		const windows = 16000
		var probes, bytes, odd int
		tenths := map[int]int{}
		for w := range uint32(windows) {
			slot := ports.Slot(host(1), host(2), w)
			count, size := slot.Shape(64, largest)
			if size < 64 || size > largest || count*size > 65000 {
				t.Fatalf("%d probes of %d bytes", count, size)
			}
			probes, bytes, odd = probes+count, bytes+count*size, odd+size%2
			tenths[size*10/(largest+1)]++
		}
		for tenth := 1; tenth < 10; tenth++ {
			if tenths[tenth] < windows/500 {
				t.Errorf("up to %d bytes: %d windows in tenth %d", largest, tenths[tenth], tenth)
			}
		}
		count, size := Means(64, largest)
		if odd < windows*4/10 || math.Abs(count*windows/float64(probes)-1) > 0.02 || math.Abs(size*float64(probes)/float64(bytes)-1) > 0.04 {
			t.Errorf("up to %d bytes: %d odd, %d probes and %d bytes; the means are %.1f and %.1f", largest, odd, probes, bytes, count, size)
		}
	}
}

func TestAPinnedStreamKeepsItsTuple(t *testing.T) {
	for w := range uint32(SourcePorts * SinkPorts) {
		tuple := ports.Slot(host(1), host(2), w).Tuple
		if got := ports.Pinned(host(1), host(2), ports.Pin(tuple, uint16(w*31)), w).Tuple; got != tuple {
			t.Fatalf("got %v, want %v", got, tuple)
		}
	}
}
