package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"dropsight/internal/agent/traceroute"
	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/rotation"
)

// traces is what the routers towards a peer have answered.
type traces struct {
	src, peer netip.Addr
	paths     [][]netip.Addr // of a few five-tuples, all of one length
	complete  bool           // the peer itself comes next
	repeats   []repeats
	slowest   time.Duration // of the replies
}

// repeats are the answers at one distance to probes of one five-tuple.
type repeats struct {
	distance      int
	burst, spaced []netip.Addr // back to back, and with pauses between
	salted        []netip.Addr // each with another payload
}

func checkTraces(ctx context.Context, o Options, agentRuns bool) []Result {
	src, err := sourceFor(o.Peer)
	if err != nil {
		return []Result{{"traces", Fail, err.Error(), ""}}
	}
	ports, routers := rotation.Ports{First: o.Port}, traceroute.Deepest
	if agentRuns { // borrow the neighbouring range
		if ports.First -= api.PortSpan; o.Port < 1024+api.PortSpan {
			ports.First = o.Port + api.PortSpan
		}
	}
	if t := o.Topology; t != nil {
		// The kernel's choice need not be an address that probes.
		_, probed := checkName(o)
		if i := slices.IndexFunc(probed, func(a netip.Addr) bool { return t.Network(a) == t.Network(o.Peer) }); i >= 0 &&
			(!slices.Contains(probed, src) || t.Network(src) != t.Network(o.Peer)) {
			src = probed[i]
		}
		if routers = len(t.Stages(src, o.Peer)) - 1; routers < 1 {
			return []Result{{"traces", Fail, fmt.Sprintf("the topology has no path from %s to %s", src, o.Peer), "name another host of the topology"}}
		}
	}
	used := ports
	if agentRuns {
		used = unusedPorts(ports)
	}
	found, err := trace(ctx, src, o.Peer, used, routers)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return []Result{{"traces", Fail, err.Error(), "wait until any other doctor on this host has finished"}}
	case err != nil:
		return []Result{{"traces", Fail, err.Error(), "let UDP " + portRange(ports) + " out of this host"}}
	}
	return judgeTraces(found, o.Topology)
}

// unusedPorts returns some of a range's ports that no prober binds or reads, since `probe` may be using that range.
// They lie between its port for messages and its first source port.
func unusedPorts(of rotation.Ports) rotation.Ports {
	const count = 7
	first := of.Messages() + 1
	return rotation.Ports{
		First: first,
		Dst:   rotation.Range{First: first, Count: count, Stride: 1},
		Src:   rotation.Range{First: first + count, Count: count, Stride: 1},
	}
}

// sourceFor asks the routing table. It sends nothing.
func sourceFor(peer netip.Addr) (netip.Addr, error) {
	if !peer.IsValid() {
		return peer, net.InvalidAddrError("no peer")
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer, api.DefaultPort)))
	if err != nil {
		return peer, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

// trace asks no router for much more than the six replies that Linux gives at once.
func trace(ctx context.Context, src, peer netip.Addr, ports rotation.Ports, routers int) (*traces, error) {
	const (
		tuples        = 3
		burst, spaced = 3, 5
		salted        = 6
		pause         = 400 * time.Millisecond // far longer than any gap that ends a flowlet
	)
	tracer, err := traceroute.Open(src, ports)
	if err != nil {
		return nil, err
	}
	defer tracer.Close()
	var all []api.Tuple
	for i := range uint32(tuples) {
		all = append(all, ports.Slot(src, peer, i).Tuple)
	}
	t, usual := &traces{src: src, peer: peer}, tracer.Wait
	tracer.Wait = time.Second
	if t.paths, err = tracer.Paths(ctx, all, routers); err != nil {
		return nil, err
	}
	t.slowest, tracer.Wait = tracer.Slowest, max(usual, 2*tracer.Slowest)
	length := len(t.paths[0])
	reaches := func() bool { return traceroute.Reaches(src, netip.AddrPortFrom(peer, ports.Messages()+1), length+1) }
	t.complete = reaches() || clock.Sleep(ctx, time.Second) && reaches() // traces that got to the peer may have used up its answers

	// Switches choose on the way up: the first half of the path, after the host's own switch.
	var once []traceroute.Hop
	for distance := 2; length > 2 && distance <= length/2+1; distance++ {
		once = append(once, traceroute.Hop{Tuple: all[0], Distance: distance})
		t.repeats = append(t.repeats, repeats{distance: distance})
	}
	for round := 0; len(once) > 0 && round <= spaced+salted && clock.Sleep(ctx, pause); round++ {
		hops := once
		tracer.Salt = uint64(max(round-spaced, 0))
		for i := 1; round == 0 && i < burst; i++ {
			hops = append(hops, once...)
		}
		answers, err := tracer.Ask(ctx, hops)
		if err != nil {
			return nil, err
		}
		for i, hop := range once {
			switch r := &t.repeats[i]; {
			case round == 0:
				r.burst = answers[hop]
			case round <= spaced:
				r.spaced = append(r.spaced, answers[hop]...)
			default:
				r.salted = append(r.salted, answers[hop]...)
			}
		}
	}
	return t, ctx.Err()
}
