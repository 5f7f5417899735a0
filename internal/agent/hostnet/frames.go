package hostnet

import (
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
)

// sendVia sends whole frames to out.Via, and so needs no neighbour entry.
func (s *Sockets) sendVia(out wire.Outgoing) (err error) {
	if s.frames < 0 {
		if s.frames, err = packetSocket(); err != nil {
			return err
		}
	}
	to := &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_IP), Ifindex: out.Via.Index}
	if out.Tuple.Src.Is6() {
		to.Protocol = htons(unix.ETH_P_IPV6)
	}
	to.Halen = uint8(copy(to.Addr[:], out.Via.MAC[:]))
	for packet := range out.Packets(&s.packet) {
		if err := unix.Sendto(s.frames, packet, unix.MSG_DONTWAIT, to); err != nil {
			return err
		}
	}
	return nil
}
