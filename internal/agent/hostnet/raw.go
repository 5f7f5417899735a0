package hostnet

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
)

// openRaw returns a socket that sends whole IP packets, and so can use a port that another program holds. It receives nothing.
func openRaw(addr netip.Addr, options []option) (int, error) {
	fd, err := bind(unix.SOCK_RAW, unix.IPPROTO_RAW, netip.AddrPortFrom(addr, 0), options)
	if err != nil {
		return -1, fmt.Errorf("open a raw socket on %s: %w", addr, err)
	}
	return fd, nil
}

// sendRaw sends a train one packet at a time.
func (s *Sockets) sendRaw(fd int, out wire.Outgoing) error {
	_, to := sockaddr(netip.AddrPortFrom(out.Tuple.Dst, 0))
	for packet := range out.Packets(&s.packet) {
		if err := unix.Sendto(fd, packet, 0, to); err != nil {
			return err
		}
	}
	return nil
}
