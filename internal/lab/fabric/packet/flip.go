package packet

import (
	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

// Flip changes a single, real UDP packet as f says, and returns the bits that changed.
// None does if the packet is too short, if a stuck bit already has its value,
// or if the bits of a neutral pair are equal, so that they would not cancel.
func (p *Packet) Flip(f fabric.Params) []api.Flip {
	var flips []api.Flip
	for _, bit := range f.Targets(p.IPv6) {
		layer := p.layer(bit.Layer)
		if bit.Offset < 0 {
			bit.Offset += len(layer)
		}
		if bit.Offset < 0 || bit.Offset >= len(layer) {
			continue
		}
		bit.Value, bit.Count = ^layer[bit.Offset]>>bit.Bit&1, 1
		if f.Mode == "stuck0" && bit.Value == 1 || f.Mode == "stuck1" && bit.Value == 0 {
			continue
		}
		flips = append(flips, bit)
	}
	if f.Mode == "neutral_pair" && (len(flips) != 2 || flips[0].Value == flips[1].Value || (flips[0].Offset-flips[1].Offset)%2 != 0) {
		return nil
	}
	for _, bit := range flips {
		b := &p.layer(bit.Layer)[bit.Offset]
		*b = *b&^(1<<bit.Bit) | bit.Value<<bit.Bit
	}
	if flips != nil && f.Checksum == "recomputed" && f.Field != "udp_checksum" {
		p.sealHeader()
		p.seedUDP()
		finishSum(p.Datagram(), udpChecksum)
	}
	return flips
}

func (p *Packet) layer(name string) []byte {
	switch name {
	case "ip":
		return p.ip[:p.l4]
	case "udp":
		return p.Datagram()[:UDPLen]
	}
	return p.payload()
}
