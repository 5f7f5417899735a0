package sender

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// measuringHost keeps the IP length of each packet.
type measuringHost struct{ lengths []int }

func (*measuringHost) Now() api.Instant { return 1e6 }
func (*measuringHost) MaxSegments() int { return wire.MaxCount }

func (h *measuringHost) Send(out wire.Outgoing) error {
	for packet := range out.Packets(new([]byte)) {
		h.lengths = append(h.lengths, len(packet))
	}
	return nil
}

func TestATestKeepsToTheLengthsThatItIsAskedFor(t *testing.T) {
	src, dst := netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("198.18.1.2")
	ports := rotation.Ports{First: api.DefaultPort}
	for _, c := range []struct {
		burst                           api.Burst
		shortest, longest, leastLengths int
	}{
		{api.Burst{Band: uint8(rotation.Medium)}, 100, 299, 40},
		{api.Burst{Band: uint8(rotation.Long)}, 300, 1499, 40},
		{api.Burst{FullSize: true}, 1500, 1500, 1},
		{api.Burst{Size: 777}, 777, 777, 1},
		{api.Burst{Size: 1501}, 0, 0, 0},
	} {
		host := &measuringHost{}
		s := New(host, ports, 1)
		s.Assign(&api.Roster{Racks: [][]netip.Addr{{dst}}}, &api.Assignment{
			Keys: []api.ProbeKey{{1}}, MTU: 1500, Tick: 20 * time.Millisecond, Train: 64, Visit: 4,
			Sources: []api.Source{{Addr: src, Shares: []api.Share{{Rate: 36000}}}},
		}, host.Now())
		c.burst.Tuple, c.burst.Probes = ports.Slot(src, dst, 0).Tuple, 1000
		for window := range uint32(64) {
			if _, err := s.SendTest(c.burst, 1, window); err != nil {
				t.Fatal(err)
			}
		}
		slices.Sort(host.lengths)
		lengths := slices.Compact(host.lengths)
		if len(lengths) < c.leastLengths || len(lengths) > 0 && (lengths[0] < c.shortest || lengths[len(lengths)-1] > c.longest) {
			t.Errorf("%+v sent %v", c.burst, lengths)
		}
	}
}
