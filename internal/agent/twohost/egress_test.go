package twohost

import (
	"fmt"
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/must"
)

func TestSilentDropsOnTheWayOutAreTheHosts(t *testing.T) {
	const some = "meta l4proto udp numgen random mod 10 0 drop"
	const few = "meta l4proto udp numgen random mod 200 0 drop"                                        // and so hardly ever the first packet of a train
	bridge := "ethtool -K eth0 tx on gso on tx-udp-segmentation on; " + stacks["bridge"] + moveAddress // so that trains stay whole
	for name, c := range map[string]struct{ before, trouble string }{
		"a bridge's firewall":       {bridge, "nft 'add table bridge t; add chain bridge t o {type filter hook output priority 0;}; add rule bridge t o " + some + "'"},
		"a hook on a bridge's port": {bridge, "nft 'add table netdev t; add chain netdev t o {type filter hook egress device eth0 priority 0;}; add rule netdev t o " + some + "'"},
		"a bridge without offloads": {stacks["bridge"] + moveAddress, "nft 'add table bridge t; add chain bridge t o {type filter hook output priority 0;}; add rule bridge t o " + few + "'"},
		"a shaper on an ifb": {
			"ip link add ifb9 up type ifb; tc qdisc add dev ifb9 root tbf rate 3mbit burst 8k limit 8k",
			"tc qdisc add dev eth0 clsact; tc filter add dev eth0 egress protocol ip u32 match ip protocol 17 0xff action mirred egress redirect dev ifb9",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, _ := twoHosts(t)
			caller.sh("%s; (sleep 3; %s) >/dev/null 2>&1 &", c.before, c.trouble)
			r := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Duration: 4 * time.Second})
			if r.Out.Counters.Lost+r.In.Counters.Lost > 0 || r.Out.Counters.HostSide == 0 || !r.had(r.Out.From, api.SendDrops) {
				t.Errorf("got %+v", r)
			}
		})
	}
}

func TestABridgeHidesNoLoss(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	caller.sh("%s", stacks["bridge"]+moveAddress)
	router.sh(dropFrom, "swp0")
	if r := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Duration: 4 * time.Second}); r.Out.Counters.Lost < 100 || r.had(r.Out.From, api.SendDrops) {
		t.Errorf("of about 200 lost probes: %+v", r)
	}
}

// copies sends with MSG_ZEROCOPY until done is closed, and counts the sends, and those that the kernel copied after all.
func copies(fd int, done <-chan struct{}) (sends, copied uint32) {
	payload := must.Get(unix.Mmap(-1, 0, 1400, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	for control := make([]byte, 128); ; time.Sleep(5 * time.Millisecond) {
		select {
		case <-done:
			must.Do(unix.Munmap(payload))
			return sends, copied
		default:
		}
		_ = unix.Send(fd, payload, unix.MSG_ZEROCOPY) // a refused one is not counted
		if _, _, _, _, err := unix.Recvmsg(fd, nil, control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT); err == nil {
			note := (*unix.SockExtendedErr)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
			n := note.Data - note.Info + 1
			sends, copied = sends+n, copied+n*uint32(note.Code&unix.SO_EE_CODE_ZEROCOPY_COPIED)
		}
	}
}

func TestOthersSendsStayZeroCopyWhileAQdiscDrops(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	caller.sh("%s; ethtool -K eth0 tx on sg on", busyClass)
	// A veth copies what it delivers, so the stream ends at the router's door.
	router.sh("nft 'add table netdev z; add chain netdev z i {type filter hook ingress device swp0 priority 0;}; add rule netdev z i udp dport 5001 drop'")
	flood(t, caller, 0, "198.18.0.1:9")
	var fd int
	caller.do(func() { fd = must.Get(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)) })
	defer unix.Close(fd)
	must.Do(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1))
	must.Do(unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{198, 18, 0, 1}, Port: 5001}))
	done, counts := make(chan struct{}), make(chan [2]uint32, 1)
	go func() {
		sends, copied := copies(fd, done)
		counts <- [2]uint32{sends, copied}
	}()
	call(t, caller, listenerAddr, brief)
	close(done)
	if n := <-counts; n[0] < 100 || n[1] > 0 {
		t.Errorf("%d of %d sends were copied", n[1], n[0])
	}
}

func TestAShaperThatDropsOtherTrafficHidesNoLoss(t *testing.T) {
	for name, lossy := range map[string]bool{"a lossy link": true, "a healthy link": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, router := twoHosts(t)
			caller.sh("%s; tc qdisc replace dev eth0 parent 1:2 tbf rate 100kbit burst 2k limit 2k", busyClass)
			flood(t, caller, 0, "198.18.0.1:9")
			if lossy {
				router.sh(dropFrom, "swp0")
			}
			r := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Duration: 5 * time.Second})
			if lossy && r.Out.Counters.Lost < 100 || !lossy && !r.Clean() {
				t.Errorf("got %+v", r)
			}
		})
	}
}

// Other traffic keeps about 50 ms of queue in the shaper, which drops nothing.
func TestAShaperWithALongQueueHidesNoLoss(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	caller.sh("tc qdisc add dev eth0 root tbf rate 10mbit burst 8k limit 10m")
	flood(t, caller, 0, "198.18.0.1:9")
	router.sh(dropFrom, "swp0")
	r := call(t, caller, listenerAddr, Settings{Rate: 2000, Size: 200, MTU: 1500, Duration: 5 * time.Second})
	var hidden error
	if c := r.Out.Counters; c.Lost < 30 {
		hidden = fmt.Errorf("of about 100 lost probes, %d are vouched for and %d put down to the host", c.Lost, c.HostSide)
	}
	known.Expect(t, "long-host-queue", "are vouched for", hidden)
}

func TestSendsThatIPsecDiscardsAreNotLoss(t *testing.T) {
	if _, err := os.Stat("/proc/net/xfrm_stat"); err != nil {
		t.Skip("the kernel does not count them")
	}
	t.Parallel()
	caller, _ := twoHosts(t)
	const policy = "ip xfrm policy add dst " + listenerAddr + " proto udp dir out tmpl proto esp mode transport"
	caller.sh("(sleep 3; %s; sleep 1; ip xfrm policy flush) >/dev/null 2>&1 &", policy)
	r := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Duration: 5 * time.Second})
	if r.Out.Counters.Lost+r.In.Counters.Lost > 0 || !r.had(r.Out.From, api.DoubtfulLoss) {
		t.Errorf("got %+v", r)
	}
}
