package hostnet

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/rotation"
)

var (
	ports = rotation.Ports{First: api.DefaultPort}
	own   = netip.MustParseAddr("198.18.0.2")
)

// isolate moves the test into a new network namespace. Its thread ends with it.
func isolate(t testing.TB) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs root, for network namespaces:", err)
	}
}

func sh(t testing.TB, script string) {
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

const oneNIC = "ip link set lo up; ip link add eth0 up type veth peer swp0; ip link set swp0 up; ip addr add 198.18.0.2/24 dev eth0; ip route add default via 198.18.0.1"

func watch(t testing.TB, addrs ...netip.Addr) func() Reading {
	m, _, err := OpenMonitor(addrs)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return func() Reading { return must.Get(m.Read(true, nil, NothingHeld)) }
}

// Each link is "name kind", then "on PARENT" or "in MASTER". The first holds the address.
func TestStacksAreFollowedToTheirPorts(t *testing.T) {
	for name, c := range map[string]struct{ links, ports, taps string }{
		"a VLAN on a bond":     {"v vlan on b, b bond, e0 device in b, e1 device in b, mgmt device", "e0 e1", "e0 e1"},
		"a bridge with guests": {"br bridge, v vlan on b in br, b bond, e0 device in b, vm tuntap in br, pod veth in br", "e0", "e0"},
		"two tags":             {"inner vlan on outer, outer vlan on e0, e0 device", "e0", "outer"},
		"a tunnel":             {"br bridge, vx vxlan in br, e0 device", "vx", "vx"},
	} {
		var cfg config
		specs := strings.Split(c.links, ", ")
		index := func(name string) int {
			return 1 + slices.IndexFunc(specs, func(s string) bool { return strings.HasPrefix(s, name+" ") })
		}
		for i, spec := range specs {
			words := strings.Fields(spec)
			a := netlink.LinkAttrs{Index: i + 1, Name: words[0], MTU: 1500, NetNsID: -1}
			for pair := range slices.Chunk(words[2:], 2) {
				*map[string]*int{"on": &a.ParentIndex, "in": &a.MasterIndex}[pair[0]] = index(pair[1])
			}
			cfg.links = append(cfg.links, &netlink.GenericLink{LinkAttrs: a, LinkType: words[1]})
		}
		cfg.addrs = []netlink.Addr{{IPNet: &net.IPNet{IP: own.AsSlice()}, LinkIndex: 1}}
		var ports, taps []string
		for _, d := range must.Get(cfg.layout([]netip.Addr{own})).Devices {
			if d.Port {
				ports = append(ports, d.Name)
			}
			if d.tapped {
				taps = append(taps, d.Name)
			}
		}
		if strings.Join(ports, " ") != c.ports || strings.Join(taps, " ") != c.taps {
			t.Errorf("%s: ports %v, taps %v", name, ports, taps)
		}
	}
}

func TestDriversOwnCounters(t *testing.T) {
	for _, c := range []struct {
		driver string
		stats  map[string]uint64
		in     uint64
		kind   discardKind
	}{
		{"ixgbe", map[string]uint64{"rx_no_dma_resources": 7, "rx_missed_errors": 0, "rx_crc_errors": 100}, 7, harmless},
		{"mlx5_core", map[string]uint64{"rx_discards_phy": 3, "rx_out_of_buffer": 4, "rx_steer_missed_packets": 100}, 7, harmless},
		{"ice", map[string]uint64{"rx_dropped": 7, "rx_dropped.nic": 0}, 7, harmless},
		{"i40e", map[string]uint64{"port.rx_dropped": 7}, 7, mixed},
		{"i40e", map[string]uint64{"port.rx_discards": 7}, 7, mixed},
		{"bnxt_en", map[string]uint64{"rx_stat_discard": 3, "rx_total_discard_pkts": 4, "rx_fcs_err_frames": 100}, 7, mixed},
		{"ice", nil, 0, mixed},
		{"ena", nil, 0, overruns},
		{"veth", nil, 0, mixed},
	} {
		if in, _, kind := drivers[c.driver].read(c.stats); in != c.in || kind != c.kind {
			t.Errorf("%s with %v: %d overruns, and rx_dropped is of kind %d", c.driver, c.stats, in, kind)
		}
	}
}

func TestEmbeddedSwitches(t *testing.T) {
	for _, c := range []struct{ driver, file, text, want string }{
		{"ice", "sriov_numvfs", "0\n", ""},
		{"ice", "sriov_numvfs", "8\n", "embedded switch"},
		{"iavf", "physfn", "", "embedded switch"},
		{"virtio_net", "vendor", "", "hypervisor"},
	} {
		pci := t.TempDir()
		must.Get(0, os.WriteFile(filepath.Join(pci, c.file), []byte(c.text), 0o600))
		if got := hiddenUnder(Device{Name: "eth0", Kind: "device"}, c.driver, pci); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestACloudsLimitsAreNotSureDrops(t *testing.T) {
	var d Drops
	if drivers["ena"].add(&d, 3, 4); d != (Drops{Discards: 3, Throttled: 4}) {
		t.Errorf("got %+v", d)
	}
}

func TestANICThatWasPassedThroughIsUnseen(t *testing.T) {
	nic, cable := Device{Name: "eth0", Kind: "device"}, Device{Name: "eth0", Kind: "veth"}
	if passedThrough(nic, "mlx5_core", true) == "" || passedThrough(nic, "iavf", false) == "" || passedThrough(nic, "mlx5_core", false)+passedThrough(cable, "veth", true) != "" {
		t.Error("only a guest's NIC or a virtual function has a switch behind it")
	}
}

func TestOnlyARoutedIPVlanIsUnseen(t *testing.T) {
	if hiddenIn(&netlink.IPVlan{Mode: netlink.IPVLAN_MODE_L2}) != "" || hiddenIn(&netlink.IPVlan{Mode: netlink.IPVLAN_MODE_L3}) == "" {
		t.Error("only in layer-3 mode does the parent route again")
	}
}

// loadXDP returns a program that passes everything.
func loadXDP(t *testing.T) uintptr {
	pass, license := [2]uint64{2<<32 | 0xb7, 0x95}, [1]byte{}
	attr := struct {
		kind, count   uint32
		code, license unsafe.Pointer
	}{unix.BPF_PROG_TYPE_XDP, 2, unsafe.Pointer(&pass), unsafe.Pointer(&license)}
	fd, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_LOAD, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
	if errno != 0 {
		t.Skip("cannot load an XDP program:", errno)
	}
	t.Cleanup(func() { unix.Close(int(fd)) })
	return fd
}

func TestAnXDPProgramThatIsNotAnnouncedIsUnseen(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	read := watch(t, own)
	for range 10 { // until the new interfaces have settled
		time.Sleep(120 * time.Millisecond)
		read()
	}
	attr := struct{ program, index, kind, flags uint32 }{uint32(loadXDP(t)), uint32(must.Get(netlink.LinkByName("eth0")).Attrs().Index), unix.BPF_XDP, unix.XDP_FLAGS_SKB_MODE}
	link, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_LINK_CREATE, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
	if errno != 0 {
		t.Skip("cannot link an XDP program:", errno)
	}
	defer unix.Close(int(link))
	for began := time.Now(); read().Unseen != "an XDP program on eth0"; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("it goes unnoticed")
		}
	}
}

func TestAnXDPProgramIsUnseen(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	read := watch(t, own)
	if r := read(); r.Unseen != "" {
		t.Fatalf("unseen: %s", r.Unseen)
	}
	fd := loadXDP(t)
	must.Get(0, netlink.LinkSetXdpFdWithFlags(must.Get(netlink.LinkByName("eth0")), int(fd), unix.XDP_FLAGS_SKB_MODE))
	if r := read(); r.Unseen != "an XDP program on eth0" {
		t.Errorf("unseen: %q", r.Unseen)
	}
}

func TestEachAddressSendsByItsOwnPort(t *testing.T) {
	for _, f := range []struct{ addr, length, peer string }{{"198.18.%d.%d", "24", "198.19.0.1"}, {"fd00:%d::%d", "64 nodad", "fd01::1"}} {
		t.Run(f.peer, func(t *testing.T) {
			isolate(t)
			var addrs []netip.Addr
			peers, peer := map[netip.Addr][]netip.Addr{}, netip.MustParseAddr(f.peer)
			for i := range 2 {
				addr, gateway := netip.MustParseAddr(fmt.Sprintf(f.addr, i, 2)), fmt.Sprintf(f.addr, i, 1)
				sh(t, fmt.Sprintf(`ip link add eth%[1]d up type veth peer swp%[1]d; ip link set swp%[1]d up; ip addr add %[2]s/%[3]s dev eth%[1]d
					ip neigh add %[4]s lladdr 2:0:0:0:0:1 dev eth%[1]d; ip route add default via %[4]s metric 1%[1]d`, i, addr, f.length, gateway))
				addrs, peers[addr] = append(addrs, addr), []netip.Addr{peer}
			}
			m, first, err := OpenMonitor(addrs)
			must.Get(0, err)
			defer m.Close()
			m.SetTraffic(Traffic{Peers: peers})
			if r := must.Get(m.Read(false, nil, nil)); len(r.Wrong) > 0 || r.Gateway != "" {
				t.Errorf("routes: %v, %s", r.Wrong, r.Gateway)
			}
			s := must.Get(OpenSockets(first.Layout, ports))
			defer s.Close()
			for range 100 {
				must.Get(0, s.Send(wire.TraceProbe(ports.Slot(addrs[1], peer, 0).Tuple, 0, 1)))
			}
			if sent := must.Get(netlink.LinkByName("eth1")).Attrs().Statistics.TxPackets; sent < 100 {
				t.Errorf("eth1 sent %d of 100", sent)
			}
		})
	}
}

func TestArrivalsByAnotherAddressesPort(t *testing.T) {
	isolate(t)
	second := netip.MustParseAddr("198.18.0.3")
	sh(t, oneNIC+"; ip link add eth1 up type veth peer swp1; ip addr add 198.18.0.3/24 dev eth1")
	addrs := []netip.Addr{own, second}
	m, first, err := OpenMonitor(addrs)
	must.Get(0, err)
	defer m.Close()
	ring := must.Get(OpenRing(first.Layout, addrs, ports, RingBytes(0)))
	defer ring.Close()
	fd := must.Get(packetSocket())
	defer unix.Close(fd)
	to := &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_IP), Ifindex: must.Get(netlink.LinkByName("swp0")).Attrs().Index, Halen: 6}
	copy(to.Addr[:], must.Get(netlink.LinkByName("eth0")).Attrs().HardwareAddr)
	for _, dst := range addrs {
		out := wire.Outgoing{Tuple: ports.Slot(netip.MustParseAddr("198.19.0.1"), dst, 0).Tuple, TTL: 9, Payload: make([]byte, 5*64), Segment: 64}
		for packet := range out.Packets(new([]byte)) {
			must.Get(0, unix.Sendto(fd, packet, 0, to))
			for seen, began := false, time.Now(); !seen && time.Since(began) < 5*time.Second; time.Sleep(RingLag) {
				ring.Receive(func([]byte, int64, bool) { seen = true })
			}
		}
		if got := must.Get(m.Read(false, ring.Sightings(), nil)).Misdelivered; (got != "") != (dst == second) {
			t.Errorf("to %s by eth0: %q", dst, got)
		}
	}
}

func TestFewerSegmentsAfterARefusal(t *testing.T) {
	s := Sockets{maxSegments: wire.MaxCount}
	for _, want := range []int{64, 63} {
		if out := (wire.Outgoing{Payload: make([]byte, 100*s.maxSegments), Segment: 100}); !s.shorten(&out, unix.EINVAL) || s.maxSegments != want {
			t.Fatalf("%d segments, want %d", s.maxSegments, want)
		}
	}
	if out := (wire.Outgoing{Payload: make([]byte, 100*63), Segment: 100}); s.shorten(&out, unix.EINVAL) {
		t.Error("every kernel takes 63")
	}
}

func TestAProbeInAQdiscIsHeld(t *testing.T) {
	isolate(t)
	sh(t, oneNIC+"; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0; tc qdisc add dev eth0 root tbf rate 8kbit burst 2k limit 100k")
	m, first, err := OpenMonitor([]netip.Addr{own})
	must.Get(0, err)
	defer m.Close()
	s := must.Get(OpenSockets(first.Layout, ports))
	defer s.Close()
	holding := func(addrs []netip.Addr) []netip.Addr { return s.Holding(addrs, time.Millisecond) }
	if len(holding([]netip.Addr{own})) > 0 {
		t.Error("held before any send")
	}
	must.Get(0, s.Send(wire.Outgoing{Tuple: ports.Slot(own, netip.MustParseAddr("198.19.0.1"), 0).Tuple, TTL: wire.TTL, Payload: make([]byte, 20000), Segment: 1000}))
	if r := must.Get(m.Read(false, nil, holding)); len(r.Held) == 0 || r.Queued > 0 {
		t.Errorf("got %+v", r)
	}
}

// BenchmarkRead is a reading of one NIC's counters, beside other interfaces with 16 queues each.
func BenchmarkRead(b *testing.B) {
	for _, others := range []int{0, 500} {
		b.Run(fmt.Sprint(others), func(b *testing.B) {
			isolate(b)
			sh(b, oneNIC)
			sh(b, fmt.Sprintf(`for i in $(seq %[1]d); do echo "link add vf$i numtxqueues 16 type veth peer rep$i numtxqueues 16"; done | ip -batch -
				for i in $(seq %[1]d); do for d in vf rep; do echo "qdisc add dev $d$i root mq"; done; done | tc -batch -
				for i in $(seq %[1]d); do for d in vf rep; do echo "link set $d$i addrgenmode none"; echo "link set $d$i up"; done; done | ip -batch -; sleep 2`, others/2))
			read := watch(b, own)
			for b.Loop() {
				read()
			}
		})
	}
}

func TestCountersAreOldUnlessKnownToBeFresh(t *testing.T) {
	for kind, c := range map[string]struct {
		setUp string
		age   time.Duration
	}{
		"with a driver's statistics": {oneNIC, staleCounters},
		"without":                    {"ip tuntap add eth0 mode tun; ip link set eth0 up; ip addr add 198.18.0.2/24 dev eth0", 0},
	} {
		t.Run(kind, func(t *testing.T) {
			isolate(t)
			sh(t, c.setUp)
			if r := watch(t, own)(); r.Age != c.age || r.Partial {
				t.Errorf("age %v, partial %v", r.Age, r.Partial)
			}
		})
	}
}

func TestAMissingAddressLeavesTheOthersInUse(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	six := netip.MustParseAddr("fd00::2")
	read := watch(t, own, six)
	for _, step := range []struct {
		change  string
		missing []netip.Addr
	}{{"", []netip.Addr{six}}, {"ip addr add fd00::2/64 dev eth0 nodad", nil}, {"ip link set eth0 down; ip link set eth0 up", []netip.Addr{six}}} {
		sh(t, step.change)
		for began := time.Now(); !slices.Equal(read().Layout.Missing, step.missing); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 5*time.Second {
				t.Fatalf("after %q, missing: %v", step.change, read().Layout.Missing)
			}
		}
		must.Get(OpenSockets(read().Layout, ports)).Close()
	}
	if _, _, err := OpenMonitor([]netip.Addr{six}); err == nil || !strings.Contains(err.Error(), "fd00::2") {
		t.Errorf("with no address at all: %v", err)
	}
}
