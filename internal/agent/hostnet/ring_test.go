package hostnet

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

func TestAFrameForAnotherHostDoesNotArrive(t *testing.T) {
	const port = "ip link add eth0 up address 2:0:0:0:0:1 type veth peer swp0; ip link set swp0 up; "
	for name, stack := range map[string]string{
		"a plain NIC": "ip link set eth0 address 2:0:0:0:0:2; ip addr add 198.18.0.2/24 dev eth0",
		"a bridge":    "ip link add br0 up address 2:0:0:0:0:2 type bridge; ip link set eth0 master br0; ip addr add 198.18.0.2/24 dev br0",
	} {
		t.Run(name, func(t *testing.T) {
			isolate(t)
			sh(t, port+stack)
			ring := must.Get(OpenRing(must.Get(Interfaces([]netip.Addr{own})), []netip.Addr{own}, ports, RingBytes(0)))
			defer ring.Close()
			fd := must.Get(packetSocket())
			defer unix.Close(fd)
			to := &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_IP), Ifindex: must.Get(netlink.LinkByName("swp0")).Attrs().Index, Halen: 6}
			macs := []net.HardwareAddr{{2, 0, 0, 0, 0, 6}, {2, 4, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 2}}
			for i, mac := range macs {
				copy(to.Addr[:], mac)
				out := wire.Outgoing{Tuple: ports.Slot(netip.MustParseAddr("198.19.0.1"), own, 0).Tuple, TTL: uint8(i), Payload: make([]byte, 64)}
				for packet := range out.Packets(new([]byte)) {
					must.Get(0, unix.Sendto(fd, packet, 0, to))
				}
			}
			var got []uint8
			for began := time.Now(); !slices.Contains(got, 2) && time.Since(began) < 5*time.Second; time.Sleep(RingLag) {
				ring.Receive(func(packet []byte, _ int64, _ bool) { got = append(got, packet[8]) })
			}
			if !slices.Equal(got, []uint8{2}) {
				t.Errorf("frames %v arrived; only the last is for this host", got)
			}
		})
	}
}

func TestARingListensWhileItGrows(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	ring := must.Get(OpenRing(must.Get(Interfaces([]netip.Addr{own})), []netip.Addr{own}, ports, RingBytes(0)))
	defer ring.Close()
	send := probesToEth0(t)
	hears := func() (seen bool) {
		send(9)
		for began := time.Now(); !seen && time.Since(began) < 5*time.Second; time.Sleep(RingLag) {
			ring.Receive(func([]byte, int64, bool) { seen = true })
		}
		return seen
	}
	const size = 3 * leastRing
	for !must.Get(ring.Grow(size)) {
		if !hears() {
			t.Fatal("it is deaf meanwhile")
		}
	}
	if heard := hears(); !heard || len(ring.tap.mem) != size {
		t.Errorf("it has %d bytes, and hears: %v", len(ring.tap.mem), heard)
	}
}

func TestARingThatGrowsPassesOnEachArrivalOnce(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	ring := must.Get(OpenRing(must.Get(Interfaces([]netip.Addr{own})), []netip.Addr{own}, ports, RingBytes(0)))
	defer ring.Close()
	send := probesToEth0(t)
	sent, heard, dropped := 0, 0, 0
	receive := func() { dropped += ring.Receive(func([]byte, int64, bool) { heard++ }) }
	for _, size := range []int{2 * leastRing, 3 * leastRing} {
		for done := false; !done; time.Sleep(time.Millisecond) {
			const burst = 200
			var sender sync.WaitGroup
			begun := make(chan struct{})
			sender.Go(func() {
				close(begun)
				for range burst {
					send(9)
				}
			})
			<-begun
			done = must.Get(ring.Grow(size))
			sender.Wait()
			sent += burst
			receive()
		}
	}
	eventually(t, "every arrival", func() bool {
		receive()
		return ring.overlap == nil && heard+dropped >= sent
	})
	if heard != sent {
		t.Errorf("of %d packets it passed on %d, and dropped %d", sent, heard, dropped)
	}
}

func TestARackMatesRareProbeIsSighted(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	ring := must.Get(OpenRing(must.Get(Interfaces([]netip.Addr{own})), []netip.Addr{own}, ports, RingBytes(0)))
	defer ring.Close()
	send, heard := probesToEth0(t), 0
	for _, hops := range []uint8{3, 3, 0, 3} {
		send(wire.TTL - hops)
	}
	eventually(t, "the probes", func() bool {
		ring.Receive(func([]byte, int64, bool) { heard++ })
		return heard == 4
	})
	if seen := ring.Sightings(); !slices.ContainsFunc(seen, func(s Sighting) bool { return !s.routed }) {
		t.Errorf("it has sighted only %+v", seen)
	}
}

// probesToEth0 returns a function that sends one. Like real probes, no two are alike.
func probesToEth0(t *testing.T) func(ttl uint8) {
	fd := must.Get(packetSocket())
	t.Cleanup(func() { unix.Close(fd) })
	cable := must.Get(netlink.LinkByName("swp0")).Attrs().Index
	to := &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_IP), Ifindex: cable, Halen: 6}
	copy(to.Addr[:], must.Get(netlink.LinkByName("eth0")).Attrs().HardwareAddr)
	var sent uint32
	return func(ttl uint8) {
		sent++
		out := wire.Outgoing{Tuple: ports.Slot(farPeer, own, 0).Tuple, TTL: ttl, Payload: make([]byte, 64)}
		binary.BigEndian.PutUint32(out.Payload, sent)
		for packet := range out.Packets(new([]byte)) {
			must.Do(unix.Sendto(fd, packet, 0, to))
		}
	}
}

// heardTags sends eth0 a probe with each VLAN id, and then one without a tag. It returns the ids of those that the ring has.
func heardTags(t *testing.T, ring *Ring, ids ...byte) (heard []byte) {
	const untagged = 255
	fd := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0))
	defer unix.Close(fd)
	to := &unix.SockaddrLinklayer{Ifindex: must.Get(netlink.LinkByName("swp0")).Attrs().Index}
	for _, id := range append(ids, untagged) {
		frame := slices.Concat(must.Get(netlink.LinkByName("eth0")).Attrs().HardwareAddr, []byte{2, 0, 0, 0, 0, 9})
		if id != untagged {
			frame = append(frame, 0x81, 0, 0, id)
		}
		out := wire.Outgoing{Tuple: ports.Slot(farPeer, own, 0).Tuple, TTL: id, Payload: make([]byte, 64)}
		for packet := range out.Packets(new([]byte)) {
			must.Do(unix.Sendto(fd, slices.Concat(frame, []byte{8, 0}, packet), 0, to))
		}
	}
	eventually(t, "a probe", func() bool {
		ring.Receive(func(packet []byte, _ int64, _ bool) { heard = append(heard, packet[8]) })
		return slices.Contains(heard, untagged)
	})
	return heard[:len(heard)-1]
}

func TestAFrameOfAnotherVLANDoesNotArrive(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	layout := must.Get(Interfaces([]netip.Addr{own}))
	eth0, other := must.Get(netlink.LinkByName("eth0")), &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 100}}
	vlan := func(id int, on netlink.Link) netlink.Link {
		return &netlink.Vlan{VlanId: id, LinkAttrs: netlink.LinkAttrs{Index: 100 + id, ParentIndex: on.Attrs().Index, NetNsID: -1}}
	}
	links := []netlink.Link{eth0, other, vlan(5, eth0), vlan(9, eth0), vlan(8, other), vlan(9, other)}
	links[5].Attrs().Index++
	layout.tags, layout.tagsAt = tags(links), newStack(links).tagsAt(links)
	ring := must.Get(OpenRing(layout, []netip.Addr{own}, ports, RingBytes(0)))
	defer ring.Close()
	if heard := heardTags(t, ring, 0, 5, 7, 8, 9); !slices.Equal(heard, []byte{0, 5, 9}) {
		t.Errorf("frames with the tags %v arrived", heard)
	}
}

func TestARingHearsANICThatLeftAndCameBack(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	layout := must.Get(Interfaces([]netip.Addr{own}))
	ring := must.Get(OpenRing(layout, []netip.Addr{own}, ports, RingBytes(0)))
	defer ring.Close()
	sh(t, fmt.Sprintf("ip link del eth0; ip link add eth0 index %d up type veth peer swp0; ip link set swp0 up", layout.Bound[own]))
	if !must.Get(ring.Follow(layout)) {
		t.Error("it admits no gap")
	}
	heardTags(t, ring)
}
