package hostnet

import (
	"net/netip"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

func TestOnlyAChangeTakesTheLock(t *testing.T) {
	for change, shows := range map[string]func(Reading) bool{
		"true": func(r Reading) bool { return r.Drops == Drops{} && r.Outages == 0 },
		"tc qdisc add dev eth0 root pfifo limit 0": func(r Reading) bool { return r.Queued > 0 },
		"ip link set swp0 mtu 100":                 func(r Reading) bool { return r.Outbound > 0 },
		"ip link set eth0 down":                    func(r Reading) bool { return r.Outages > 0 },
	} {
		t.Run(change, func(t *testing.T) {
			isolate(t)
			sh(t, oneNIC+"; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0")
			m, first, err := OpenMonitor([]netip.Addr{own})
			must.Get(0, err)
			defer m.Close()
			s := must.Get(OpenSockets(first.Layout, ports))
			defer s.Close()
			// read also reports whether it made a request.
			read := func() (Reading, bool) {
				before := m.rtnl.own.Seq
				return must.Get(m.Read(true, nil, NothingHeld)), m.rtnl.own.Seq != before
			}
			for range 3 {
				read()
			}
			sh(t, change)
			if change != "ip link set eth0 down" {
				read()
				read()
			}
			_ = s.Send(wire.Outgoing{Tuple: ports.Slot(own, netip.MustParseAddr("198.19.0.1"), 0).Tuple, TTL: wire.TTL, Payload: make([]byte, 1000)})
			if r, asked := read(); !shows(r) || asked != (change != "true") {
				t.Errorf("asked %v, and got %+v", asked, r)
			}
		})
	}
}
