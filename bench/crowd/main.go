// Command crowd plays all the peers of one real agent, so that its cost in a large fleet can be measured.
// Each peer is an engine that probes only that agent. bench/many-peers.sh runs it.
//
// usage: crowd COLLECTOR CREDENTIALS AGENT-ADDRESS OWN-ADDRESS
package main

import (
	"context"
	"encoding/binary"
	"log"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/rotation"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// network sends from any local address, by source port.
type network map[uint16]*net.UDPConn

func (network) MaxSegments() int { return wire.MaxCount }
func (network) Now() api.Instant { return api.Instant(clock.Mono().Microseconds()) }

func (n network) Send(out wire.Outgoing) error {
	segment := make([]byte, unix.CmsgSpace(2))
	h := (*unix.Cmsghdr)(unsafe.Pointer(&segment[0]))
	h.Level, h.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	h.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(segment[unix.CmsgLen(0):], uint16(out.Segment))
	control := append(unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: out.Tuple.Src.As4()}), segment...)
	_, _, err := n[out.Tuple.SrcPort].WriteMsgUDPAddrPort(out.Payload, control, netip.AddrPortFrom(out.Tuple.Dst, out.Tuple.DstPort))
	return err
}

func listen(ports rotation.Range) network {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			must(0, unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE))
		})
	}}
	n := network{}
	for i := range uint32(ports.Count) {
		at := netip.AddrPortFrom(netip.IPv4Unspecified(), ports.At(i))
		n[at.Port()] = must(config.ListenPacket(context.Background(), "udp4", at.String())).(*net.UDPConn)
	}
	return n
}

// keepPresent sends the peers' heartbeats. The agent would not probe them otherwise.
func keepPresent(collector *client.Client, roster *api.Roster, peers []netip.Addr) {
	holds := make([]string, len(peers))
	for round := time.Tick(4 * time.Second); ; <-round {
		for i, addr := range peers {
			hb := &api.Heartbeat{Addresses: []netip.Addr{addr}, Run: 1, Format: wire.Version, Roster: roster.Version, Assignment: holds[i]}
			if reply, err := collector.Heartbeat(context.Background(), hb); err == nil && reply.Assignment != nil {
				holds[i] = reply.Assignment.Version
			}
		}
	}
}

func main() {
	target, own := netip.MustParseAddr(os.Args[3]), []netip.Addr{netip.MustParseAddr(os.Args[4])}
	collector := client.New(os.Args[1:2], must(creds.Load(os.Args[2])))
	hello := &api.Heartbeat{Addresses: own, Run: 1, Format: wire.Version}
	roster := must(collector.Heartbeat(context.Background(), hello)).Roster
	peers := slices.DeleteFunc(slices.Concat(roster.Racks...), func(a netip.Addr) bool { return a == target })
	for some := range slices.Chunk(peers, 250) {
		go keepPresent(collector, roster, some)
	}
	time.Sleep(8 * time.Second) // for the plan of the whole fleet
	orders := must(collector.Heartbeat(context.Background(), hello))
	plan, ports := *orders.Assignment, rotation.Ports{First: orders.Assignment.Port}

	log.Printf("trains of %d, visits of %d", plan.Train, plan.Visit)

	n := listen(ports.Sources())
	ring := must(hostnet.OpenRing(must(hostnet.Interfaces(own)), own, ports, hostnet.RingBytes(plan.Inbound)))
	engines := map[netip.Addr]*engine.Engine{}
	for i, addr := range peers {
		engines[addr] = engine.New(n, ports, uint32(i), n.Now())
	}
	assign := func(addr netip.Addr, rate float64) {
		a := plan
		a.Survey, a.SurveyRate, a.Absent, a.Sources = 0, 0, nil, []api.Source{{Addr: addr, Shares: []api.Share{{Rate: rate}}}}
		engines[addr].Assign(&api.Roster{Racks: [][]netip.Addr{{target}}}, &a)
	}
	for _, addr := range peers {
		assign(addr, 0)
	}

	// Peers take turns. Each has a rate until it begins a visit, which it then finishes with one train a tick.
	visitsPerSecond, began, turns := plan.Inbound/rotation.MeanTrain/float64(plan.Train*plan.Visit), time.Now(), 0
	sentBefore := map[netip.Addr]uint64{}
	must(0, hostnet.Every(plan.Tick, func() (time.Duration, bool) {
		for addr, sent := range sentBefore {
			if engines[addr].Counters().Sent > sent {
				assign(addr, 0)
				delete(sentBefore, addr)
			}
		}
		for ; turns < int(time.Since(began).Seconds()*visitsPerSecond); turns++ {
			addr := peers[turns%len(peers)]
			assign(addr, float64(plan.Train)/16/plan.Tick.Seconds())
			sentBefore[addr] = engines[addr].Counters().Sent
		}
		now := n.Now()
		ring.Receive(func(packet []byte, _ int64, summed bool) {
			if e := engines[netip.AddrFrom4([4]byte(packet[16:]))]; e != nil {
				e.Packet(packet, now, summed)
			}
		})
		for _, e := range engines {
			e.Begin(now)
			e.Finish(now)
		}
		return plan.Tick, true
	}))
}
