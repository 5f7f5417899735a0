package twohost

// These tests put a real prober on the kinds of host that it must work on.

import (
	"net"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const listenerAddr = "198.18.1.2"

var brief = Settings{Rate: 5000, MTU: 1500, Duration: 2 * time.Second}

// dropFrom makes the router lose 1% of the probes that come in by a port.
const dropFrom = "nft 'add table inet t; add chain inet t f {type filter hook forward priority 0;}; add rule inet t f iif %s meta l4proto udp numgen random mod 100 0 drop'"

// stacks move the caller's address to a device on top of eth0.
var stacks = map[string]string{
	"macvlan":           "ip link add link eth0 name top type macvlan",
	"bridge":            "ip link add top type bridge; ip link set eth0 master top",
	"macvlan on bridge": "ip link add br0 up type bridge; ip link set eth0 master br0; ip link add link br0 name top type macvlan",
}

const moveAddress = "; ip addr flush dev eth0; ip link set top up; ip addr add 198.18.0.2/24 dev top; ip route add default via 198.18.0.1"

func TestAQdiscUnderAStackIsTheHosts(t *testing.T) {
	for name, stack := range stacks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, _ := twoHosts(t)
			// This qdisc drops packets that it has accepted, as fq_codel does.
			caller.sh("%s", stack+moveAddress+"; tc qdisc add dev eth0 root handle 1: tbf rate 8mbit burst 3k limit 1m; tc qdisc add dev eth0 parent 1:1 pfifo_head_drop limit 6")
			r := call(t, caller, listenerAddr, brief)
			if r.Out.Counters.Lost+r.In.Counters.Lost+r.In.Counters.Duplicate > 0 || r.In.Counters.Received == 0 || !r.had(r.Out.From, api.SendDrops) {
				t.Errorf("got %+v", r)
			}
		})
	}
}

func TestARoutedAddressSeesEachProbeOnce(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	caller.sh("%s", stacks["macvlan"]+moveAddress+"; ip addr add 198.19.0.2/32 dev lo; ip route replace default via 198.18.0.1 src 198.19.0.2")
	router.sh("ip route add 198.19.0.2 via 198.18.0.2")
	if r := call(t, caller, listenerAddr, brief); !r.Clean() || r.In.Counters.Duplicate > 0 || r.In.To.String() != "198.19.0.2" {
		t.Errorf("got %+v", r)
	}
}

// flood sends other UDP from a host until the test ends, 10 datagrams a millisecond.
func flood(t *testing.T, h *host, from int, to string) {
	var conn net.Conn
	var err error
	h.do(func() { conn, err = (&net.Dialer{LocalAddr: &net.UDPAddr{Port: from}}).Dial("udp", to) })
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer conn.Close()
		for payload := make([]byte, 200); t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			for range 10 {
				_, _ = conn.Write(payload) // refusals are expected
			}
		}
	}()
}

// busyClass is a qdisc that drops most of what goes to port 9.
const busyClass = `tc qdisc add dev eth0 root handle 1: htb default 1; tc class add dev eth0 parent 1: classid 1:1 htb rate 10gbit quantum 60000
	tc class add dev eth0 parent 1: classid 1:2 htb rate 100kbit; tc qdisc add dev eth0 parent 1:2 pfifo limit 5
	tc filter add dev eth0 parent 1: protocol ip u32 match ip dport 9 0xffff flowid 1:2`

func TestABusyClassForOtherTrafficHidesNoLoss(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	caller.sh(busyClass)
	flood(t, caller, 0, "198.18.0.1:9")
	router.sh(dropFrom, "swp0")
	if c := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Duration: 4 * time.Second}).Out.Counters; c.Lost < 100 {
		t.Errorf("of about 200 lost probes: %+v", c)
	}
}

func TestForeignUDPFromAProbePortIsNotRead(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	flood(t, router, int(rotation.Ports{First: DefaultPort}.Sources().First), "198.18.0.2:6081")
	if r := call(t, caller, listenerAddr, brief); !r.Clean() || r.In.Counters.Stray > 0 {
		t.Errorf("got %+v", r)
	}
}

func TestTakenPortsAreProbedAllTheSame(t *testing.T) {
	for _, peer := range []string{listenerAddr, "fd00:1::2"} {
		t.Run(peer, func(t *testing.T) {
			t.Parallel()
			caller, _ := twoHosts(t)
			ports := rotation.Ports{First: DefaultPort}
			taken := []uint16{ports.Sinks().First, ports.Messages()}
			for i := range uint32(100) {
				taken = append(taken, ports.Sources().At(i))
			}
			caller.do(func() {
				for _, port := range taken {
					conn, err := net.ListenPacket("udp", ":"+strconv.Itoa(int(port)))
					if err != nil {
						t.Error(err)
						return
					}
					t.Cleanup(func() { conn.Close() })
				}
			})
			if r := call(t, caller, peer, brief); !r.Clean() || r.Out.Counters.HostSide > 0 || r.had(r.Out.From, api.SendDrops) {
				t.Errorf("got %+v", r)
			}
		})
	}
}

func TestAWrongRouteIsTheHosts(t *testing.T) {
	const onLoopback = "ip addr add 198.19.0.2/32 dev lo; ip route add 198.18.1.0/24 via 198.18.0.1 src 198.19.0.2"
	for name, c := range map[string]struct{ before, wrong string }{
		"a gateway that does not answer":      {wrong: "route %s 198.18.1.0/24 via 198.18.0.99"},
		"another interface":                   {wrong: "route %s default via 192.0.2.1"},
		"another interface, for the loopback": {onLoopback, "route %s 198.18.1.2/32 via 192.0.2.1"},
		"no gateway":                          {wrong: "route %s 198.18.1.2/32 dev eth0"},
		"a black hole":                        {wrong: "route %s blackhole 198.18.1.0/24"},
		"a netmask that is too short":         {wrong: "addr %s 198.18.0.3/16 dev eth0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, router := twoHosts(t)
			router.sh("ip route add 198.19.0.2 via 198.18.0.2")
			caller.sh(`ip link add mgmt0 up type veth peer far; ip link set far up; ip addr add 192.0.2.2/24 dev mgmt0
				ip neigh add 192.0.2.1 lladdr 2:0:0:0:0:1 dev mgmt0; %s`, c.before)
			caller.sh("(sleep 3; ip "+c.wrong+"; sleep 3; ip "+c.wrong+"; ip route replace default via 198.18.0.1) >/dev/null 2>&1 &", "replace", "del")
			r := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Duration: 5 * time.Second})
			if r.Out.Counters.Lost+r.In.Counters.Lost > 0 || !r.had(r.Out.From, api.HostRoute) {
				t.Errorf("got %+v", r)
			}
		})
	}
}

func TestAnMTUHoleBothWays(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	router.sh("nft 'add table ip t; add chain ip t f {type filter hook forward priority 0;}; add rule ip t f ip length > 1400 drop'")
	r := call(t, caller, listenerAddr, brief)
	var text strings.Builder
	if err := r.Print(&text); err != nil {
		t.Fatal(err)
	}
	for _, d := range []Direction{r.Out, r.In} {
		if d.Counters.Lost == 0 || d.LostSizes[0] <= 1400 || len(d.Clean) == 0 || len(d.Clean[0].Hops) != 1 {
			t.Errorf("got %s", &text)
		}
	}
}

func TestTheLastLossesOfARunCount(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	router.sh(dropFrom, "swp0")
	out := call(t, caller, listenerAddr, Settings{Rate: 5000, MTU: 1500, Count: 5000}).Out
	if c := out.Counters; c.Lost < 10 || c.Unknown > out.unvouched {
		t.Errorf("of about 50 lost probes: %+v", c)
	}
}

func TestALengthThatAHostCannotSendIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		Settings
		callerMTU int
		refuser   string
	}{
		"a jumbo size":             {Settings{Size: 8000, MTU: 9000}, 9000, listenerAddr},
		"a jumbo mix":              {Settings{MTU: 9000}, 9000, listenerAddr},
		"one byte too many":        {Settings{Size: 1373, MTU: 1500}, 1400, "198.18.0.2"},
		"all that fits":            {Settings{Size: 1372, MTU: 9000}, 1400, ""},
		"the usual mix, on either": {Settings{MTU: 1500}, 9000, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, _ := twoHosts(t)
			caller.sh("ip link set eth0 mtu %d", c.callerMTU)
			c.Rate, c.Count = 5000, 100
			caller.do(func() {
				r, err := Call(t.Context(), listenerAddr, DefaultPort, c.Settings, func(*Result) {})
				if c.refuser == "" && err != nil || c.refuser != "" && (err == nil || !strings.Contains(err.Error(), c.refuser+" has an MTU of only")) {
					t.Errorf("got %+v, %v", r, err)
				}
			})
		})
	}
}

func TestAnMTUThatFallsBelowTheSizeEndsTheRun(t *testing.T) {
	t.Parallel()
	caller, _ := twoHosts(t)
	caller.sh("(sleep 1; ip link set eth0 mtu 1300) >/dev/null 2>&1 &")
	caller.do(func() {
		r, err := Call(t.Context(), listenerAddr, DefaultPort, Settings{Rate: 1000, Size: 1400, MTU: 1500, Duration: 20 * time.Second}, func(*Result) {})
		if err == nil || !strings.Contains(err.Error(), "MTU of only 1300") {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestAFiveTupleThatIsDeadFromTheStartIsNotClean(t *testing.T) {
	t.Parallel()
	caller, router := twoHosts(t)
	from, to := netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr(listenerAddr)
	dead := rotation.Ports{First: DefaultPort}.Slot(from, to, 0).Tuple
	router.sh(`nft 'add table ip t; add chain ip t f {type filter hook forward priority 0;}
		add rule ip t f iif swp0 udp sport %d udp dport %d drop'`, dead.SrcPort, dead.DstPort)
	r := call(t, caller, listenerAddr, brief)
	if len(r.Out.Clean) != cleanPaths || r.Out.Clean[0].Tuple == dead {
		t.Errorf("%v is dead, and these are clean: %v", dead, r.Out.Clean)
	}
	if len(r.Host) == 0 && r.Out.byTuple[dead] == nil {
		t.Errorf("no host had trouble, and yet its loss is not listed: %+v", r.Out.Counters)
	}
}

func TestAFiveTupleThatMissesATurnIsNotComplete(t *testing.T) {
	ports := rotation.Ports{Src: rotation.Range{First: 1, Count: 4, Stride: 1}, Dst: rotation.Range{Count: 1, Stride: 1}}
	a, peer := arrivals{byTuple: map[api.Tuple]wholeWindows{}}, netip.MustParseAddr(listenerAddr)
	for _, window := range []uint32{1, 2, 3, 4, 5, 7, 8, 9} {
		a.add(ports.Slot(peer, peer, window).Tuple, window)
	}
	if got := a.complete(ports); len(got) != 2 || got[0] != 1 || got[1] != 3 {
		t.Errorf("got the windows %v, want 1 and 3", got)
	}
}
