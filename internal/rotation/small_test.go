package rotation

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
)

func numbered(n int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)}) }

func everyOther(own, hosts int) (all []Candidate) {
	for i := range hosts {
		if i != own {
			all = append(all, Candidate{Peer{numbered(own), numbered(i), 1}, i - own})
		}
	}
	return all
}

func TestEveryReceiverGetsAboutAsManyAsASenderMaps(t *testing.T) {
	const tuples = 32
	for _, hosts := range []int{2, 7, 64, 1000} {
		received, distinct := map[netip.Addr]int{}, map[api.Tuple]bool{}
		for own := range hosts {
			for _, five := range (Ports{First: api.DefaultPort}).SmallWheel(everyOther(own, hosts), tuples) {
				received[five.Dst]++
				distinct[five] = true
			}
		}
		for own := range hosts {
			if n := received[numbered(own)]; n < tuples-4 || n > tuples+4 {
				t.Errorf("host %d of %d receives %d", own, hosts, n)
			}
		}
		if len(distinct) != hosts*tuples {
			t.Errorf("%d hosts map %d five-tuples", hosts, len(distinct))
		}
	}
}

func TestAPeerThatLeavesTakesOnlyItsOwnFiveTuples(t *testing.T) {
	ports, all := Ports{First: api.DefaultPort}, everyOther(3, 100)
	before := ports.SmallWheel(all, 32)
	gone := before[5].Dst
	after := ports.SmallWheel(slices.DeleteFunc(all, func(c Candidate) bool { return c.Dst == gone }), 32)
	for _, five := range before {
		if slices.Contains(after, five) == (five.Dst == gone) {
			t.Errorf("%v, once %v has left", five, gone)
		}
	}
}

// A receiver that knows nothing of the small wheel rebuilds the same five-tuple.
func TestAMappedStreamIsAPinnedOne(t *testing.T) {
	ports := Ports{First: api.DefaultPort}
	for window := range uint32(SourcePorts * SinkPorts) {
		five := ports.Slot(numbered(1), numbered(2), window).Tuple
		id := ports.PinMapped(five, uint16(window))
		if ports.Pinned(five.Src, five.Dst, id, 9).Tuple != five || !ports.Mapped(id) || ports.Mapped(ports.Pin(five, 0xffff)) {
			t.Fatalf("%v has the id %x", five, id)
		}
	}
}
