package lldp

import (
	"encoding/binary"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/api"
)

// A Listener reads the ports under some of a host's addresses. It is not safe for concurrent use.
type Listener struct{ ports []*port }

type port struct {
	fd      int
	heard   api.Neighbour
	expires time.Time
}

// Listen passes over the addresses and ports that it cannot read, since LLDP only gives names.
func Listen(addrs []netip.Addr) *Listener {
	l := &Listener{}
	for _, addr := range addrs {
		layout, err := hostnet.Interfaces([]netip.Addr{addr})
		if err != nil {
			continue
		}
		for _, d := range layout.Devices {
			if !d.Port || len(l.ports) == api.MaxNeighbours {
				continue
			}
			if fd, err := open(d.Index); err == nil {
				l.ports = append(l.ports, &port{fd: fd, heard: api.Neighbour{Addr: addr, Interface: d.Name}})
			}
		}
	}
	return l
}

func open(index int) (fd int, err error) {
	if fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return 0, err
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_LLDP))
	nearestBridge := unix.PacketMreq{
		Ifindex: int32(index), Type: unix.PACKET_MR_MULTICAST, Alen: 6, Address: [8]byte{0x01, 0x80, 0xc2, 0, 0, 0x0e},
	}
	if err = unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: index}); err == nil {
		err = unix.SetsockoptPacketMreq(fd, unix.SOL_PACKET, unix.PACKET_ADD_MEMBERSHIP, &nearestBridge)
	}
	if err != nil {
		unix.Close(fd)
	}
	return fd, err
}

// Neighbours reads what has arrived, and returns the latest on each port unless it has expired.
func (l *Listener) Neighbours(now time.Time) (heard []api.Neighbour) {
	const mostFrames = 64 // a flood must not keep it here
	var frame [1500]byte
	for _, p := range l.ports {
		for range mostFrames {
			n, err := unix.Read(p.fd, frame[:])
			if err != nil {
				break
			}
			if a, ok := parse(frame[:n]); ok {
				p.heard.Switch, p.heard.Port, p.expires = a.system, a.port, now.Add(a.lasts)
			}
		}
		if now.Before(p.expires) {
			heard = append(heard, p.heard)
		}
	}
	return heard
}

// Close releases the sockets.
func (l *Listener) Close() {
	for _, p := range l.ports {
		go unix.Close(p.fd) // it waits for every CPU
	}
}
