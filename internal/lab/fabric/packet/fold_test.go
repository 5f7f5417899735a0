package packet

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// agentsTrain returns a train as an agent sends it.
func agentsTrain(count, size int) Packet {
	slot := rotation.Slot{
		Tuple:   api.Tuple{Src: netip.MustParseAddr("198.18.0.2"), Dst: netip.MustParseAddr("198.18.0.4"), Proto: "udp"},
		Pattern: rotation.Pattern{Word: 7, Seed: true},
	}
	header := wire.Header{Count: uint8(count), Size: uint16(size), Window: 9}
	return NewUDP(slot.Tuple, 0, wire.Train(nil, &header, &slot, new(api.ProbeKey)), size)
}

func refold(t *testing.T, p Packet) (length int) {
	t.Helper()
	fold := new(Folder).Fold([]byte("before"), &p)[len("before"):]
	if frame, ok := new(Folder).Unfold(fold); !ok || !bytes.Equal(frame, p.Frame) {
		t.Fatalf("a frame of %d packets came back changed", p.Count)
	}
	return len(fold)
}

func TestAnAgentsTrainFoldsToAboutOnePacket(t *testing.T) {
	for _, shape := range [][2]int{{128, 64}, {64, 67}, {2, 64}, {7, 1472}} {
		p := agentsTrain(shape[0], shape[1])
		if got, most := refold(t, p), p.Len(0)+32; got > most {
			t.Errorf("%d probes of %d bytes fold to %d bytes; want %d at most", shape[0], shape[1], got, most)
		}
	}
}

func TestAFoldKeepsEveryFlippedBitAndEverySlice(t *testing.T) {
	whole := agentsTrain(8, 70)
	for bit := range 8 * len(whole.payload()) {
		p := whole.Clone()
		p.payload()[bit/8] ^= 1 << (bit % 8)
		refold(t, p)
	}
	for from := range whole.Count {
		for to := from + 1; to <= whole.Count; to++ {
			refold(t, whole.Slice(from, to))
		}
	}
}

func TestUnfoldBearsAnyBytes(t *testing.T) {
	p, rng := agentsTrain(8, 70), rand.New(rand.NewPCG(1, 2))
	var f Folder
	fold := f.Fold(nil, &p)
	if _, ok := f.Unfold(fold[:20]); ok {
		t.Error("a fold without its first packet was accepted")
	}
	for range 2000 {
		damaged := bytes.Clone(fold[:1+rng.IntN(len(fold))])
		damaged[rng.IntN(min(len(damaged), 16))] = byte(rng.Uint32())
		f.Unfold(damaged)
	}
}

func BenchmarkFold(b *testing.B) {
	p := agentsTrain(128, 64)
	var f Folder
	for fold := []byte(nil); b.Loop(); {
		fold = f.Fold(fold[:0], &p)
	}
}
