package doctor

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// A Linux router gives an asker six replies at once, and then one a second.
	tracedTuples = 3
	roundLength  = 1200 * time.Millisecond
	rounds       = 2
	// deepest is how many switches are asked if no topology says how many there are.
	deepest = 8
)

func checkTraces(ctx context.Context, o Options, agentRuns bool) Result {
	src, err := sourceFor(o.Peer)
	if err != nil {
		return Result{"traces", Fail, err.Error(), ""}
	}
	ports, switches := rotation.Ports{First: o.Port}, 0
	if agentRuns { // borrow the neighbouring range
		if ports.First -= api.PortSpan; o.Port < 1024+api.PortSpan {
			ports.First = o.Port + api.PortSpan
		}
	}
	if o.Topology != nil {
		if switches = len(o.Topology.Stages(src, o.Peer)) - 1; switches < 1 {
			return Result{"traces", Fail, fmt.Sprintf("the topology has no path from %s to %s", src, o.Peer), "name another host of the topology"}
		}
	}
	paths, err := tracePaths(ctx, src, o.Peer, ports, switches)
	if err != nil {
		return Result{"traces", Fail, err.Error(), "let UDP " + portRange(ports) + " out of this host"}
	}
	return judgePaths(paths, o.Peer, o.Topology)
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

// tracePaths traces a few five-tuples as an agent would. If switches is 0, paths end at the farthest that answered.
func tracePaths(ctx context.Context, src, dst netip.Addr, ports rotation.Ports, switches int) ([][]netip.Addr, error) {
	own := []netip.Addr{src}
	ifaces, err := hostnet.Interfaces(own)
	if err != nil {
		return nil, err
	}
	ring, err := hostnet.OpenRing(ifaces, own, ports, hostnet.RingBytes(0))
	if err != nil {
		return nil, err
	}
	defer ring.Close()
	sockets, err := hostnet.OpenSockets(ifaces, ports)
	if err != nil {
		return nil, err
	}
	defer sockets.Close()

	asked, length := deepest, switches
	if switches > 0 {
		asked = min(switches, wire.MaxDistance)
	}
	tuples, paths := make([]api.Tuple, tracedTuples), make([][]netip.Addr, tracedTuples)
	for i := range tuples {
		tuples[i], paths[i] = ports.Slot(src, dst, uint32(i)).Tuple, make([]netip.Addr, asked)
	}
	missing := tracedTuples * asked
	take := func(packet []byte, _ int64, _ bool) {
		r, ok := wire.ParseReply(packet)
		if i := slices.Index(tuples, r.Tuple); ok && i >= 0 && r.Distance <= asked && !paths[i][r.Distance-1].IsValid() {
			paths[i][r.Distance-1], length, missing = r.From, max(length, r.Distance), missing-1
		}
	}
	for range rounds {
		for i, path := range paths {
			for hop, from := range path {
				if from.IsValid() {
					continue
				}
				if err := sockets.Send(wire.TraceProbe(tuples[i], 0, uint8(hop+1))); err != nil {
					return nil, fmt.Errorf("send to %s: %w", dst, err)
				}
			}
		}
		for end := time.Now().Add(roundLength); missing > 0 && ctx.Err() == nil && time.Now().Before(end); ring.Receive(take) {
			time.Sleep(hostnet.RingLag)
		}
	}
	for i := range paths {
		paths[i] = paths[i][:min(length, asked)]
	}
	return paths, ctx.Err()
}

// judgePaths names hops by the topology, if there is one.
func judgePaths(paths [][]netip.Addr, peer netip.Addr, t *topology.Topology) Result {
	const check = "traces"
	var lines []string
	answered, silent, stranger := false, false, netip.Addr{}
	for _, path := range paths {
		var names []string
		for _, hop := range path {
			name := "*"
			if hop.IsValid() {
				name, answered = hop.String(), true
			}
			if silent = silent || !hop.IsValid(); hop.IsValid() && t != nil {
				if id, ok := t.Owner(hop); ok {
					name = t.Devices[id].Name
				} else {
					stranger = hop
				}
			}
			names = append(names, name)
		}
		if line := strings.Join(names, " > "); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	const allow = "let switches send ICMP time exceeded, and let it reach this host"
	detail := fmt.Sprintf("towards %s: %s", peer, strings.Join(lines, "; "))
	switch {
	case !answered:
		return Result{check, Warn, fmt.Sprintf("no switch answered on the way to %s, so findings will name shortlists instead of ports", peer), allow + "; a peer in the same subnet has no routers on the way"}
	case stranger.IsValid():
		return Result{check, Fail, detail, fmt.Sprintf("add %s to the topology file, on the switch that answers from it", stranger)}
	case silent:
		return Result{check, Warn, detail + " (* did not answer)", allow}
	case t == nil:
		detail += " (give --topology to check that these are all)"
	}
	return Result{check, OK, detail, ""}
}
