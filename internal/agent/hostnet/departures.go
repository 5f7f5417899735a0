package hostnet

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/rotation"
)

// Departures checks that each send reaches a port, past every qdisc. That tells whether a qdisc's drops were probes.
// It makes the kernel clone every packet that the host sends, so it is opened only while a qdisc drops.
type Departures struct {
	tap   *tap
	ports rotation.Ports
	sends []send           // not yet judged, oldest first
	owed  map[identity]int // payload bytes not yet seen
}

type send struct {
	identity
	at time.Duration
}

// identity is the same for all datagrams of one send.
type identity struct {
	ports uint32
	head  uint64
}

// identityBytes of the payload are the same in every probe of a train, or their complement.
const identityBytes = 24

func identify(ports uint32, payload []byte) identity {
	if len(payload) < identityBytes {
		return identity{ports, uint64(len(payload))}
	}
	le := binary.LittleEndian
	head := le.Uint64(payload) ^ le.Uint64(payload[8:]) ^ le.Uint64(payload[16:])
	return identity{ports, min(head, ^head)}
}

// OpenDepartures starts to watch the layout's ports.
func OpenDepartures(l *Layout, ports rotation.Ports) (*Departures, error) {
	t, err := openTap(blockSize, 32)
	if err != nil {
		return nil, err
	}
	d := &Departures{tap: t, ports: ports, owed: map[identity]int{}}
	if err := d.Follow(l); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Follow moves to a new layout.
func (d *Departures) Follow(l *Layout) error {
	_, err := d.tap.listen(departuresFilter(l, d.ports), l.indexes(func(d Device) bool { return d.Port }))
	return err
}

// Sent takes a send that the host has accepted.
func (d *Departures) Sent(out *wire.Outgoing, now time.Duration) {
	id := identify(uint32(out.Tuple.SrcPort)<<16|uint32(out.Tuple.DstPort), out.Payload)
	d.owed[id] += len(out.Payload)
	d.sends = append(d.sends, send{id, now})
}

// Missing returns how many sends have not left whole in time, since the last call. Call it every tick.
func (d *Departures) Missing(now time.Duration) (missing uint64) {
	const patience = 2*RingLag + 6*time.Millisecond
	for p, packet := range d.tap.packets {
		headers := wire.Overhead(netip.IPv4Unspecified())
		if packet[0]>>4 == 6 {
			headers = wire.Overhead(netip.IPv6Unspecified())
		}
		if len(packet) < headers {
			continue
		}
		if id := identify(binary.BigEndian.Uint32(packet[headers-8:]), packet[headers:]); d.owed[id] > 0 {
			d.owed[id] -= int(p.Len) - headers
		}
	}
	due := 0
	for ; due < len(d.sends) && now-d.sends[due].at >= patience; due++ {
		if d.owed[d.sends[due].identity] > 0 {
			missing++
		}
		delete(d.owed, d.sends[due].identity)
	}
	d.sends = slices.Delete(d.sends, 0, due)
	return missing
}

// Close stops watching.
func (d *Departures) Close() { d.tap.close() }
