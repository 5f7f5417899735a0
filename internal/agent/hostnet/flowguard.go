package hostnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// flowGuard finds out whether the switches' replies about a five-tuple are sure to disturb no socket.
//
// The kernel hands a "time exceeded" to the socket that it quotes, after undoing any NAT. TCP ignores one with a
// sequence number that is not in flight. UDP ignores it unless the socket has asked for ICMP errors.
type flowGuard struct {
	tuple api.Tuple
	raw   int
}

// openFlowGuard fails unless the five-tuple's source is one of the host's addresses.
func openFlowGuard(t api.Tuple) (*flowGuard, error) {
	raw, err := openRaw(t.Src, nil)
	if err != nil {
		return nil, err
	}
	return &flowGuard{t, raw}, nil
}

func (g *flowGuard) close() { unix.Close(g.raw) }

// check returns why nothing may be sent now, or nil.
func (g *flowGuard) check() error {
	if g.tuple.Proto != "udp" {
		return nil
	}
	for _, family := range []int{unix.AF_INET, unix.AF_INET6} { // an IPv6 socket can carry IPv4
		sockets, err := udpSockets(family, g.tuple.SrcPort)
		if err != nil {
			return fmt.Errorf("its host does not show whether the switches' answers would disturb a socket: %w", err)
		}
		for _, s := range sockets {
			if err := s.disturbedBy(g.tuple); err != nil {
				return err
			}
		}
	}
	return g.checkUntranslated()
}

// checkUntranslated fails if NAT would take the replies to a socket that the host does not list under the five-tuple,
// such as a container's. Reading the table would take CAP_NET_ADMIN, so the host is sent a ShortReply instead.
func (g *flowGuard) checkUntranslated() error {
	_, self := sockaddr(netip.AddrPortFrom(g.tuple.Src, 0))
	switch err := unix.Sendto(g.raw, wire.Flow{Tuple: g.tuple}.ShortReply(), 0, self); {
	case errors.Is(err, unix.EPERM):
		return errors.New("its host translates it (NAT), or has a firewall that hides whether it does, " +
			"so the switches' answers could disturb a socket that the agent cannot see")
	case err != nil:
		return fmt.Errorf("find out whether its host translates it: %w", err)
	}
	return nil
}

// udpSocket is what the kernel shows of one. Its addresses are unspecified where any will do.
type udpSocket struct {
	own  netip.Addr
	peer netip.AddrPort
	// shown says that wantsErrors, or IP_RECVERR, is known, as from Linux 5.10 on. No kernel shows IPV6_RECVERR.
	shown, wantsErrors bool
}

// disturbedBy takes a five-tuple from the socket's port. Which interface the socket is bound to does not matter,
// nor whether another socket fits better: replies can come by any interface, and that socket can close.
func (s *udpSocket) disturbedBy(t api.Tuple) error {
	fits := func(a, b netip.Addr) bool { return a == b || a.IsUnspecified() && (a.Is6() || b.Is4()) }
	switch {
	case !fits(s.own, t.Src), s.peer.Port() != 0 && s.peer != netip.AddrPortFrom(t.Dst, t.DstPort):
		return nil
	case t.Src.Is6() || !s.shown:
		return errors.New("the kernel does not show whether its socket asks for ICMP errors, " +
			"so the switches' answers could disturb it")
	case s.wantsErrors:
		return errors.New("its socket asks for ICMP errors, so the switches' answers would disturb it")
	}
	return nil
}

// udpSockets lists the sockets of an address family that have a port.
func udpSockets(family int, port uint16) (sockets []udpSocket, err error) {
	const (
		querySize, messageSize = 56, 72 // struct inet_diag_req_v2 and inet_diag_msg
		sockopt, recvErr       = 22, 1  // INET_DIAG_SOCKOPT, and its first bit
	)
	query := make([]byte, querySize)
	copy(query, []byte{byte(family), unix.IPPROTO_UDP, 0, 0, 0xff, 0xff, 0xff, 0xff}) // in any state
	binary.BigEndian.PutUint16(query[8:], port)
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.AddRawData(query)
	replies, err := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	size := 16
	if family == unix.AF_INET {
		size = 4
	}
	for _, m := range slices.DeleteFunc(replies, func(m []byte) bool { return len(m) < messageSize }) {
		attributes, _ := nl.ParseRouteAttrAsMap(m[messageSize:])
		options := attributes[sockopt].Value
		sockets = append(sockets, udpSocket{
			own:   address(m[8:][:size]),
			peer:  netip.AddrPortFrom(address(m[24:][:size]), binary.BigEndian.Uint16(m[6:])),
			shown: len(options) > 0, wantsErrors: len(options) > 0 && options[0]&recvErr != 0,
		})
	}
	return sockets, err
}
