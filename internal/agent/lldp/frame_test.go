package lldp

import (
	"slices"
	"testing"
	"time"
)

func tlv(kind int, value string) []byte {
	return append([]byte{byte(kind<<1 | len(value)>>8), byte(len(value))}, value...)
}

func TestParse(t *testing.T) {
	const mac = "\x02\x00\x00\x00\x00\x01"
	frame := func(port, system string) []byte {
		return slices.Concat(tlv(chassisID, "\x04"+mac), tlv(portID, port), tlv(timeToLive, "\x00\x78"),
			tlv(portDescription, "swp7"), tlv(systemName, system), tlv(127, "any"), tlv(endOfFrame, ""))
	}
	whole := frame("\x05Ethernet1/7", "leaf1")
	for name, c := range map[string]struct {
		frame []byte
		want  advert
	}{
		"a named port":         {whole, advert{"leaf1", "Ethernet1/7", 2 * time.Minute}},
		"a MAC address for id": {frame("\x03"+mac, "leaf1"), advert{"leaf1", "swp7", 2 * time.Minute}},
		"no system name":       {frame: frame("\x05swp7", "")},
		"a control character":  {frame: frame("\x05swp7", "leaf\x1b1")},
		"cut short":            {frame: whole[:len(whole)-4]},
	} {
		if got, ok := parse(c.frame); ok != (c.want != advert{}) || ok && got != c.want {
			t.Errorf("%s: %+v, %v", name, got, ok)
		}
	}
}
