package hostnet

import (
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
)

// Sighting is a sample of how packets from a peer come in. Routes out should agree with it.
type Sighting struct {
	src, dst netip.Addr
	tap      int     // the interface
	mac      [6]byte // that it came from
	routed   bool    // a router has lowered its TTL
	flooded  bool    // it was not for that interface's MAC address
}

// sight reads a packet, if it is UDP.
func sight(p *unix.Tpacket3Hdr, packet []byte) (s Sighting, ok bool) {
	from := (*unix.RawSockaddrLinklayer)(unsafe.Add(unsafe.Pointer(p), unix.SizeofTpacket3Hdr))
	switch {
	case len(packet) >= 20 && packet[0]>>4 == 4 && packet[9] == unix.IPPROTO_UDP:
		s = Sighting{src: netip.AddrFrom4([4]byte(packet[12:])), dst: netip.AddrFrom4([4]byte(packet[16:])), routed: lowered(packet[8])}
	case len(packet) >= 40 && packet[0]>>4 == 6 && packet[6] == unix.IPPROTO_UDP:
		s = Sighting{src: netip.AddrFrom16([16]byte(packet[8:])), dst: netip.AddrFrom16([16]byte(packet[24:])), routed: lowered(packet[7])}
	default:
		return s, false
	}
	s.tap, s.flooded = int(from.Ifindex), from.Pkttype != unix.PACKET_HOST
	if int(from.Halen) == len(s.mac) {
		s.mac = [6]byte(from.Addr[:])
	}
	return s, true
}

// lowered is false for a trace, which starts low.
func lowered(ttl uint8) bool { return ttl > wire.MaxDistance && ttl < wire.TTL }

func (s *Sighting) routedWithin(subnets []netip.Prefix) bool {
	return s.routed && slices.ContainsFunc(subnets, func(p netip.Prefix) bool { return p.Contains(s.src) })
}

// subnet is the peers that one of the host's own subnets takes for neighbours.
type subnet struct {
	src   netip.Addr
	index int
	peers []netip.Addr // sorted
	what  string
}

// exit is the taps under the interfaces by which a routed address sends to some peers.
type exit struct {
	taps []int
	what string
}

// compare holds the host's routes against where and how packets have arrived.
func (m *Monitor) compare(sightings []Sighting, r *Reading) {
	const flipped = 3 // a flip can turn one of the host's addresses into another, but seldom
	astray, now := 0, time.Now()
	for _, s := range sightings {
		m.heard[s.tap] = true
		m.gateways.sight(s, now)
		if taps, own := m.layout.taps[s.dst]; own && !s.flooded && !slices.Contains(taps, s.tap) {
			if astray++; astray > flipped {
				r.Misdelivered = "probes for " + s.dst.String() + " arrive by another interface than its own; if they share a subnet, set arp_ignore to 1 and arp_announce to 2"
			}
		}
		// A neighbour that does not answer may just be down, but not one that is heard through a router.
		m.routing.subnets = slices.DeleteFunc(m.routing.subnets, func(n subnet) bool {
			_, found := slices.BinarySearchFunc(n.peers, s.src, netip.Addr.Compare)
			if found && s.routed {
				what := s.src.String() + ", which is beyond a router but inside " + n.what + ","
				w := way{src: n.src, index: n.index, neighbours: []netip.Addr{s.src}, what: what}
				m.gateways.follow(append(slices.Clip(m.gateways.ways), w))
			}
			return found && s.routed
		})
	}
	for _, e := range m.routing.exits {
		if !slices.ContainsFunc(e.taps, func(tap int) bool { return m.heard[tap] }) {
			r.Detour = e.what + ", where no probe has arrived"
			break
		}
	}
}
