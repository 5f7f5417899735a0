package hostnet

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// FlowSockets send probes on another program's five-tuple, and hear what concerns it. They take no port.
//
// Probes leave as whole frames, past the host's IP stack. So they make no entry in connection tracking,
// change none, and are not translated. None is sent while a switch's reply could disturb a socket.
type FlowSockets struct {
	tuple  api.Tuple
	packet int
	guard  *flowGuard
	route  flowRoute
	exit   flowExit // of the probes; it has no index until it is known
	latest flowExit // of the packet that Receive last returned
	buffer [1500]byte
}

// OpenFlow returns sockets that hear nothing until HearOwn or HearReplies is called.
func OpenFlow(t api.Tuple) (_ *FlowSockets, err error) {
	s := &FlowSockets{tuple: t, packet: -1}
	if s.guard, err = openFlowGuard(t); err != nil {
		return nil, err
	}
	if err = s.open(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *FlowSockets) open() (err error) {
	if err = s.guard.check(); err != nil {
		return err
	}
	if s.route, err = routeOf(s.tuple); err != nil {
		return fmt.Errorf("look up the route to %s: %w", s.tuple.Dst, err)
	}
	if s.packet, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err == nil {
		err = reject.attach(s.packet)
	}
	if err == nil {
		err = unix.Bind(s.packet, &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_ALL)})
	}
	if err != nil {
		return fmt.Errorf("listen with a packet socket: %w", err)
	}
	return nil
}

func familyOf(t api.Tuple) family {
	if t.Src.Is4() {
		return families[0]
	}
	return families[1]
}

// matching accepts the packets of a protocol that have the flow's ports at an offset from their IP header.
func (s *FlowSockets) matching(proto, portsAt uint32) program {
	const ip = 1<<32 - 0x100000 // SKF_NET_OFF
	f := familyOf(s.tuple)
	from, to := rotation.Range{First: s.tuple.SrcPort, Count: 1}, rotation.Range{First: s.tuple.DstPort, Count: 1}
	return when(extension(bpf.ExtProto), bpf.JumpEqual, f.etherType,
		when(byteAt(ip+f.protoAt), bpf.JumpEqual, proto, portIn(ip+portsAt, from, portIn(ip+portsAt+2, to, accept))))
}

// hear takes what a filter accepts. What is waiting is dropped.
func (s *FlowSockets) hear(filter program) error {
	_ = reject.attach(s.packet) // so that a busy flow cannot keep the queue from emptying
	for s.Receive(0) != nil {
		continue
	}
	return append(filter, reject...).attach(s.packet)
}

// HearOwn has Receive return packets that the flow itself sends. That of a VLAN comes from the VLAN's interface.
func (s *FlowSockets) HearOwn() error {
	own := s.matching(uint32(wire.Protocol(s.tuple)), familyOf(s.tuple).size)
	return s.hear(when(extension(bpf.ExtType), bpf.JumpEqual, unix.PACKET_OUTGOING,
		when(extension(bpf.ExtVLANTagPresent), bpf.JumpEqual, 0, own)))
}

// HearReplies has Receive return ICMP messages about the flow.
func (s *FlowSockets) HearReplies() error {
	f := familyOf(s.tuple)
	return s.hear(s.matching(f.icmp, 2*f.size+8))
}

// Receive returns a packet from its IP header on, or nil if none comes in time. It is valid until the next call.
func (s *FlowSockets) Receive(wait time.Duration) []byte {
	ready := []unix.PollFd{{Fd: int32(s.packet), Events: unix.POLLIN}}
	_, _ = unix.Poll(ready, int(max(wait, 0).Milliseconds())) // an interruption only ends the wait early
	n, from, err := unix.Recvfrom(s.packet, s.buffer[:], unix.MSG_DONTWAIT)
	link, ok := from.(*unix.SockaddrLinklayer)
	if err != nil || !ok {
		return nil
	}
	size := 0
	if link.Hatype == unix.ARPHRD_ETHER {
		size = min(ethernetSize, n)
	}
	s.latest = flowExit{link.Ifindex, s.buffer[:size]}
	return s.buffer[size:n]
}

// SeveralExits reports whether the host's route to the peer has more than one next hop.
// A socket may then choose by something other than its five-tuple.
func (s *FlowSockets) SeveralExits() bool { return s.route.several }

// FollowOwn has the probes leave as the packet that Receive has just returned did.
func (s *FlowSockets) FollowOwn() error {
	_, err := fabricLink(s.latest.index)
	if err == nil {
		s.exit = flowExit{s.latest.index, slices.Clone(s.latest.header)}
	}
	return err
}

// Send sends a whole IP packet towards the flow's peer.
func (s *FlowSockets) Send(packet []byte) (err error) {
	if err = s.guard.check(); err != nil { // the flow may have begun meanwhile
		return err
	}
	if s.exit.index == 0 {
		if s.exit, err = s.route.exit(s.tuple); err != nil {
			return err
		}
	}
	to := &unix.SockaddrLinklayer{Protocol: htons(uint16(familyOf(s.tuple).etherType)), Ifindex: s.exit.index}
	if err = unix.Sendto(s.packet, slices.Concat(s.exit.header, packet), unix.MSG_DONTWAIT, to); err != nil {
		return fmt.Errorf("send to %s: %w", s.tuple.Dst, err)
	}
	return nil
}

// Close waits for every CPU of the host.
func (s *FlowSockets) Close() {
	s.guard.close()
	unix.Close(s.packet)
}
