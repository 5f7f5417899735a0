package hostnet

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

func TestAMessageReachesASilentGatewaysLastAddress(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf(`ip route add %s via %s
			ip neigh add %[2]s dev eth0 lladdr 2:0:0:0:0:1 nud reachable`, f.far, f.gateway))
		_, read := monitor(t, f.own, f.far)
		sh(t, fmt.Sprintf("ip neigh replace %s dev eth0 nud failed", f.gateway))
		cable := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK, 0))
		defer unix.Close(cable)
		end := must.Get(netlink.LinkByName("swp0")).Attrs().Index
		must.Do(unix.Bind(cable, &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_ALL), Ifindex: end}))

		sockets := must.Get(OpenSockets(must.Get(Interfaces([]netip.Addr{f.own})), ports))
		defer sockets.Close()
		out := wire.Outgoing{Tuple: ports.Message(f.own, f.far, 0), Payload: make([]byte, 64), Via: read().Doubts[0].Last}
		must.Do(sockets.Send(out))
		want, frame := slices.Collect(out.Packets(new([]byte)))[0], make([]byte, 1500)
		eventually(t, "the frame", func() bool {
			n, _ := unix.Read(cable, frame)
			return n > 14 && slices.Equal(frame[:6], []byte{2, 0, 0, 0, 0, 1}) && slices.Equal(frame[14:n], want)
		})
	})
}
