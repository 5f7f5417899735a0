package fabric

import "dropsight/internal/api"

// field is where a header field lies: its lowest bit is bit shift of byte last.
type field struct {
	layer             string
	last, shift, bits int
}

// fields holds each field's place in IPv4 and in IPv6.
var fields = map[string][2]field{
	"ip_id":        {{"ip", 5, 0, 16}, {}},
	"ip_dscp":      {{"ip", 1, 2, 6}, {"ip", 1, 6, 6}},
	"ip_ttl":       {{"ip", 8, 0, 8}, {"ip", 7, 0, 8}},
	"ip_src":       {{"ip", 15, 0, 32}, {"ip", 23, 0, 128}},
	"ip_dst":       {{"ip", 19, 0, 32}, {"ip", 39, 0, 128}},
	"udp_src":      {{"udp", 1, 0, 16}, {"udp", 1, 0, 16}},
	"udp_dst":      {{"udp", 3, 0, 16}, {"udp", 3, 0, 16}},
	"udp_length":   {{"udp", 5, 0, 16}, {"udp", 5, 0, 16}},
	"udp_checksum": {{"udp", 7, 0, 16}, {"udp", 7, 0, 16}},
}

// Targets returns the bits that a flip aims at, without Value and Count. A payload offset may be
// negative. Bit 0 of a header field is the lowest bit of its value. There are none if the family
// lacks that field or bit.
func (p Params) Targets(ipv6 bool) (bits []api.Flip) {
	if p.Field != "" {
		f := fields[p.Field][count(ipv6)]
		if p.Bit >= f.bits {
			return nil
		}
		n := f.shift + p.Bit
		return []api.Flip{{Layer: f.layer, Offset: f.last - n/8, Bit: uint8(n % 8)}}
	}
	offsets := p.Offsets
	if p.Offset != nil {
		offsets = []int{*p.Offset}
	}
	for _, o := range offsets {
		bits = append(bits, api.Flip{Layer: "payload", Offset: o, Bit: uint8(p.Bit)})
	}
	return bits
}
