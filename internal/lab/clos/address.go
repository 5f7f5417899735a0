package clos

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// Every interface gets a number, which gives both its IPv4 address (198.18.0.0 plus the number)
// and its IPv6 address (fd64:7369:6768:: plus the number).
const (
	base4   = 198<<24 | 18<<16
	base6   = 0xfd64_7369_6768_0000
	numbers = 1<<17 - 1<<12 // 198.19.240.0/20 is left for the management network
)

// number gives out addresses. The two ends of a cable share a /31 or /127. Where 198.18.0.0/15
// is too small for that, the links between switches stay unnumbered.
func (c *Clos) number() error {
	c.owners = []int32{-1, -1}
	next := func(owner int) []netip.Addr {
		c.owners = append(c.owners, int32(owner))
		return c.addrs(len(c.owners) - 1)
	}
	cable := func(up int) {
		for _, id := range []int{up, up ^ 1} {
			c.Links[id].Addrs = next(c.Links[id].From)
		}
	}
	trunks := 0
	for i := range c.Devices {
		switch d := &c.Devices[i]; {
		case d.Tier != Host:
			trunks += len(d.Up)
		case len(d.Up) == 1:
			cable(d.Up[0])
			d.Addrs = c.Links[d.Up[0]].Addrs
		}
	}
	for i := range c.Devices {
		if d := &c.Devices[i]; d.Addrs == nil {
			d.Addrs = next(i)
		}
	}
	if len(c.owners)%2 == 1 {
		next(-1)
	}
	if len(c.owners) > numbers {
		return errors.New("its hosts and switches do not fit in 198.18.0.0/15")
	}
	if len(c.owners)+2*trunks <= numbers {
		for id := 0; id < len(c.Links); id += 2 {
			if c.Devices[c.Links[id].From].Tier != Host {
				cable(id)
			}
		}
	}
	return nil
}

func (c *Clos) addrs(number int) (addrs []netip.Addr) {
	if c.Spec.Family != "ipv6" {
		var a [4]byte
		binary.BigEndian.PutUint32(a[:], base4+uint32(number))
		addrs = append(addrs, netip.AddrFrom4(a))
	}
	if c.Spec.Family != "ipv4" {
		var a [16]byte
		binary.BigEndian.PutUint64(a[:], base6)
		binary.BigEndian.PutUint64(a[8:], uint64(number))
		addrs = append(addrs, netip.AddrFrom16(a))
	}
	return addrs
}

// Owner returns the device that has an address. It is cheap enough to call for every packet.
func (c *Clos) Owner(a netip.Addr) (int, bool) {
	b := a.As16()
	var n uint64
	switch {
	case a.Is4() && c.Spec.Family != "ipv6":
		n = uint64(binary.BigEndian.Uint32(b[12:]) - base4)
	case binary.BigEndian.Uint64(b[:]) == base6 && c.Spec.Family != "ipv4":
		n = binary.BigEndian.Uint64(b[8:])
	default:
		return 0, false
	}
	if n >= uint64(len(c.owners)) {
		return 0, false
	}
	return int(c.owners[n]), c.owners[n] >= 0
}

// HostOf is Owner for hosts' addresses only.
func (c *Clos) HostOf(a netip.Addr) (int, bool) {
	d, ok := c.Owner(a)
	return d, ok && c.Devices[d].Tier == Host
}
