package ledger

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
)

const hops = 3

var (
	probeKey = api.ProbeKey{1}
	families = [][2]netip.Addr{{id.Src, id.Dst}, {netip.MustParseAddr("fd00::2"), netip.MustParseAddr("fd00:7::4")}}
)

// receiver is a reader and a ledger, whose senders vouch for everything.
type receiver struct {
	*Ledger
	reader wire.Reader
	at     api.Instant
	latest map[netip.Addr]wire.Header
}

func newReceiver() *receiver {
	return &receiver{New(ports, 1), wire.Reader{Keys: []api.ProbeKey{probeKey}, Ports: ports}, begin, map[netip.Addr]wire.Header{}}
}

// train returns the next window between two addresses.
func (r *receiver) train(addrs [2]netip.Addr, dscp uint8, count, size int) wire.Outgoing {
	h, known := r.latest[addrs[0]]
	if known {
		h.Window, h.PrevStart, h.PrevCount = h.Window+1, h.Start(), h.Count
	}
	r.at = r.at.Add(step)
	h.DSCP, h.Count, h.Size, h.Sent = dscp, uint8(count), uint16(size), uint32(r.at)
	r.latest[addrs[0]] = h
	slot := h.Slot(ports, addrs[0], addrs[1])
	return wire.Outgoing{Tuple: slot.Tuple, DSCP: dscp, TTL: wire.TTL, Payload: wire.Train(nil, &h, &slot, &probeKey), Segment: size}
}

func (r *receiver) read(summed bool, packets ...[]byte) {
	r.reader.Rest()
	for _, packet := range packets {
		r.reader.Read(packet, summed, func(a *wire.Arrival) {
			if a.Header.Kind == wire.KindProbe {
				r.Probes(a, r.at)
			} else {
				r.Message(a, r.at)
			}
		})
	}
}

// verdict waits out the grace, and returns the probes lost and the flips.
func (r *receiver) verdict() (lost int, flips map[api.Flip]int) {
	flips = map[api.Flip]int{}
	for end := r.at.Add(Grace + time.Second); r.at < end; r.at = r.at.Add(10 * step) {
		out := r.Step(r.at)
		for _, ask := range out.Asks {
			h := r.latest[ask.Stream.Src]
			h.Window = ask.Window
			r.Answer(ask.Stream, &h, &wire.Answer{Vouch: wire.Left, Count: h.Count, Size: h.Size, Sent: h.Sent}, r.at)
		}
		for _, h := range out.Hits {
			if h.Kind == api.Loss {
				lost += h.Harmed
			}
			for _, f := range h.Flips {
				n := f.Count
				f.Count = 0
				flips[f] += n
			}
		}
	}
	return lost, flips
}

// shape is where a family keeps things.
type shape struct{ ip, proto, ttl, addrs int }

func shapeOf(addr netip.Addr) shape {
	if addr.Is4() {
		return shape{20, 9, 8, 12}
	}
	return shape{40, 6, 7, 8}
}

func (s shape) tos(p []byte) uint8 {
	if s.ip == 20 {
		return p[1]
	}
	return uint8(binary.BigEndian.Uint16(p) >> 4)
}

func (s shape) setTOS(p []byte, tos uint8) {
	if s.ip == 20 {
		p[1] = tos
		wiretest.ResumIP(p)
	} else {
		p[0], p[1] = p[0]&0xf0|tos>>4, p[1]&0x0f|tos<<4
	}
}

// diff returns the bits in which two packets differ, as far as both go.
func (s shape) diff(sent, got []byte) map[api.Flip]int {
	flips := map[api.Flip]int{}
	for at := range min(len(sent), len(got)) {
		f := api.Flip{Layer: "ip", Offset: at}
		if at >= s.ip+8 {
			f = api.Flip{Layer: "payload", Offset: at - s.ip - 8}
		} else if at >= s.ip {
			f = api.Flip{Layer: "udp", Offset: at - s.ip}
		}
		for f.Bit = 0; f.Bit < 8; f.Bit++ {
			if f.Value = got[at] >> f.Bit & 1; f.Value != sent[at]>>f.Bit&1 {
				flips[f] = 1
			}
		}
	}
	return flips
}

// healthy reports whether all that differs is on the limits page's list of what a healthy path does to a single probe.
func (s shape) healthy(sent, got []byte) bool {
	if len(sent) != len(got) || s.ip == 20 && !validIP(got) {
		return false
	}
	undone := slices.Clone(got)
	if detour := int(sent[s.ttl]) - int(got[s.ttl]); slices.Contains([]int{3, 5, 6, 7}, max(detour, -detour)) {
		undone[s.ttl] = sent[s.ttl]
	}
	from, to := s.tos(sent)>>2, s.tos(got)>>2
	standard := []uint8{0, 1, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38, 40, 44, 46, 48, 56}
	if diff := from ^ to; diff&(diff-1) != 0 && slices.Contains(standard, to) || from == 26 && to == 30 {
		to = from
	}
	ecn := s.tos(got) & 3
	if ecn == 3 {
		ecn = 0
	}
	s.setTOS(undone, to<<2|ecn)
	if sum := undone[s.ip+6:][:2]; s.ip == 20 && sum[0]|sum[1] == 0 {
		copy(sum, sent[s.ip+6:])
	}
	return bytes.Equal(undone, sent)
}

func validIP(p []byte) bool {
	resummed := slices.Clone(p)
	wiretest.ResumIP(resummed)
	return bytes.Equal(resummed, p)
}

// damages harm the bytes from one offset up to another. before is the packet before.
var damages = map[string]func(r *rand.Rand, p, before []byte, from, to int){
	"one bit": func(r *rand.Rand, p, _ []byte, from, _ int) { p[from] ^= 1 << r.IntN(8) },
	"scattered bits": func(r *rand.Rand, p, _ []byte, from, to int) {
		for range 2 + r.IntN(6) {
			p[from+r.IntN(to-from)] ^= 1 << r.IntN(8)
		}
	},
	"zeros":    func(_ *rand.Rand, p, _ []byte, from, to int) { clear(p[from:to]) },
	"ones":     func(_ *rand.Rand, p, _ []byte, from, to int) { copy(p[from:to], bytes.Repeat([]byte{0xff}, to-from)) },
	"shifted":  func(_ *rand.Rand, p, _ []byte, from, to int) { copy(p[from:to], p[from+1:]) },
	"reversed": func(_ *rand.Rand, p, _ []byte, from, to int) { slices.Reverse(p[from:to]) },
	"stale":    func(_ *rand.Rand, p, before []byte, from, to int) { copy(p[from:to], before[from:to]) },
	"inverted": func(_ *rand.Rand, p, _ []byte, from, to int) {
		for i := from; i < to; i++ {
			p[i] ^= 0xff
		}
	},
	"noise": func(r *rand.Rand, p, _ []byte, from, to int) {
		for i := from; i < to; i++ {
			p[i] = byte(r.Uint32())
		}
	},
	"swapped words": func(_ *rand.Rand, p, _ []byte, from, to int) {
		half := from + (to-from)/2
		copy(p[from:to], slices.Concat(p[half:to], p[from:half]))
	},
}

// resize cuts a packet short or makes it longer, with lengths to match.
func (s shape) resize(r *rand.Rand, p []byte) []byte {
	size := s.ip + 8 + r.IntN(3*(len(p)-s.ip-8))
	p = append(p, make([]byte, size)...)[:size]
	binary.BigEndian.PutUint16(p[s.ip+4:], uint16(size-s.ip))
	if s.ip == 20 {
		binary.BigEndian.PutUint16(p[2:], uint16(size))
	} else {
		binary.BigEndian.PutUint16(p[4:], uint16(size-s.ip))
	}
	return p
}

// resum mends the checksums, as a switch does that damages a packet before it computes them.
func (s shape) resum(p []byte) {
	version := p[0]
	p[0] = byte(s.ip/10+2) << 4
	wiretest.Resum(p)
	if p[0] = version; s.ip == 20 {
		wiretest.ResumIP(p)
	}
}

// legible reports whether a packet is still UDP, and has one whole copy of the probe's header with something to check it by.
func (s shape) legible(sent, got []byte, first bool) bool {
	same := func(from, to int) bool { return bytes.Equal(sent[from:to], got[from:to]) }
	at := s.ip + 8
	return len(got) >= at+wire.MinSize && same(s.proto, s.proto+1) &&
		(same(s.addrs, s.ip) && (same(at, at+32) || same(at+32, at+64)) || !first && same(at, at+32))
}

func TestEveryDamageIsReported(t *testing.T) {
	names := slices.Sorted(maps.Keys(damages))
	outcomes := map[string]int{}
	for round := range uint64(20000) {
		random := rand.New(rand.NewPCG(round, 26))
		addrs, r := families[round%2], newReceiver()
		s, dscp := shapeOf(addrs[0]), []uint8{0, 26}[random.IntN(2)]
		size := []int{64, 65, 71, 200, 1452}[random.IntN(5)]
		r.read(false, wiretest.Split(r.train(addrs, dscp, 8, size), hops)...)
		packets := wiretest.Split(r.train(addrs, dscp, 8, size), hops)
		index := random.IntN(len(packets))
		sent, got := packets[index], slices.Clone(packets[index])

		name := "resized"
		if kind := random.IntN(len(names) + 1); kind < len(names) {
			// Half of the damage falls on a whole field or block, and the rest anywhere.
			length := 1 << random.IntN(6)
			from := random.IntN(min(len(got), s.ip+8+[]int{0, wire.MinSize, size}[random.IntN(3)]))
			if random.IntN(2) == 0 && from >= s.ip+8 {
				from -= (from - s.ip - 8) % length
			}
			name = names[kind]
			damages[name](random, got, packets[max(0, index-1)], from, min(len(got), from+length))
		} else {
			got = s.resize(random, got)
		}
		summed := random.IntN(2) == 0
		if summed {
			s.resum(got)
		}
		packets[index] = got
		r.read(summed && random.IntN(2) == 0 && len(got) <= len(sent), packets...)
		lost, flips := r.verdict()

		truth, outcome := s.diff(sent, got), "flips"
		switch {
		case s.healthy(sent, got):
			if outcome = "exempt"; lost > 0 || len(flips) > 0 {
				t.Errorf("round %d, %s: %d lost and %v, for %v", round, name, lost, flips, truth)
			}
		case !s.legible(sent, got, index == 0):
			if lost > 0 {
				outcome = "loss"
			} else if len(flips) == 0 {
				t.Errorf("round %d, %s: nothing reported for %v", round, name, truth)
			}
		case lost > 0 || len(flips) == 0:
			t.Errorf("round %d, %s of probe %d: %d lost and %v, for %v", round, name, index, lost, flips, truth)
		default:
			for f := range flips {
				// A checksum's flips are told from the one that the header should now have, and a TTL's from its value on arrival.
				if truth[f] != flips[f] && !wire.InIPChecksum(addrs[0], f) && (f.Layer != "ip" || f.Offset != s.ttl) {
					t.Errorf("round %d, %s: %+v was invented, beside %v", round, name, f, truth)
					break
				}
			}
			for f := range truth {
				if f.Layer == "payload" && flips[f] != 1 {
					t.Errorf("round %d, %s: %+v is not among %v", round, name, f, flips)
					break
				}
			}
		}
		if outcomes[outcome]++; t.Failed() {
			return
		}
	}
	t.Log(outcomes)
}

func TestWhatAHealthyPathDoesIsNoFlip(t *testing.T) {
	for name, change := range map[string]func(s shape, p []byte, window, index int){
		"one bit re-marked":      func(s shape, p []byte, _, _ int) { s.setTOS(p, s.tos(p)^2<<2) },
		"re-marked on one path":  func(s shape, p []byte, window, _ int) { s.setTOS(p, s.tos(p)^uint8(window%8/7)<<3) },
		"re-marked from now on":  func(s shape, p []byte, window, i int) { s.setTOS(p, s.tos(p)^uint8(min(1, (16*window+i)/169))<<3) },
		"policed to best effort": func(s shape, p []byte, _, i int) { s.setTOS(p, s.tos(p)*uint8(min(1, (i+1)%5))) },
		"policed to AF33":        func(s shape, p []byte, _, i int) { s.setTOS(p, s.tos(p)|uint8(i%5/4)<<4) },
		"policed by one bit": func(s shape, p []byte, window, i int) {
			if s.tos(p) != 0 && i%(2+window) == 1 {
				s.setTOS(p, 24<<2)
			}
		},
		"made ECN-capable":                func(s shape, p []byte, _, _ int) { s.setTOS(p, s.tos(p)|2) },
		"marked as congested":             func(s shape, p []byte, _, i int) { s.setTOS(p, s.tos(p)|uint8(i%3/2*3)) },
		"a detour":                        func(s shape, p []byte, window, _ int) { p[s.ttl] -= uint8(window % 3); s.resum(p) },
		"re-marked, and mostly congested": func(s shape, p []byte, _, i int) { s.setTOS(p, 8<<2|uint8(min(1, i%3)*3)) },
		"a route that moves in mid-train": func(s shape, p []byte, window, i int) {
			if moves := window/2 + window%2*min(1, i/(1+(window+6)%15)); moves%2 == 1 {
				p[s.ttl] -= 2
				s.resum(p)
			}
		},
		"ECN-capable, and mostly congested": func(s shape, p []byte, _, i int) { s.setTOS(p, s.tos(p)|2|uint8(min(1, i%3))) },
		"ids of its own":                    func(s shape, p []byte, window, i int) { p[5-s.ip/40*2] = byte(77 + 16*window + i); s.resum(p) },
		"no UDP checksum":                   func(s shape, p []byte, _, _ int) { clear(p[s.ip+6:][:2-s.ip/40*2]) },
	} {
		for _, addrs := range families {
			r, s := newReceiver(), shapeOf(addrs[0])
			other := [2]netip.Addr{addrs[0].Next(), addrs[1]}
			for window := range 32 {
				for range 4 { // most hosts' probes are left alone
					r.read(false, wiretest.Split(r.train(other, 26, 16, 64), hops)...)
				}
				for i, packet := range wiretest.Split(r.train(addrs, 26, 16, 64), hops) {
					change(s, packet, window, i)
					r.read(false, packet)
				}
				ack := wire.Message(nil, wire.Header{Kind: wire.KindAck}, addrs[0], addrs[1], &probeKey, nil)
				packet := wiretest.Whole(wire.Outgoing{Tuple: ports.Message(addrs[0], addrs[1], 0), TTL: wire.TTL, Payload: ack}, hops)
				change(s, packet, window, 0)
				r.read(false, packet)
			}
			if lost, flips := r.verdict(); lost > 0 || len(flips) > 0 {
				t.Errorf("%s, from %v: %d lost, and %v", name, addrs[0], lost, flips)
			}
		}
	}
}

func TestAFlipOfTheDSCPIsReportedBesideRemarking(t *testing.T) {
	for _, addrs := range families {
		for _, mark := range []uint8{26, 24} {
			for _, bit := range []uint8{0, 1, 2, 5, 6, 7} {
				for _, index := range []int{0, 1, 7} {
					r, s := newReceiver(), shapeOf(addrs[0])
					packets := wiretest.Split(r.train(addrs, 26, 8, 64), hops)
					for _, p := range packets {
						s.setTOS(p, mark<<2)
					}
					marked := slices.Clone(packets[index])
					s.setTOS(packets[index], mark<<2^1<<bit)
					want := s.diff(marked[:2], packets[index])
					r.read(false, packets...)
					if _, flips := r.verdict(); !maps.Equal(flips, want) {
						t.Errorf("got %v, want %v", flips, want)
					}
				}
			}
		}
	}
}

func TestAFlippedTTLAccountsForItsBadChecksum(t *testing.T) {
	r := newReceiver()
	packets := wiretest.Split(r.train(families[0], 0, 8, 64), hops)
	packets[3][8] ^= 4
	r.read(false, packets...)
	if _, flips := r.verdict(); !maps.Equal(flips, map[api.Flip]int{{Layer: "ip", Offset: 8, Bit: 2}: 1}) {
		t.Errorf("got %v", flips)
	}
}

func TestAChecksumThatIsAlwaysStaleIsReported(t *testing.T) {
	r := newReceiver()
	for range 3 {
		for _, p := range wiretest.Split(r.train(families[0], 0, 8, 64), hops-1) {
			p[8]--
			r.read(true, p)
		}
	}
	if _, flips := r.verdict(); r.Counters.Corrupt != 24 || len(flips) == 0 {
		t.Errorf("%d of 24 probes are corrupt, with %v", r.Counters.Corrupt, flips)
	}
}
