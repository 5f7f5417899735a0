package hostnet

import (
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"dropsight/internal/must"
)

var farPeer = netip.MustParseAddr("198.19.0.1")

// probing returns the monitor of a host that probes farPeer, and that has to rest before its next routine survey.
func probing(t *testing.T) (*Monitor, func() Reading) {
	m, _, err := OpenMonitor([]netip.Addr{own})
	must.Do(err)
	t.Cleanup(m.Close)
	m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{own: {farPeer}}, Port: ports.First})
	must.Get(m.Read(false, nil, nil))
	m.nextSurvey = time.Now().Add(time.Hour)
	return m, func() Reading { return must.Get(m.Read(false, nil, nil)) }
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(5 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestAWrongRouteShowsAtOnceOrAfterwards(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	_, read := probing(t)
	sh(t, "ip route add blackhole 198.19.0.0/16")
	eventually(t, "the wrong route", func() bool { return len(read().Wrong) > 0 })
	sh(t, "ip route del blackhole 198.19.0.0/16")
	eventually(t, "its end", func() bool { return len(read().Wrong) == 0 })
	sh(t, "ip route add blackhole 198.19.0.0/24; sleep 0.5; ip route del blackhole 198.19.0.0/24")
	eventually(t, "one that came and went", func() bool { return read().Flapped })
}

func TestRoutesThatNoProbeTakesAreNotKept(t *testing.T) {
	isolate(t)
	sh(t, oneNIC+`; for i in $(seq 200); do echo route add 10.0.$i.0/24 via 198.18.0.1; done | ip -batch -`)
	m, read := probing(t)
	sh(t, "ip route del 10.0.1.0/24; sleep 0.1; ip route add 10.0.1.0/24 via 198.18.0.1; sleep 0.1")
	prefixes, _, err := m.changes.routes.read(m.rtnl)
	if read().Flapped || err != nil || len(prefixes) != 3 { // the default, the subnet and the host's address
		t.Errorf("it keeps %v: %v", prefixes, err)
	}
}

func TestARouteWithOnlyANextHopObject(t *testing.T) {
	isolate(t)
	if _, err := os.Stat("/proc/sys/net/ipv4/nexthop_compat_mode"); err != nil {
		t.Skip("needs Linux 5.8")
	}
	sh(t, oneNIC+`; echo 0 >/proc/sys/net/ipv4/nexthop_compat_mode; ip neigh add 198.18.0.9 nud incomplete dev eth0
	ip nexthop add id 5 via 198.18.0.9 dev eth0; ip route add 198.19.0.0/16 nhid 5`)
	_, read := probing(t)
	if r := read(); len(r.Wrong) > 0 || !strings.Contains(r.Gateway, "198.18.0.9") {
		t.Errorf("wrong: %v; gateway: %q", r.Wrong, r.Gateway)
	}
}

func TestOnlyARuleThatCameAndWentIsAFlap(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	_, read := probing(t)
	sh(t, "for i in 7 8; do ip rule add from 10.0.0.$i table $i; ip route add default via 198.18.0.1 table $i; sleep 0.1; done")
	if read().Flapped {
		t.Error("rules and tables for two containers leave it unsure")
	}
	sh(t, "ip rule add to 198.19.0.0/16 blackhole; sleep 0.5; ip rule del to 198.19.0.0/16 blackhole")
	eventually(t, "the flap", func() bool { return read().Flapped })
}
