package bgp

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// floor matches the smallest share of packets that dropsight promises to find.
const floor = "numgen random mod 1000000 < 300"

// segment makes the peers, or else all of a device's neighbours, send it one packet at a time, until undo is called or the step ends.
// Otherwise a train crosses as one offloaded packet, which keeps a fabric within one core.
func (f *fabric) segment(to string, peers ...string) (undo func()) {
	count := func(change int) {
		for _, p := range f.ports[to] {
			if len(peers) == 0 || slices.Contains(peers, p.peer) {
				f.segmented[p] += change
				f.run(p.peer, "ethtool -K %s tx %s", p.peerPort, map[bool]string{true: "off", false: "on"}[f.segmented[p] > 0])
			}
		}
	}
	count(+1)
	undo = sync.OnceFunc(func() { count(-1) })
	f.Cleanup(undo)
	return undo
}

// drop discards the IPv4 packets from a to b that fit an nftables match, until repair is called or the step ends.
// A host's packet socket reads ahead of its own ingress hook, so a downlink drops them as they leave the switch.
func (f *fabric) drop(a, b, match string) (repair func()) {
	d, hook, p, senders := b, "ingress", f.port(b, a), []string{a}
	if strings.HasPrefix(b, "srv") {
		d, hook, p, senders = a, "egress", f.port(a, b), nil
	}
	unsegment := f.segment(d, senders...)
	remove := f.filter(d, "netdev", fmt.Sprintf("%s device %s", hook, p), "meta protocol ip "+match+" counter drop")
	return func() { remove(); unsegment() }
}

// filter adds one nftables rule to a device, until remove is called or the step ends.
func (f *fabric) filter(d, family, hook, rule string) (remove func()) {
	return f.table(d, family, fmt.Sprintf("chain c { type filter hook %s priority -150; %s; };", hook, rule))
}

func (f *fabric) table(d, family, chains string) (remove func()) {
	table := fmt.Sprint(family, " t", rand.Uint32())
	return f.change(d, fmt.Sprintf("nft 'table %s { %s }'", table, chains),
		fmt.Sprintf("nft list table %s | grep -o 'packets [0-9]*' || true; nft delete table %[1]s", table))
}

// change runs a script on a device, and its opposite when undo is called or the step ends.
func (f *fabric) change(d, do, opposite string) (undo func()) {
	f.run(d, "%s", do)
	undo = sync.OnceFunc(func() {
		if out := f.run(d, "%s", opposite); out != "" {
			f.Logf("on %s: %s", d, strings.TrimSpace(out))
		}
	})
	f.Cleanup(undo)
	return undo
}

// route adds a route that beats BGP's.
func (f *fabric) route(d, format string, args ...any) (remove func()) {
	route := fmt.Sprintf(format, args...)
	return f.change(d, "ip route add metric 1 "+route, "ip route del metric 1 "+route)
}

// drain moves routes off a cable without loss, by prepending at both ends.
func (f *fabric) drain(a, b string) (undrain func()) {
	configure := func(prefix string) {
		for _, end := range [][2]string{{a, b}, {b, a}} {
			f.run(end[0], "%s", drainAt(end[0], f.port(end[0], end[1]), prefix))
		}
	}
	configure("")
	return func() { configure("no ") }
}

// drainAt is the command for one end of a drain. The prefix "no " undoes it.
func drainAt(d, port, prefix string) string {
	const vtysh = "vtysh -N %s -c configure -c 'router bgp' -c 'address-family ipv4 unicast' -c '%sneighbor %s route-map DRAIN out'"
	return fmt.Sprintf(vtysh, d, prefix, port)
}

// pull takes a cable out. Routing notices only after a while, as with BFD.
func (f *fabric) pull(a, b string, noticedAfter time.Duration) (replace func()) {
	defer f.segment(a, b)()
	defer f.segment(b, a)()
	// One transaction cuts both ways at the same moment.
	p := f.port(a, b)
	chain := func(hook string) string {
		return fmt.Sprintf("chain %s { type filter hook %[1]s device %s priority -150; meta protocol ip counter drop; };", hook, p)
	}
	defer f.table(a, "netdev", chain("ingress")+" "+chain("egress"))()
	time.Sleep(noticedAfter)
	return f.change(a, fmt.Sprintf("ip link set %s down", p), fmt.Sprintf("ip link set %s up", p))
}

// packetRate counts the packets a second from a to b.
func (f *fabric) packetRate(a, b string, over time.Duration) float64 {
	defer f.segment(b, a)()
	read := func() float64 {
		n, err := strconv.ParseFloat(strings.TrimSpace(f.run(a, "cat /sys/class/net/%s/statistics/tx_packets", f.port(a, b))), 64)
		f.must(err)
		return n
	}
	before := read()
	time.Sleep(over)
	return (read() - before) / over.Seconds()
}

// queue gives the port from a to b a rate, such as 500mbit, and a tail-drop queue of a depth such as 200kb.
// tbf splits an offloaded packet that is longer than its burst, so each probe queues alone.
func (f *fabric) queue(a, b, rate, depth string) {
	p := f.port(a, b)
	f.congested = either(f.congested, lists(f.link(a, b)))
	f.change(a, fmt.Sprintf("tc qdisc add dev %s root tbf rate %s burst 10kb limit %s", p, rate, depth),
		fmt.Sprintf("tc -s qdisc show dev %s | grep -o 'dropped [0-9]*'; tc qdisc del dev %[1]s root", p))
}

// steer sends the traffic of transfers, and no probes, from switch a over its link to b.
func (f *fabric) steer(a, b string) {
	f.change(a, fmt.Sprintf("ip route add 198.18.0.0/15 %s table 100; ip rule add dport 5200-5999 table 100", f.via(a, b)), "ip rule del table 100; ip route flush table 100")
}

// transfer has the clients send to a server by TCP, all at once, and again after each rest, until stop is called or the step ends.
func (f *fabric) transfer(server, iperfFlags string, rest time.Duration, clients ...string) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	ports := map[string]int{}
	for _, client := range clients {
		ports[client] = 5200 + len(f.daemons)
		f.daemons[fmt.Sprint("iperf", ports[client])] = f.start("iperf", server, "iperf3 -s -p %d", ports[client])
	}
	var rounds sync.WaitGroup
	rounds.Go(func() {
		for wait := time.Second / 2; ; wait = rest {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
			}
			var round sync.WaitGroup
			for client, port := range ports {
				round.Go(func() {
					f.try(client, "timeout 15 iperf3 -c %s -p %d -C cubic %s", f.address(server), port, iperfFlags)
				})
			}
			round.Wait()
		}
	})
	stop = func() { cancel(); rounds.Wait() }
	f.Cleanup(stop)
	return stop
}
