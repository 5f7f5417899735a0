package flowtrace

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// network has routers that answer with the least quote, and a peer beyond them.
type network struct {
	routers []netip.Addr
	skips   int    // so many of the first answers are not given
	own     []byte // a packet of the flow
	waiting [][]byte
	sent    [][]byte
	reached int // the peer
}

func (n *network) HearOwn() error     { n.waiting = [][]byte{n.own}; return nil }
func (n *network) HearReplies() error { n.waiting = nil; return nil }
func (n *network) FollowOwn() error   { return nil }
func (n *network) SeveralExits() bool { return false }
func (n *network) Close()             {}

func (n *network) Receive(wait time.Duration) (packet []byte) {
	if len(n.waiting) == 0 {
		time.Sleep(wait)
		return nil
	}
	packet, n.waiting = n.waiting[0], n.waiting[1:]
	return packet
}

func (n *network) Send(packet []byte) error {
	n.sent = append(n.sent, packet)
	ttl, size, ipv6 := int(packet[8]), 20, packet[0]>>4 == 6
	if ipv6 {
		ttl, size = int(packet[7]), 40
	}
	if ttl > len(n.routers) {
		n.reached++
		return nil
	}
	if n.skips--; n.skips >= 0 {
		return nil
	}
	header, icmp, from := make([]byte, size), make([]byte, 8), n.routers[ttl-1].AsSlice()
	if copy(header[size-2*len(from):], from); ipv6 {
		header[0], header[6], icmp[0] = 0x60, 58, 3
	} else {
		header[0], header[9], icmp[0] = 0x45, 1, 11
		binary.BigEndian.PutUint16(header[10:], ^sum(header))
	}
	n.waiting = append(n.waiting, slices.Concat(header, icmp, packet[:size+8]))
	return nil
}

func sum(b []byte) uint16 {
	total := 0
	for i, octet := range b {
		total += int(octet) << (8 * (1 - i%2))
	}
	return uint16((total-1)%0xffff + 1)
}

func addresses(texts ...string) (all []netip.Addr) {
	for _, text := range texts {
		all = append(all, netip.MustParseAddr(text))
	}
	return all
}

func TestATraceAsksAgainAndStopsAtTheLastSwitch(t *testing.T) {
	for _, proto := range []string{"tcp", "udp"} {
		all := addresses("192.0.2.1", "192.0.2.2", "198.51.100.1", "198.51.100.2", "198.51.100.3")
		n := &network{routers: all[2:], skips: 1}
		tuple := api.Tuple{Proto: proto, Src: all[0], Dst: all[1], SrcPort: 40000, DstPort: 22}
		// The topology has two more switches, which take no TTL.
		result, err := Trace(n, api.FlowTask{Tuple: tuple, Ask: 0b11111, Last: all[4:], Wait: time.Second})
		if err != nil || !slices.Equal(result.Path.Hops[:3], n.routers) || n.reached > 0 || len(n.sent) != 4 {
			t.Errorf("%s: %+v, %v, after %d probes, of which %d reached the peer", proto, result, err, len(n.sent), n.reached)
		}
	}
}

func TestNoProbeHasAChecksumThatAHostWouldTake(t *testing.T) {
	all := addresses("192.0.2.1", "192.0.2.2")
	for proto, checksumAt := range map[string]int{"tcp": 36, "udp": 26} {
		for port := range 1 << 16 { // which gives every sum
			tuple := api.Tuple{Proto: proto, Src: all[0], Dst: all[1], SrcPort: uint16(port), DstPort: 22}
			p := wire.Flow{Tuple: tuple}.Probe(3)
			pseudo := slices.Concat(p[12:20], []byte{0, p[9], 0, byte(len(p) - 20)}, p[20:])
			if sum(p[:20]) != 0xffff || sum(pseudo) == 0xffff || binary.BigEndian.Uint16(p[checksumAt:]) == 0 {
				t.Fatalf("%x", p)
			}
		}
	}
}

func TestAnIPv6TraceHasTheFlowsLabelOrSaysThatItLacksIt(t *testing.T) {
	all := addresses("2001:db8::1", "2001:db8::2", "2001:db8:1::1")
	tuple := api.Tuple{Proto: "tcp", Src: all[0], Dst: all[1], SrcPort: 40000, DstPort: 22}
	for label, own := range map[uint32][]byte{0xabcde: wire.Flow{Tuple: tuple, Label: 0xabcde}.Probe(64), 0: nil} {
		n := &network{routers: all[2:], own: own}
		result, err := Trace(n, api.FlowTask{Tuple: tuple, Ask: 1, Wait: time.Second})
		got := binary.BigEndian.Uint32(n.sent[0]) & 0xfffff
		if err != nil || got != label || result.Unlabelled != (own == nil) || result.Path.Hops[0] != all[2] {
			t.Errorf("%+v, %v, with the label %x", result, err, got)
		}
	}
}
