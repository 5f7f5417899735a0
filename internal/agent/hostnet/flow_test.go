package hostnet

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/flowtrace"
	"dropsight/internal/api"
	"dropsight/internal/must"
)

// flowRig is a host, in which the test runs, with a router and a peer beyond that. Both hosts track connections.
type flowRig struct {
	*testing.T
	host, router, peer netns.NsHandle
	words              *strings.Replacer
	ipv6               bool
}

func eachFlowRig(t *testing.T, test func(*flowRig)) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	for name, words := range map[string][]string{
		"IPv4": {"NEAR", "198.18.0.", "SIDE", "198.18.2.", "FAR", "198.18.1.", "LEN", "24", "ANY", "0.0.0.0/0", "IP", "ip"},
		"IPv6": {"NEAR", "fd00::", "SIDE", "fd02::", "FAR", "fd01::", "LEN", "64 nodad", "ANY", "::/0", "IP", "ip6"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &flowRig{T: t, ipv6: name == "IPv6"}
			for _, ns := range []*netns.NsHandle{&r.peer, &r.router, &r.host} {
				isolate(t)
				*ns = must.Get(netns.Get())
				defer ns.Close()
			}
			path := func(ns netns.NsHandle) string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns) }
			r.words = strings.NewReplacer(append(words, "HOST", path(r.host), "PEER", path(r.peer))...)
			r.sh(r.router, `ip link add swp0 address 2:0:0:0:0:1 up type veth peer eth0 netns HOST
				ip link add swp1 up type veth peer eth0 address 2:0:0:0:0:2 netns PEER
				ip addr add NEAR1/LEN dev swp0; ip addr add FAR1/LEN dev swp1
				ip neigh add FAR2 dev swp1 lladdr 2:0:0:0:0:2
				cd /proc/sys/net; echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding
				echo 0 | tee ipv4/icmp_ratelimit ipv6/icmp/ratelimit`)
			const start = `ip link set lo up; ip link set eth0 up; ip addr add NET2/LEN dev eth0; ip route add ANY via NET1
				nft 'table inet t { chain c { type filter hook input priority 0; ct state related accept; }; }'`
			r.sh(r.peer, strings.ReplaceAll(start, "NET", "FAR"))
			r.sh(r.host, strings.ReplaceAll(start, "NET", "NEAR")+`
				ip neigh add NEAR1 dev eth0 lladdr 2:0:0:0:0:1 nud stale
				nft 'table IP nat { chain out { type nat hook output priority -100; udp dport 1053 dnat to FAR2; }; }'`)
			test(r)
		})
	}
}

func (r *flowRig) in(ns netns.NsHandle, do func()) {
	must.Do(netns.Set(ns))
	defer func() { must.Do(netns.Set(r.host)) }()
	do()
}

func (r *flowRig) sh(ns netns.NsHandle, script string) {
	r.in(ns, func() { sh(r, r.words.Replace(script)) })
}

func (r *flowRig) addr(text string) netip.Addr { return netip.MustParseAddr(r.words.Replace(text)) }

// tracked returns the entries for TCP and UDP in a host's table.
func (r *flowRig) tracked(ns netns.NsHandle) (n int) {
	r.in(ns, func() {
		table, err := os.ReadFile("/proc/thread-self/net/nf_conntrack")
		if err != nil {
			r.Skip(err)
		}
		n = strings.Count(string(table), " tcp ") + strings.Count(string(table), " udp ")
	})
	return n
}

func (r *flowRig) tuple(proto string, port uint16) api.Tuple {
	return api.Tuple{Proto: proto, Src: r.addr("NEAR2"), SrcPort: 40312, Dst: r.addr("FAR2"), DstPort: port}
}

// trace asks two hops, of which the second is the peer if the router is silent. It returns who answered the first.
func (r *flowRig) trace(t api.Tuple, wait time.Duration) (netip.Addr, error) {
	s, err := OpenFlow(t)
	if err != nil {
		return netip.Addr{}, err
	}
	defer s.Close()
	last := []netip.Addr{r.addr("NEAR1")}
	result, err := flowtrace.Trace(s, api.FlowTask{Tuple: t, Ask: 0b11, Last: last, Wait: wait})
	if err != nil {
		return netip.Addr{}, err
	}
	return result.Path.Hops[0], nil
}

// socket opens one on the traced port of the host.
func (r *flowRig) socket(own netip.Addr, options ...option) int {
	return must.Get(listen(netip.AddrPortFrom(own, 40312), options))
}

func (r *flowRig) name(addr string, port uint16) unix.Sockaddr {
	_, name := sockaddr(netip.AddrPortFrom(r.addr(addr), port))
	return name
}

func (r *flowRig) wantsErrors() option {
	if r.ipv6 {
		return option{unix.SOL_IPV6, unix.IPV6_RECVERR, 1}
	}
	return option{unix.SOL_IP, unix.IP_RECVERR, 1}
}

func boundTo(device string) option {
	return option{unix.SOL_SOCKET, unix.SO_BINDTODEVICE, must.Get(netlink.LinkByName(device)).Attrs().Index}
}

func (r *flowRig) checkUndisturbed(what string, fd int) {
	if errno := must.Get(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)); errno != 0 {
		r.Errorf("%s got the error %v", what, unix.Errno(errno))
	}
}

func TestATraceLeavesNothingInConnectionTracking(t *testing.T) {
	eachFlowRig(t, func(r *flowRig) {
		for _, proto := range []string{"tcp", "udp"} {
			if hop, err := r.trace(r.tuple(proto, 53), 5*time.Second); hop != r.addr("NEAR1") || r.tracked(r.host) > 0 {
				r.Errorf("%s: %v answered, with the error %v and %d entries", proto, hop, err, r.tracked(r.host))
			}
		}
	})
}

func TestAProbeThatReachesThePeerIsNotTrackedThere(t *testing.T) {
	eachFlowRig(t, func(r *flowRig) {
		r.sh(r.router, `nft 'table inet t { chain c { type filter hook output priority 0
			icmp type time-exceeded drop; icmpv6 type time-exceeded drop; }; }'`)
		r.sh(r.peer, `echo 0 >/proc/sys/net/netfilter/nf_conntrack_checksum; nft add rule inet t c th dport 53 counter`)
		for _, proto := range []string{"tcp", "udp"} {
			if _, err := r.trace(r.tuple(proto, 53), 100*time.Millisecond); err != nil || r.tracked(r.peer) > 0 {
				r.Errorf("%s: the error %v and %d entries", proto, err, r.tracked(r.peer))
			}
		}
		r.sh(r.peer, `nft list table inet t | grep 'counter packets [1-9]'`)
	})
}

func TestAUDPFlowIsTracedOnlyIfNoSocketCanGetAnError(t *testing.T) {
	eachFlowRig(t, func(r *flowRig) {
		own, errs := r.addr("NEAR2"), r.wantsErrors()
		for name, c := range map[string]struct {
			own     netip.Addr
			options []option
			to      string // that it is connected to, and has sent to
			port    uint16
			traced  bool
		}{
			"an ordinary socket":       {own, nil, "FAR2", 1053, !r.ipv6},
			"one that wants errors":    {own, []option{errs}, "FAR2", 53, false},
			"one bound to its device":  {own, []option{errs, boundTo("eth0")}, "FAR2", 53, false},
			"one for any address":      {netip.IPv6Unspecified(), []option{errs}, "", 53, false},
			"one with another peer":    {own, []option{errs}, "FAR9", 53, true},
			"one whose peer NAT moves": {own, []option{errs}, "FAR9", 1053, false},
		} {
			must.Do(netlink.ConntrackTableFlush(netlink.ConntrackTable))
			fd := r.socket(c.own, c.options...)
			if c.to != "" {
				must.Do(unix.Connect(fd, r.name(c.to, c.port)))
			}
			if c.port == 1053 {
				var server int
				r.in(r.peer, func() { server = must.Get(listen(netip.AddrPortFrom(r.addr("FAR2"), c.port), nil)) })
				must.Get(unix.Write(fd, []byte{0}))
				eventually(r.T, "the datagram", func() bool { n, _ := unix.Read(server, make([]byte, 1)); return n > 0 })
				unix.Close(server)
			}
			hop, err := r.trace(r.tuple("udp", c.port), 5*time.Second)
			if hop.IsValid() != c.traced || (err == nil) != c.traced {
				r.Errorf("beside %s, %v answered, with the error %v", name, hop, err)
			}
			r.checkUndisturbed(name, fd)
			unix.Close(fd)
		}
	})
}

func TestASocketThatOpensDuringATraceEndsIt(t *testing.T) {
	eachFlowRig(t, func(r *flowRig) {
		s := must.Get(OpenFlow(r.tuple("udp", 53)))
		defer s.Close()
		defer unix.Close(r.socket(r.addr("NEAR2"), r.wantsErrors()))
		if err := s.Send(nil); !strings.Contains(fmt.Sprint(err), "ICMP errors") {
			r.Error(err)
		}
	})
}

// The host has two equal next hops, and a connection is bound to each interface in turn.
func TestProbesLeaveAsTheirConnectionDoes(t *testing.T) {
	eachFlowRig(t, func(r *flowRig) {
		r.sh(r.router, "ip link add swp2 up type veth peer eth1 netns HOST; ip addr add SIDE1/LEN dev swp2")
		r.sh(r.host, `ip link set eth1 up; ip addr add SIDE2/LEN dev eth1
			ip route replace ANY nexthop via NEAR1 nexthop via SIDE1`)
		for _, device := range []string{"eth0", "eth1"} {
			s := must.Get(OpenFlow(r.tuple("tcp", 53)))
			must.Do(s.HearOwn())
			fd := must.Get(bind(unix.SOCK_STREAM, 0, netip.AddrPortFrom(r.addr("NEAR2"), 40312), []option{boundTo(device)}))
			_ = unix.Connect(fd, r.name("FAR2", 53))
			eventually(r.T, "its packet", func() bool { return s.Receive(time.Second) != nil })
			must.Do(s.FollowOwn())
			if want := boundTo(device).value; !s.SeveralExits() || s.exit.index != want {
				r.Errorf("several exits: %v; it leaves by %+v, and %s is %d", s.SeveralExits(), s.exit, device, want)
			}
			unix.Close(fd)
			s.Close()
		}
	})
}
