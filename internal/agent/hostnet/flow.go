package hostnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// FlowSockets send probes on another program's five-tuple, and hear what concerns it. They take no port.
type FlowSockets struct {
	tuple       api.Tuple
	raw, packet int
	buffer      [1500]byte
}

// OpenFlow returns sockets that hear nothing until HearOwn or HearReplies is called.
func OpenFlow(t api.Tuple) (*FlowSockets, error) {
	if t.Proto == "udp" && wantsErrors(t) {
		return nil, errors.New("its socket asks for ICMP errors, so the switches' answers would disturb it")
	}
	index, err := egressOf(t)
	if err != nil {
		return nil, fmt.Errorf("look up the route to %s: %w", t.Dst, err)
	}
	s := &FlowSockets{tuple: t}
	if s.raw, err = openRaw(t.Src, []option{{unix.SOL_SOCKET, unix.SO_BINDTODEVICE, index}}); err != nil {
		return nil, err
	}
	if s.packet, err = packetSocket(); err != nil {
		unix.Close(s.raw)
		return nil, err
	}
	if err = reject.attach(s.packet); err == nil {
		err = unix.Bind(s.packet, &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_ALL)})
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("listen with a packet socket: %w", err)
	}
	return s, nil
}

// egressOf returns the interface by which the host routes a five-tuple. A raw socket would be routed without the ports.
func egressOf(t api.Tuple) (int, error) {
	family, _ := sockaddr(netip.AddrPortFrom(t.Dst, 0))
	bits := uint8(t.Dst.BitLen())
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, 0)
	request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: uint8(family), Dst_len: bits, Src_len: bits}})
	request.AddData(nl.NewRtAttr(unix.RTA_DST, t.Dst.AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_SRC, t.Src.AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_IP_PROTO, []byte{wire.Protocol(t)}))
	request.AddData(nl.NewRtAttr(unix.RTA_SPORT, nl.BEUint16Attr(t.SrcPort)))
	request.AddData(nl.NewRtAttr(unix.RTA_DPORT, nl.BEUint16Attr(t.DstPort)))
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE)
	if err != nil {
		return 0, err
	}
	for _, reply := range replies {
		if hops := parseRoute(reply).hops; len(hops) > 0 {
			return hops[0].index, nil
		}
	}
	return 0, errors.New("it has no interface")
}

// wantsErrors reports whether the UDP socket that would get a five-tuple's ICMP errors is known to have IP_RECVERR.
// Any other ignores "time exceeded". Linux tells from 5.10 on, and only for IPv4.
func wantsErrors(t api.Tuple) bool {
	const sockopt, recvErr, messageSize = 22, 1, 72 // INET_DIAG_SOCKOPT, its first bit, and struct inet_diag_msg
	if !t.Src.Is4() {
		return false
	}
	// This is struct inet_diag_req_v2. UDP looks the socket up as for an arriving packet, so the peer comes first.
	query := append([]byte{unix.AF_INET, unix.IPPROTO_UDP, 0, 0}, 0xff, 0xff, 0xff, 0xff)
	query = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(query, t.DstPort), t.SrcPort)
	query = slices.Concat(query, t.Dst.AsSlice(), make([]byte, 12), t.Src.AsSlice(), make([]byte, 12+4))
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(append(query, slices.Repeat([]byte{0xff}, 8)...))          // no cookie
	replies, _ := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY) // it fails if there is no socket
	return slices.ContainsFunc(replies, func(reply []byte) bool {
		attributes, _ := nl.ParseRouteAttrAsMap(reply[min(messageSize, len(reply)):])
		options := attributes[sockopt].Value
		return len(options) > 0 && options[0]&recvErr != 0
	})
}

func (s *FlowSockets) family() family {
	if s.tuple.Src.Is4() {
		return families[0]
	}
	return families[1]
}

// hear takes the packets of a protocol that have the flow's ports at an offset. What is waiting is dropped.
func (s *FlowSockets) hear(proto, portsAt uint32) error {
	f := s.family()
	from, to := rotation.Range{First: s.tuple.SrcPort, Count: 1}, rotation.Range{First: s.tuple.DstPort, Count: 1}
	filter := when(extension(bpf.ExtProto), bpf.JumpEqual, f.etherType,
		when(byteAt(f.protoAt), bpf.JumpEqual, proto, portIn(portsAt, from, portIn(portsAt+2, to, accept))))
	_ = reject.attach(s.packet) // so that a busy flow cannot keep the queue from emptying
	for s.Receive(0) != nil {
		continue
	}
	return append(filter, reject...).attach(s.packet)
}

// HearOwn has Receive return packets that the flow itself sends.
func (s *FlowSockets) HearOwn() error { return s.hear(uint32(wire.Protocol(s.tuple)), s.family().size) }

// HearReplies has Receive return ICMP messages about the flow.
func (s *FlowSockets) HearReplies() error { return s.hear(s.family().icmp, 2*s.family().size+8) }

// Receive returns a packet from its IP header on, or nil if none comes in time. It is valid until the next call.
func (s *FlowSockets) Receive(wait time.Duration) []byte {
	ready := []unix.PollFd{{Fd: int32(s.packet), Events: unix.POLLIN}}
	_, _ = unix.Poll(ready, int(max(wait, 0).Milliseconds())) // an interruption only ends the wait early
	n, _, err := unix.Recvfrom(s.packet, s.buffer[:], unix.MSG_DONTWAIT)
	if err != nil {
		return nil
	}
	return s.buffer[:n]
}

// Send sends a whole IP packet to the flow's peer.
func (s *FlowSockets) Send(packet []byte) error {
	_, to := sockaddr(netip.AddrPortFrom(s.tuple.Dst, 0))
	return unix.Sendto(s.raw, packet, 0, to)
}

// Close waits for every CPU of the host.
func (s *FlowSockets) Close() {
	unix.Close(s.raw)
	unix.Close(s.packet)
}
