package packet

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

var tuples = []api.Tuple{
	{Src: netip.MustParseAddr("198.18.0.2"), Dst: netip.MustParseAddr("198.18.1.4"), Proto: "udp", SrcPort: 29000, DstPort: FirstProbePort},
	{Src: netip.MustParseAddr("fd00::2"), Dst: netip.MustParseAddr("fd00::104"), Proto: "udp", SrcPort: 29000, DstPort: LastProbePort},
}

// sumOK verifies a transport checksum as a receiver would.
func sumOK(p Packet) bool {
	s := sum(p.Datagram())
	if p.IsUDP() || p.IPv6 {
		s += p.pseudoHeader(len(p.Datagram()))
	}
	return fold(s) == 0xffff
}

func TestSlicesAreWhatANICSends(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	for n := range 200 {
		tuple, segment, payload := tuples[n%2], 30+n, make([]byte, 500+7*n)
		_, _ = rng.Read(payload)
		train := NewUDP(tuple, 40, payload, segment)
		tail, total := train.Slice(1, train.Count), 0
		for i, want := range slices.Collect(slices.Chunk(payload, segment)) {
			p := train.Slice(i, i+1)
			if total += p.Bytes(); !bytes.Equal(p.payload(), want) || p.Len(0) != train.Len(i) || p.Tuple() != tuple || p.DSCP() != 10 ||
				!p.IsProbe() || !p.HeaderOK() || !sumOK(p) || !p.IPv6 && int(be.Uint16(p.ip[4:])) != i ||
				!bytes.Equal(p.Frame[:OffloadLen], make([]byte, OffloadLen)) {
				t.Fatalf("packet %d of %d is %x", i, train.Count, p.Frame)
			}
			if i > 0 && !bytes.Equal(tail.Slice(i-1, i).Frame, p.Frame) {
				t.Fatalf("packet %d differs when it is cut from a slice", i)
			}
		}
		if total != train.Bytes() {
			t.Fatalf("a train of %d bytes gave %d", train.Bytes(), total)
		}
	}
}

func TestLowerTTLNeitherBreaksNorMendsTheHeader(t *testing.T) {
	for id := range 1 << 16 {
		p := NewUDP(tuples[0], 0, nil, 0)
		be.PutUint16(p.ip[4:], uint16(id))
		p.sealHeader()
		broken := p.Clone()
		broken.Flip(fabric.Params{Field: "ip_id", Bit: id % 16})
		p.LowerTTL()
		broken.LowerTTL()
		if p.TTL() != initialTTL-1 || !p.HeaderOK() || broken.HeaderOK() {
			t.Fatalf("headers %x and %x", p.ip, broken.ip)
		}
	}
}

func TestFlip(t *testing.T) {
	for name, c := range map[string]struct {
		fabric.Params
		want  []byte
		sumOK bool
	}{
		"last byte":       {fabric.Params{Offset: new(-1), Bit: 7}, []byte{1, 0, 0, 0, 0x81}, false},
		"before start":    {fabric.Params{Offset: new(-6)}, nil, true},
		"stuck, same":     {fabric.Params{Offset: new(0), Mode: "stuck1"}, nil, true},
		"stuck, other":    {fabric.Params{Offset: new(0), Mode: "stuck0", Checksum: "recomputed"}, []byte{0, 0, 0, 0, 1}, true},
		"pair":            {fabric.Params{Offsets: []int{0, 2}, Mode: "neutral_pair"}, []byte{0, 0, 1, 0, 1}, true},
		"pair, same bits": {fabric.Params{Offsets: []int{0, 4}, Mode: "neutral_pair"}, nil, true},
		"pair, odd gap":   {fabric.Params{Offsets: []int{0, -2}, Mode: "neutral_pair"}, nil, true},
		"address":         {fabric.Params{Field: "ip_dst", Bit: 9, Checksum: "recomputed"}, []byte{1, 0, 0, 0, 1}, true},
		"checksum":        {fabric.Params{Field: "udp_checksum", Checksum: "recomputed"}, []byte{1, 0, 0, 0, 1}, false},
	} {
		for _, tuple := range tuples {
			p := NewUDP(tuple, 0, []byte{1, 0, 0, 0, 1}, 100)
			before := p.Clone()
			flips := p.Flip(c.Params)
			if c.want == nil && (flips != nil || !bytes.Equal(p.Frame, before.Frame)) ||
				c.want != nil && (flips == nil || !bytes.Equal(p.payload(), c.want)) || sumOK(p) != c.sumOK || !p.HeaderOK() {
				t.Errorf("%s: flips %+v gave %x", name, flips, p.ip)
			}
		}
	}
}

func TestTimeExceeded(t *testing.T) {
	for i, wantLen := range []int{56, 1280} {
		p := NewUDP(tuples[i], 0, make([]byte, 1400), 1400)
		reply := p.TimeExceeded(tuples[i].Dst.Next())
		from, to := reply.Addrs()
		if from != tuples[i].Dst.Next() || to != tuples[i].Src || reply.Len(0) != wantLen || !reply.IsICMPError() ||
			!reply.HeaderOK() || !sumOK(reply) || !bytes.HasPrefix(p.ip, reply.Datagram()[icmpLen:]) {
			t.Errorf("the reply is %x", reply.ip)
		}
	}
}
