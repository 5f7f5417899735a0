package fabric_test

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/fast"
	"dropsight/internal/lab/fabric/linux"
	"dropsight/internal/lab/fabric/packet"
	"dropsight/internal/must"
)

const (
	trainLen, payloadLen = 32, 100
	firstSrcPort         = api.DefaultPort + 32
)

// kind is a fabric and a family that it carries.
type kind struct {
	name, family string
	build        func(fabric.Config) (fabric.Fabric, error)
	noOffloads   bool
}

var kinds = []kind{
	{"fast", "ipv4", fast.New, false},
	{"fast", "ipv6", fast.New, false},
	{"fast-no-offloads", "ipv4", fast.New, true},
	{"linux", "ipv4", linux.New, false},
	{"linux", "ipv6", linux.New, false},
}

// rig is a fabric with real sockets in its first host and its last.
type rig struct {
	fabric.Fabric
	t        testing.TB
	kind     kind
	config   fabric.Config
	from, to fabric.Host
	src, dst netip.Addr
	sink     int // the last host's UDP socket

	mu    sync.Mutex
	harms []fabric.Harm
}

// onEachFabric runs a test on two pods, with 8 paths between the rig's hosts.
func onEachFabric(t *testing.T, adjust func(*clos.Spec, *fabric.Config), test func(*testing.T, *rig)) {
	for _, k := range kinds {
		t.Run(k.name+"/"+k.family, func(t *testing.T) {
			t.Parallel()
			spec, config := clos.Spec{Hosts: [][][]int{{{1}, {1}}}, ECMP: 4, Family: k.family}, fabric.Config{Seed: 7}
			if adjust != nil {
				adjust(&spec, &config)
			}
			test(t, newRig(t, k, spec, config))
		})
	}
}

func newRig(t testing.TB, k kind, spec clos.Spec, config fabric.Config) *rig {
	c := must.Get(clos.New(spec))
	r := &rig{t: t, kind: k}
	config.Clos, config.NoOffloads = c, k.noOffloads
	for _, d := range c.Agents {
		config.Hosts = append(config.Hosts, fabric.Host{Name: c.Devices[d].Name, Netns: newNetns(t)})
	}
	config.Harm = func(h fabric.Harm) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.harms = append(r.harms, h)
	}
	f, err := k.build(config)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	r.Fabric, r.config, r.from, r.to = f, config, config.Hosts[0], config.Hosts[len(config.Hosts)-1]
	r.src, r.dst = r.addr(r.from), r.addr(r.to)
	r.sink = r.udp(r.to, api.DefaultPort)
	t.Cleanup(func() { unix.Close(r.sink) })
	return r
}

func newNetns(t testing.TB) int {
	if unix.Access("/dev/net/tun", unix.R_OK|unix.W_OK) != nil {
		t.Skip("needs /dev/net/tun")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home := must.Get(netns.Get())
	defer home.Close()
	ns, err := netns.New()
	if err != nil {
		t.Skipf("needs the right to make network namespaces: %v", err)
	}
	must.Do(netlink.LinkSetUp(must.Get(netlink.LinkByName("lo"))))
	must.Do(netns.Set(home))
	t.Cleanup(func() { ns.Close() })
	return int(ns)
}

func sockaddr(a netip.Addr, port int) unix.Sockaddr {
	if a.Is4() {
		return &unix.SockaddrInet4{Addr: a.As4(), Port: port}
	}
	return &unix.SockaddrInet6{Addr: a.As16(), Port: port}
}

func (r *rig) addr(h fabric.Host) netip.Addr {
	d, _ := r.config.Clos.Named(h.Name)
	return r.config.Clos.Devices[d].Addrs[0]
}

func (r *rig) socket(h fabric.Host, domain, typ, proto int) (fd int) {
	must.Do(fabric.Inside(h.Netns, func() (err error) {
		fd, err = unix.Socket(domain, typ|unix.SOCK_CLOEXEC, proto)
		return err
	}))
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20); err != nil {
		r.t.Skipf("needs the right to enlarge socket buffers: %v", err)
	}
	return fd
}

func (r *rig) udp(h fabric.Host, port int) int {
	domain := unix.AF_INET
	if r.src.Is6() {
		domain = unix.AF_INET6
	}
	fd := r.socket(h, domain, unix.SOCK_DGRAM, 0)
	if r.src.Is6() {
		must.Do(unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_AUTOFLOWLABEL, 0))
	}
	must.Do(unix.Bind(fd, sockaddr(r.addr(h), port)))
	return fd
}

// capture returns a function that takes the packets which have reached a host, whatever their checksums.
func (r *rig) capture(h fabric.Host) func() []packet.Packet {
	fd := r.socket(h, unix.AF_PACKET, unix.SOCK_DGRAM, int(binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})))
	must.Do(unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	r.t.Cleanup(func() { unix.Close(fd) })
	return func() (packets []packet.Packet) {
		for _, ip := range readAll(fd, 0) {
			if p, ok := packet.Plain(ip); ok && (p.IsUDP() || p.IsICMPError()) {
				packets = append(packets, p)
			}
		}
		return packets
	}
}

// readAll waits for the datagrams that are due, and then for a quiet moment.
func readAll(fd, due int) (all [][]byte) {
	buf := make([]byte, 1<<16)
	for {
		patience := 200
		if len(all) < due {
			patience = 5000
		}
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, patience); n == 0 && err == nil {
			return all
		}
		if n, _, err := unix.Recvfrom(fd, buf, unix.MSG_DONTWAIT); err == nil {
			all = append(all, append([]byte(nil), buf[:n]...))
		}
	}
}

func (r *rig) tuple(i int) api.Tuple {
	return api.Tuple{Src: r.src, Dst: r.dst, Proto: "udp", SrcPort: uint16(firstSrcPort + i), DstPort: api.DefaultPort}
}

// payload starts with its number, and goes on with 0xff, 0xff, 0, 0 over and over.
func payload(n int) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(n))
	for len(b) < payloadLen {
		b = append(b, 0xff, 0xff, 0, 0)
	}
	return b
}

// send sends a train on tuple i.
func (r *rig) send(i, count, ttl int) {
	fd := r.udp(r.from, firstSrcPort+i)
	defer unix.Close(fd)
	must.Do(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, ttl))
	if r.src.Is6() {
		must.Do(unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, ttl))
	}
	must.Do(unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT, payloadLen))
	var train []byte
	for n := range count {
		train = append(train, payload(i*trainLen+n)...)
	}
	must.Do(unix.Sendto(fd, train, 0, sockaddr(r.dst, api.DefaultPort)))
}

// sendTrains sends one train on each of the first tuples.
func (r *rig) sendTrains(trains int) {
	for i := range trains {
		r.send(i, trainLen, 64)
	}
}

func (r *rig) start(id, do string, p fabric.Params, links ...api.Link) time.Time {
	r.t.Helper()
	at, err := r.Start(fabric.Fault{ID: id, Do: do, Params: p, Links: links})
	if err != nil {
		r.t.Fatal(err)
	}
	return at
}

// finish closes the fabric and returns its truth log.
func (r *rig) finish() (harms []fabric.Harm, packets int) {
	r.t.Helper()
	if drops := r.Counts().Drops; len(drops) > 0 {
		r.t.Errorf("accidental drops: %v", drops)
	}
	must.Do(r.Close())
	for _, h := range r.harms {
		packets += h.Packets
	}
	return r.harms, packets
}

func (r *rig) listenTCP() (l net.Listener) {
	must.Do(fabric.Inside(r.to.Netns, func() (err error) {
		l, err = net.Listen("tcp", netip.AddrPortFrom(r.dst, 7000).String())
		return err
	}))
	r.t.Cleanup(func() { l.Close() })
	return l
}
