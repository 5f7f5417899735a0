package doctor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

func checkPacketSocket() Result {
	const check = "packet socket"
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if errors.Is(err, unix.EPERM) {
		return Result{check, Fail, "this process lacks CAP_NET_RAW", "run this with sudo; the systemd unit grants it to the agent"}
	} else if err != nil {
		return Result{check, Fail, err.Error(), "use a kernel with CONFIG_PACKET, and allow AF_PACKET in any sandbox"}
	}
	defer unix.Close(fd)
	if unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1) != nil {
		return Result{check, Fail, "the kernel lacks PACKET_IGNORE_OUTGOING", "use Linux 4.20 or later"}
	}
	return Result{check, OK, "CAP_NET_RAW is granted", ""}
}

func checkBuffers() Result {
	const (
		check  = "buffers"
		needed = 200 << 10 // the kernel's default
		ample  = 2 << 20
	)
	receive, send := sysctlInt("net/core/rmem_max"), sysctlInt("net/core/wmem_default")
	switch {
	case receive == 0 || send == 0:
		return Result{check, Skipped, "net.core's limits cannot be read from this network namespace", ""}
	case send < needed:
		return Result{check, Warn, fmt.Sprintf("net.core.wmem_default is %d, which a train may not fit", send), "sysctl -w net.core.wmem_default=212992"}
	case receive < needed:
		return Result{check, Warn, fmt.Sprintf("net.core.rmem_max is %d, so good probes may count as UDP receive errors", receive), fmt.Sprint("sysctl -w net.core.rmem_max=", ample)}
	}
	return Result{check, OK, fmt.Sprintf("net.core.rmem_max is %d and net.core.wmem_default %d", receive, send), ""}
}

// checkConntrack tries the effect, since the rules themselves take CAP_NET_ADMIN to read:
// it sends itself datagrams on new five-tuples in the probe range, and watches the table.
func checkConntrack(ports rotation.Ports) Result {
	const (
		check  = "conntrack"
		count  = "net/netfilter/nf_conntrack_count"
		tuples = 200
	)
	if sysctl(count) == "" {
		return Result{check, OK, "the kernel tracks no connections", ""}
	}
	port := ports.Messages() + 1 // in the range, but no agent uses it
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: int(port)})
	if err != nil {
		return Result{check, Skipped, err.Error(), ""}
	}
	defer conn.Close()
	payload := wire.Message(nil, wire.Header{}, netip.IPv4Unspecified(), netip.IPv4Unspecified(), new(api.ProbeKey), nil)
	before, subnet := sysctlInt(count), byte(1+rand.N(250))
	for i := range byte(tuples) {
		if _, err := conn.WriteToUDPAddrPort(payload, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 77, subnet, 1 + i}), port)); err != nil {
			return Result{check, Skipped, err.Error(), ""}
		}
	}
	if sysctlInt(count)-before >= tuples*3/4 {
		return Result{check, Fail, "probes are tracked, and their ever new five-tuples would fill the table",
			"systemctl start dropsight-notrack, or load deploy/notrack.nft with nft -f"}
	}
	return Result{check, OK, "probes are not tracked", ""}
}

// sysctl returns "" for a setting that this kernel or namespace does not have.
func sysctl(name string) string {
	value, _ := os.ReadFile("/proc/sys/" + name)
	return strings.TrimSpace(string(value))
}

func sysctlInt(name string) int {
	n, _ := strconv.Atoi(sysctl(name))
	return n
}
