package bgp

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"dropsight/internal/api"
)

var wholeSwitch = flag.Bool("whole-switch", false, "also verify a whole switch, and a cable at one size, which takes 2 minutes")

// TestOnCallsNextQuestions follows one fault through path, impact, verify and review, and holds their answers against the truth.
func TestOnCallsNextQuestions(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, layout{pods: 2, racks: 4, hosts: 1, aggs: 4, spines: 1}))
		faulty, connections, w := f.link("leaf11", "agg12"), f.connect(100), f.watch()
		port := "leaf11:" + faulty.FromPort
		f.step("path agrees with the routers, and reaches no peer", func() {
			for _, c := range connections {
				f.expectPath(c, 0)
			}
			for _, host := range f.devices("srv") {
				if out := f.run(host, "nstat -asz TcpInErrs"); regexp.MustCompile(` [1-9]`).MatchString(out) {
					f.Errorf("%s: %s", host, out)
				}
			}
		})
		f.step("a UDP socket hears nothing of its trace", f.traceUDP)
		f.step("impact has the routers' shares", func() {
			var impact api.Impact
			f.ask(0, &impact, "impact %s --check-drain", port)
			f.expectShares(impact, faulty)
		})

		w.judge(nothing, 0)
		w = f.watch()
		f.drop("leaf11", "agg12", "meta l4proto udp numgen random mod 100 0")
		began := time.Now()
		fault := w.await(time.Minute, "a page", names(faulty), f.pager.paged)
		if fault.ID == "" {
			return
		}
		spared := func(c connection) bool { return !slices.Contains(f.routed(c.tuple), faulty) }
		harmed := slices.DeleteFunc(slices.Clone(connections), spared)
		follow := func() {
			for _, c := range harmed[:min(len(harmed), 3)] { // while its hits use up the switches' answers
				f.expectPath(c, 1)
			}
			f.dropsight(0, "impact %s --check-drain", fault.ID)
			if out := f.dropsight(0, "findings %s", fault.ID); !strings.Contains(out, "links of 4") {
				f.Error("the finding does not say what a drain would leave")
			}
		}
		f.step("the fault is first, and on its connections' paths", func() {
			var ranked []api.Ranked
			if f.ask(0, &ranked, "findings --worst-first"); ranked[0].ID != fault.ID || ranked[0].Mark != api.MarkNew {
				f.Errorf("first is %s, marked %q", ranked[0].ID, ranked[0].Mark)
			}
			follow()
		})
		f.step("a new leader says the same", func() {
			status, err := f.viewer.Status(f.Context())
			f.must(err)
			f.must(f.daemons[status.Leader].Process.Signal(syscall.SIGKILL))
			follow()
		})
		f.step("verify tests the cable of a finding and of its port once", func() {
			var results []api.Verification
			if f.ask(1, &results, "verify %s %s", fault.ID, port); len(results) != 1 {
				f.Errorf("it tested %d cables", len(results))
			}
		})
		if *wholeSwitch {
			f.verifyASwitchAndASize(faulty)
		}
		f.step("review has its minutes", func() {
			var review api.Review
			f.ask(0, &review, "review --since 1h")
			// The fault's first or last seconds may lie in a minute of their own.
			g, want := review.Groups[0], int(review.Until.Unix()/60-began.Unix()/60)+1
			if g.BadMinutes > want+1 || g.BadMinutes < want-1 || g.UnwatchedMinutes < 50 || *review.Worst[0].Link != faulty {
				f.Errorf("want %d bad minutes: %+v", want, review)
			}
			f.dropsight(0, "review --since 1h")
		})
		f.step("a drain is unsafe beside another", func() {
			f.drain("leaf11", "agg13")
			if out := f.dropsight(1, "impact %s --check-drain", port); !strings.Contains(out, "2 healthy uplinks of 4") {
				f.Error("it miscounts the uplinks")
			}
		})
		for _, c := range connections {
			f.must(c.echo())
		}
	})
}

func (f *fleet) verifyASwitchAndASize(faulty api.Link) {
	f.step("verify finds the one harmed cable of its switch", func() {
		var results []api.Verification
		f.ask(1, &results, "verify leaf11")
		for _, v := range results {
			if link := v.Directions[0].Link; (v.Outcome == api.Harmed) != (link == faulty) || len(results) != 5 {
				f.Errorf("of %d cables, %s is %s: %s", len(results), link, v.Outcome, v.Summary)
			}
			f.Log(v.Directions[0].Link, v.Outcome, v.Summary)
		}
	})
	f.step("verify finds a fault of one size when asked for it", func() {
		target := "leaf22:" + f.port("leaf22", "agg21")
		f.drop("leaf22", "agg21", "ip length 777 numgen random mod 20 0")
		if out := f.dropsight(1, "verify %s --size 777", target); !strings.Contains(out, "lost") {
			f.Error("it does not say what was lost")
		}
		f.dropsight(2, "verify %s --size 9000", target)
	})
}

// ask runs a command with --json, and logs it only if it exits with another status.
func (f *fleet) ask(want int, answer any, format string, args ...any) {
	f.Helper()
	line := fmt.Sprintf(format, args...)
	out, status := f.try("", "%s %s --json 2>%s", *binary, line, f.path("stderr"))
	if err := json.Unmarshal([]byte(out), answer); err != nil || status != want {
		f.Errorf("dropsight %s: exit %d, want %d: %s%s", line, status, want, out, f.run("", "cat %s", f.path("stderr")))
	}
}

// in calls do on a thread that is in a device's namespace, where its sockets then stay.
func (f *fabric) in(device string, do func() error) {
	f.Helper()
	failed := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		ns, err := netns.GetFromName(device)
		if err == nil {
			defer ns.Close()
			err = netns.Set(ns)
		}
		if err == nil {
			err = do()
		}
		failed <- err
	}()
	f.must(<-failed)
}

type connection struct {
	net.Conn
	tuple api.Tuple
}

func connectionOf(proto string, c net.Conn) connection {
	from, to := netip.MustParseAddrPort(c.LocalAddr().String()), netip.MustParseAddrPort(c.RemoteAddr().String())
	return connection{c, api.Tuple{Proto: proto, Src: from.Addr(), SrcPort: from.Port(), Dst: to.Addr(), DstPort: to.Port()}}
}

func (c connection) echo() error {
	_ = c.SetDeadline(time.Now().Add(10 * time.Second))
	if _, err := c.Write([]byte("ping")); err != nil {
		return err
	}
	_, err := io.ReadFull(c, make([]byte, 4))
	return err
}

func (c connection) arguments() string {
	return fmt.Sprintf("%s %s %s", c.tuple.Proto, c.LocalAddr(), c.RemoteAddr())
}

// connect opens TCP connections to echo servers. A third are from srv111, and the rest from all hosts in turn.
func (f *fabric) connect(n int) (connections []connection) {
	hosts := f.devices("srv")
	for _, host := range hosts {
		f.in(host, func() error {
			listener, err := net.Listen("tcp4", ":7")
			if err == nil {
				go serveEcho(listener)
			}
			return err
		})
	}
	for i := range n {
		from := i % len(hosts) * min(i%3, 1)
		to := (from + 1 + i%(len(hosts)-1)) % len(hosts)
		f.in(hosts[from], func() error {
			c, err := net.Dial("tcp4", f.address(hosts[to])+":7")
			if err == nil {
				connections = append(connections, connectionOf("tcp", c))
			}
			return err
		})
	}
	return connections
}

func serveEcho(listener net.Listener) {
	for {
		c, err := listener.Accept()
		if err != nil {
			return
		}
		go io.Copy(c, c) //nolint:errcheck // the client notices
	}
}

func (f *fleet) traceUDP() {
	var socket *net.UDPConn
	f.in("srv111", func() (err error) {
		socket, err = net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.ParseIP(f.address("srv241")), Port: 4791})
		return err
	})
	c := connectionOf("udp", socket)
	f.tracePath(c, 0)
	raw, err := socket.SyscallConn()
	f.must(err)
	f.must(raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_IP, syscall.IP_RECVERR, 1) }))
	f.must(err)
	if out := f.dropsight(2, "path %s", c.arguments()); !strings.Contains(out, "asks for ICMP errors") {
		f.Error("it does not say why it will not trace")
	}
	f.must(socket.SetDeadline(time.Now().Add(200 * time.Millisecond)))
	if _, err := socket.Read(make([]byte, 64)); !strings.Contains(fmt.Sprint(err), "timeout") {
		f.Errorf("the socket read: %v", err)
	}
}

func (f *fleet) expectPath(c connection, status int) {
	f.Helper()
	f.must(c.echo())
	f.tracePath(c, status)
	f.must(c.echo())
}

func (f *fleet) tracePath(c connection, status int) {
	f.Helper()
	var path api.FlowPath
	f.ask(status, &path, "path %s", c.arguments())
	t := c.tuple
	back := api.Tuple{Proto: t.Proto, Src: t.Dst, SrcPort: t.DstPort, Dst: t.Src, DstPort: t.SrcPort}
	if forward, reverse := f.routed(t), f.routed(back); !slices.Equal(path.Forward, forward) || !slices.Equal(path.Reverse, reverse) {
		f.Errorf("%s takes %v and %v, but path says %v and %v", c.arguments(), forward, reverse, path.Forward, path.Reverse)
	}
}

func (f *fabric) hostAt(a netip.Addr) string {
	hosts := f.devices("srv")
	return hosts[slices.IndexFunc(hosts, func(host string) bool { return f.address(host) == a.String() })]
}

// lookup is the ip command that asks a router for its choice. port is that on which the packet comes in.
func lookup(t api.Tuple, port string) string {
	return fmt.Sprintf("route get %s from %s iif %s ipproto %s sport %d dport %d",
		t.Dst, t.Src, port, t.Proto, t.SrcPort, t.DstPort)
}

// routed asks each router on a five-tuple's way where it sends it.
func (f *fabric) routed(t api.Tuple) []api.Link {
	src := f.hostAt(t.Src)
	links := []api.Link{f.link(src, f.ports[src][0].peer)}
	for in := "br0"; ; in = links[len(links)-1].ToPort {
		at := links[len(links)-1].ToDevice
		out := regexp.MustCompile(`dev (\S+)`).FindStringSubmatch(f.run("", "ip -n %s %s", at, lookup(t, in)))[1]
		if out == "br0" {
			return append(links, f.link(at, f.hostAt(t.Dst)))
		}
		next := f.ports[at][slices.IndexFunc(f.ports[at], func(p port) bool { return p.name == out })]
		links = append(links, f.link(at, next.peer))
	}
}

// expectShares holds what srv111 sends over its leaf's uplink against the leaf's choices for many five-tuples.
func (f *fleet) expectShares(impact api.Impact, uplink api.Link) {
	const each = 1500 // five-tuples to each peer, so that 5 points are over four standard deviations
	shares := map[string]api.HostShare{}
	for _, s := range impact.Hosts {
		shares[s.Host] = s
	}
	peers, total := f.devices("srv")[1:], 0.0
	for _, peer := range peers {
		var batch strings.Builder
		for i := range uint16(each) {
			t := api.Tuple{Proto: "tcp", SrcPort: 30000 + i, DstPort: 7}
			t.Src, t.Dst = netip.MustParseAddr(f.address("srv111")), netip.MustParseAddr(f.address(peer))
			fmt.Fprintln(&batch, lookup(t, "br0"))
		}
		f.write(f.path("lookups"), batch.String())
		choices := f.run("", "ip -n leaf11 -batch %s", f.path("lookups"))
		share := float64(strings.Count(choices, "dev "+uplink.FromPort+" ")) / each / float64(len(peers))
		if total += share; math.Abs(shares[peer].Received-share) > 0.01 {
			f.Errorf("%s receives %.3f over it, but impact says %+v", peer, share, shares[peer])
		}
	}
	if math.Abs(shares["srv111"].Sent-total) > 0.05 {
		f.Errorf("srv111 sends %.3f over it, but impact says %+v", total, shares["srv111"])
	}
}
