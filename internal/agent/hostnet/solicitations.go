package hostnet

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// solicitations reads ARP requests and neighbour solicitations before any firewall does. A router that keeps asking
// for an address gets no answer, and discards its probes, though the cable delivers. They are read only while acks are late.
type solicitations struct {
	fd     int // 0 unless open
	wanted time.Time
	asked  map[Pair]time.Time // by whom, for which of the host's addresses
}

// Offsets from the network header.
const (
	arpSender, arpTarget, arpLength = 14, 24, 28
	ndSender, ndTarget, ndLength    = 8, 48, 64
)

var onlySolicitations = program{
	bpf.LoadExtension{Num: bpf.ExtProto},
	bpf.JumpIf{Val: unix.ETH_P_ARP, SkipFalse: 2},
	bpf.LoadAbsolute{Off: 6, Size: 2},
	bpf.JumpIf{Val: 1, SkipTrue: 5, SkipFalse: 6}, // a request
	bpf.JumpIf{Val: unix.ETH_P_IPV6, SkipFalse: 5},
	bpf.LoadAbsolute{Off: 6, Size: 1},
	bpf.JumpIf{Val: unix.IPPROTO_ICMPV6, SkipFalse: 3},
	bpf.LoadAbsolute{Off: 40, Size: 1},
	bpf.JumpIf{Val: 135, SkipFalse: 1}, // a neighbour solicitation
	bpf.RetConstant{Val: ndLength},
	bpf.RetConstant{},
}

// unreached returns the addresses whose acks are late, and to which no router is seen to deliver.
func (m *Monitor) unreached(sightings []Sighting) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(m.addrs), func(addr netip.Addr) bool {
		return !slices.ContainsFunc(m.suspects, func(p Pair) bool { return p.Src == addr }) ||
			slices.ContainsFunc(sightings, func(s Sighting) bool { return s.dst == addr && (s.routed || m.gateways.legs(addr) == 0) })
	})
}

// repeated returns those of the addresses that somebody has asked for again within a few seconds.
func (s *solicitations) repeated(addrs []netip.Addr, now time.Time) (again []netip.Addr) {
	const linger, within = 10 * time.Second, 3 * time.Second
	if len(addrs) > 0 {
		s.wanted = now
		s.open()
	} else if now.Sub(s.wanted) > linger {
		s.close()
	}
	var packet [ndLength]byte
	for s.fd != 0 {
		n, err := unix.Read(s.fd, packet[:])
		if err != nil {
			break
		}
		var p Pair
		if n == ndLength && packet[0]>>4 == 6 {
			p = Pair{netip.AddrFrom16([16]byte(packet[ndSender:])), netip.AddrFrom16([16]byte(packet[ndTarget:]))}
		} else if n >= arpLength {
			p = Pair{netip.AddrFrom4([4]byte(packet[arpSender:])), netip.AddrFrom4([4]byte(packet[arpTarget:]))}
		}
		if !slices.Contains(addrs, p.Dst) {
			continue
		}
		// A request is read once for each device that it passes.
		if since := now.Sub(s.asked[p]); since > 0 && since < within && !slices.Contains(again, p.Dst) {
			again = append(again, p.Dst)
		}
		s.asked[p] = now
	}
	maps.DeleteFunc(s.asked, func(_ Pair, at time.Time) bool { return now.Sub(at) >= within })
	return again
}

// open does nothing if it fails. The next reading tries again.
func (s *solicitations) open() {
	if s.fd != 0 {
		return
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1) // it only saves time
	if onlySolicitations.attach(fd) != nil || unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_ALL)}) != nil {
		unix.Close(fd)
		return
	}
	s.fd, s.asked = fd, map[Pair]time.Time{}
}

func (s *solicitations) close() {
	if s.fd != 0 {
		go unix.Close(s.fd) // it waits for every CPU
		s.fd = 0
	}
}
