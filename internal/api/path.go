package api

import (
	"hash/crc32"
	"net/netip"
	"strings"
)

// A PortTag stands for the name of a switch's port, in any letter case. Zero is no port.
type PortTag uint16

// TagOf returns the low half of the CRC-32 of a name in lower case.
func TagOf(port string) PortTag {
	return PortTag(crc32.ChecksumIEEE([]byte(strings.ToLower(port))))
}

// Answer notes who answered TTL i+1.
func (p *Path) Answer(i int, from netip.Addr, port PortTag) {
	if p.Hops[i] = from; port != 0 {
		p.Ports = append(p.Ports, make([]PortTag, max(0, i+1-len(p.Ports)))...)
		p.Ports[i] = port
	}
}

// Port returns the port that the answer to TTL i+1 named, if any.
func (p *Path) Port(i int) PortTag {
	if i < len(p.Ports) {
		return p.Ports[i]
	}
	return 0
}
