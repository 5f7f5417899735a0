package wire_test

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

var (
	key      = api.ProbeKey{1, 2, 3}
	ports    = rotation.Ports{First: api.DefaultPort}
	families = [][2]netip.Addr{
		{netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("198.18.7.4")},
		{netip.MustParseAddr("fd00::2"), netip.MustParseAddr("fd00:7::4")},
	}
)

func train(addrs [2]netip.Addr, window uint32, size, count int) (wire.Header, wire.Outgoing) {
	h := wire.Header{Closing: true, DSCP: 46, Count: uint8(count), Incarnation: 77, Window: window, PrevStart: 640, PrevCount: 64, Sent: 123456, Size: uint16(size)}
	slot := ports.Slot(addrs[0], addrs[1], window)
	return h, wire.Outgoing{Tuple: slot.Tuple, DSCP: h.DSCP, TTL: wire.TTL, Payload: wire.Train(nil, &h, &slot, &key), Segment: size}
}

func answer(addrs [2]netip.Addr) wire.Outgoing {
	body := wire.Answer{Vouch: wire.Left, Count: 64, Path: &wire.Path{Asked: 3, Hops: []netip.Addr{addrs[1], {}}}}
	payload := wire.Message(nil, wire.Header{Kind: wire.KindAnswer, Sent: 9}, addrs[0], addrs[1], &key, body)
	return wire.Outgoing{Tuple: ports.Message(addrs[0], addrs[1], 9), TTL: wire.TTL, Payload: payload}
}

func newReader() *wire.Reader { return &wire.Reader{Keys: []api.ProbeKey{{9}, key}, Ports: ports} }

func read(r *wire.Reader, packet []byte) (arrivals []wire.Arrival) {
	r.Rest()
	r.Read(packet, false, func(a *wire.Arrival) {
		arrivals = append(arrivals, *a)
		arrivals[len(arrivals)-1].Flips = slices.Clone(a.Flips)
	})
	return arrivals
}

// flip changes one bit of a packet, and returns what should be reported.
func flip(packet []byte, at int, bit uint8) api.Flip {
	packet[at] ^= 1 << bit
	f := api.Flip{Layer: "ip", Offset: at, Bit: bit, Value: packet[at] >> bit & 1, Count: 1}
	ipSize := 20
	if packet[0]>>4 == 6 {
		ipSize = 40
	}
	if at >= ipSize+8 {
		f.Layer, f.Offset = "payload", at-ipSize-8
	} else if at >= ipSize {
		f.Layer, f.Offset = "udp", at-ipSize
	}
	return f
}

func TestTrainsReadBackWholeAndSplit(t *testing.T) {
	for _, addrs := range families {
		for _, size := range []int{64, 65, 71, 128, 1452} {
			h, out := train(addrs, 5, size, 33)
			got := read(newReader(), wiretest.Whole(out, 3))
			if len(got) != 1 || got[0].Header != h || got[0].N != 33 || got[0].Tuple != out.Tuple || len(got[0].Flips) > 0 {
				t.Fatalf("size %d: whole train read as %+v", size, got)
			}
			for i, packet := range wiretest.Split(out, 3) {
				if got := read(newReader(), packet); len(got) != 1 || got[0].First != i || got[0].N != 1 || len(got[0].Flips) > 0 {
					t.Fatalf("size %d: probe %d read as %+v", size, i, got)
				}
			}
		}
	}
}

func TestEveryBitIsSentBothWays(t *testing.T) {
	_, out := train(families[0], 1, 256, 4)
	for i := range 256 {
		ones, zeros := byte(0), byte(0)
		for probe := range slices.Chunk(out.Payload, 256) {
			ones, zeros = ones|probe[i], zeros|^probe[i]
		}
		// Bit 0 of the index changes together with the polarity, so it takes two windows.
		if index := i%32 >= 29 && i < 64; ones&zeros != 0xff && !index {
			t.Errorf("byte %d: bits %08b are stuck", i, ^(ones & zeros))
		}
	}
}

func TestEverySingleFlipIsLocated(t *testing.T) {
	for _, addrs := range families {
		_, out := train(addrs, 9, 100, 8)
		probes := wiretest.Split(out, 3)
		// Bytes that the filter, the ledger or nobody looks at: version, protocol, TTL, IPv4 checksum.
		skip, ecn := []int{0, 8, 9, 10, 11}, byte(0x03)
		if addrs[0].Is6() {
			skip, ecn = []int{0, 6, 7}, 0x30
		}
		for _, clean := range [][]byte{probes[0], probes[5], wiretest.Whole(answer(addrs), 3)} {
			r := newReader()
			for range 100 {
				read(r, clean)
			}
			want := read(r, clean)[0]
			for n := range 8 * len(clean) {
				at, bit := n/8, uint8(n%8)
				if slices.Contains(skip, at) || at == 1 && ecn>>bit&1 == 1 {
					continue
				}
				for _, resum := range []bool{false, true} {
					packet := slices.Clone(clean)
					want.Flips = []api.Flip{flip(packet, at, bit)}
					if resum && want.Flips[0].Layer == "udp" && want.Flips[0].Offset >= 6 {
						continue
					} else if resum {
						wiretest.Resum(packet)
					}
					got := read(r, packet)
					if len(got) == 1 && got[0].TOS != want.TOS { // a train's Marks judge that byte
						got[0].Flips, got[0].TOS = wire.MarkFlips(addrs[0], want.TOS, got[0].TOS, 1), want.TOS
					}
					if len(got) != 1 || !reflect.DeepEqual(got[0], want) {
						t.Fatalf("%v: got %+v, want %+v", addrs[0], got, want)
					}
				}
			}
		}
	}
}

func TestSeveralFlipsAreLocated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 5000 {
		_, out := train(families[round%2], uint32(round), 64+16*random.IntN(3), 64)
		index := random.IntN(64)
		packet := wiretest.Split(out, 1)[index]
		payload := len(packet) - out.Segment
		bits := random.Perm(8 * out.Segment)[:2+random.IntN(3)]
		if round%3 == 0 { // the same bit in both copies of the header
			n := random.IntN(8 * 32)
			bits = []int{n, n + 8*32}
		}
		slices.Sort(bits)
		var want []api.Flip
		for _, n := range bits {
			want = append(want, flip(packet, payload+n/8, uint8(n%8)))
		}
		if got := read(newReader(), packet); len(got) != 1 || got[0].First != index || !slices.Equal(got[0].Flips, want) {
			t.Fatalf("round %d: got %+v, want probe %d with %+v", round, got, index, want)
		}
	}
}

func TestFlipInsideAMergedTrain(t *testing.T) {
	_, out := train(families[0], 3, 128, 10)
	packet := wiretest.Whole(out, 1)
	want := flip(packet, 28+4*128+70, 2)
	want.Offset = 70
	probes := 0
	for _, a := range read(newReader(), packet) {
		probes += a.N
		if (a.First == 4) != slices.Equal(a.Flips, []api.Flip{want}) || a.First != 4 && len(a.Flips) > 0 {
			t.Errorf("probe %d has flips %+v", a.First, a.Flips)
		}
	}
	if probes != 10 {
		t.Errorf("read %d probes, want 10", probes)
	}
}

func TestRemarkingIsNotAFlip(t *testing.T) {
	r := newReader()
	for window := range uint32(50) {
		_, out := train(families[0], window, 64, 4)
		out.DSCP ^= 8
		if got := read(r, wiretest.Whole(out, 1)); len(got[0].Flips) > 0 {
			t.Fatalf("window %d: %+v", window, got[0].Flips)
		}
	}
}

func TestASendersOwnFlowLabelsAreNotFlips(t *testing.T) {
	r := newReader()
	for window, label := range [][]byte{{0xc7, 0x31}, {0, 4}} {
		_, out := train(families[1], uint32(window), 64, 4)
		packet := wiretest.Whole(out, 1)
		copy(packet[2:], label)
		if got := read(r, packet); len(got[0].Flips) > 0 {
			t.Fatalf("label %x: %+v", label, got[0].Flips)
		}
	}
}

func TestStrangersAreStrays(t *testing.T) {
	_, out := train(families[0], 1, 64, 4)
	r := &wire.Reader{Keys: []api.ProbeKey{{7}}, Ports: ports}
	if got := read(r, wiretest.Whole(out, 1)); got != nil {
		t.Errorf("another key's probes read as %+v", got)
	}
	out.Tuple.Src = netip.MustParseAddr("198.18.200.77")
	if got := read(newReader(), wiretest.Whole(out, 1)); got != nil {
		t.Errorf("probes replayed from another address read as %+v", got)
	}
}

func TestReplies(t *testing.T) {
	for _, addrs := range families {
		tuple := ports.Slot(addrs[0], addrs[1], 1).Tuple
		router := addrs[1].Next()
		got, ok := wire.ParseReply(wiretest.TimeExceeded(router, wire.TraceProbe(tuple, 0, 3)))
		if want := (wire.Reply{From: router, Tuple: tuple, Distance: 3}); !ok || got != want {
			t.Errorf("got %+v, %v; want %+v", got, ok, want)
		}
	}
}

// Whatever is accepted must carry a header that was really signed, and an index within it.
func FuzzRead(f *testing.F) {
	signed := map[wire.Header]bool{}
	for _, addrs := range families {
		_, out := train(addrs, 1, 72, 3)
		for _, packet := range append(wiretest.Split(out, 1), wiretest.Whole(out, 1), wiretest.Whole(answer(addrs), 1)) {
			signed[read(newReader(), packet)[0].Header] = true
			f.Add(packet)
		}
		f.Add(wiretest.TimeExceeded(addrs[1], wire.TraceProbe(out.Tuple, 0, 2)))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if r, ok := wire.ParseReply(packet); ok && (r.Distance < 1 || r.Distance > wire.MaxDistance) {
			t.Fatalf("reply from distance %d", r.Distance)
		}
		for _, a := range read(newReader(), packet) {
			if !signed[a.Header] || a.Header.Kind == wire.KindProbe && a.First+a.N > int(a.Header.Count) {
				t.Fatalf("forged %+v", a)
			}
		}
	})
}

func TestNoAllocationPerTrain(t *testing.T) {
	h, out := train(families[0], 1, 128, 64)
	slot, r := ports.Slot(out.Tuple.Src, out.Tuple.Dst, 1), newReader()
	whole, one := wiretest.Whole(out, 1), wiretest.Split(out, 1)[3]
	if n := testing.AllocsPerRun(100, func() {
		wire.Train(out.Payload, &h, &slot, &key)
		r.Read(whole, true, func(*wire.Arrival) {})
		r.Read(one, false, func(*wire.Arrival) {})
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkTrain(b *testing.B) {
	h, out := train(families[0], 1, 128, 64)
	slot, r := ports.Slot(out.Tuple.Src, out.Tuple.Dst, 1), newReader()
	whole, one := wiretest.Whole(out, 1), wiretest.Split(out, 1)[3]
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			wire.Train(out.Payload, &h, &slot, &key)
		}
	})
	for name, packet := range map[string][]byte{"read-whole": whole, "read-one-probe": one} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r.Read(packet, false, func(*wire.Arrival) {})
			}
		})
	}
}

func TestAReplyMayNameItsIncomingInterface(t *testing.T) {
	for family, addrs := range families {
		router, port := addrs[1].Next(), addrs[1].Prev()
		reply := wiretest.TimeExceeded(router, wire.TraceProbe(ports.Slot(addrs[0], addrs[1], 1).Tuple, 0, 3))
		icmp := wire.Overhead(router) - 8
		reply = append(reply, make([]byte, icmp+8+128-len(reply))...)
		reply[icmp+5-family] = 32 >> family // the quote's length
		object := func(role byte) []byte {
			return slices.Concat([]byte{0, byte(12 + port.BitLen()/8), 2, role<<6 | 0x0c, 0, 0, 0, 7, 0, byte(1 + family), 0, 0}, port.AsSlice())
		}
		const incoming, outgoing = 0, 2
		for want, extension := range map[netip.Addr][]byte{
			port:   slices.Concat([]byte{0x20, 0, 0, 0}, object(outgoing), object(incoming)),
			router: slices.Concat([]byte{0x20, 0, 0, 0}, object(outgoing), object(incoming)[:13]),
		} {
			if got, ok := wire.ParseReply(slices.Concat(reply, extension)); !ok || got.From != want {
				t.Errorf("got %+v, want %v", got, want)
			}
		}
		named := append(object(incoming), 8, 's', 'w', 'p', '1', 0, 0, 0)
		named[1], named[3] = named[1]+8, named[3]|0x02
		if got, _ := wire.ParseReply(slices.Concat(reply, []byte{0x20, 0, 0, 0}, named)); got.From != router || got.Port != api.TagOf("swp1") {
			t.Errorf("with a name too: got %+v", got)
		}
	}
}

// A switch that drops long packets must not cut the conversation about them.
func TestAnswersStayShort(t *testing.T) {
	for family, most := range []int{300, 700} {
		addrs := families[family]
		path := &wire.Path{Asked: 0x7f, Hops: slices.Repeat(addrs[:1], 7), Age: 1 << 30}
		body := wire.Answer{Count: 128, Size: 9000, Sent: 1 << 30, Earlier: 255, Path: path, FollowUp: 4000}
		if got := len(wire.Message(nil, wire.Header{}, addrs[0], addrs[1], &key, body)) + wire.Overhead(addrs[0]); got >= most {
			t.Errorf("an answer of %d bytes", got)
		}
	}
}
