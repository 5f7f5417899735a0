// Package lldp listens to what a host's switches say of themselves. It sends nothing.
package lldp

import (
	"encoding/binary"
	"time"
)

// The kinds of TLV that are read (IEEE 802.1AB).
const (
	endOfFrame = iota
	chassisID
	portID
	timeToLive
	portDescription
	systemName
)

// The kinds of port id that are text.
const interfaceAlias, interfaceName, locallyAssigned = 1, 5, 7

// longestName is more than a name needs. A longer one is ignored.
const longestName = 128

// An advert is one frame's content.
type advert struct {
	system, port string
	lasts        time.Duration
}

// parse reports false for a frame that is cut short, or that names no system.
func parse(frame []byte) (a advert, ok bool) {
	var description string
	for len(frame) >= 2 {
		header := binary.BigEndian.Uint16(frame)
		kind, length := header>>9, int(header&0x1ff)
		if kind == endOfFrame {
			break
		}
		if len(frame) < 2+length {
			return a, false
		}
		value := frame[2 : 2+length]
		switch frame = frame[2+length:]; {
		case length < 2 && kind != systemName || length > longestName:
		case kind == portID && (value[0] == interfaceAlias || value[0] == interfaceName || value[0] == locallyAssigned):
			a.port = string(value[1:])
		case kind == timeToLive:
			a.lasts = time.Duration(binary.BigEndian.Uint16(value)) * time.Second
		case kind == portDescription:
			description = string(value)
		case kind == systemName:
			a.system = string(value)
		}
	}
	if a.port == "" { // lldpd gives a MAC address as the id, and the port's name as its description
		a.port = description
	}
	return a, a.system != "" && printable(a.system) && printable(a.port)
}

func printable(text string) bool {
	for _, c := range text {
		if c < ' ' || c > '~' {
			return false
		}
	}
	return true
}
