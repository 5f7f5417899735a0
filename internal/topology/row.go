package topology

import (
	"fmt"
	"net/netip"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The roles of a device.
const (
	RoleHost   = "host"
	RoleSwitch = "switch"
)

const maxName = 255

// Row is one line of a topology file: an interface, with at most one of its addresses.
type Row struct {
	Device, Role, Port, Address, PeerDevice, PeerPort string
	// VRF names the hosts' addresses that can reach each other. Those with none form one more such set. A switch's is ignored.
	VRF string
	// Line and File are for error messages, and either may be left out. Without both, rows are counted from 1.
	Line int
	File string
}

func (r *Row) where() string {
	switch {
	case r.File == "":
		return fmt.Sprintf("line %d", r.Line)
	case r.Line == 0:
		return r.File
	}
	return fmt.Sprintf("%s line %d", r.File, r.Line)
}

func (r *Row) errorf(format string, args ...any) error {
	return fmt.Errorf("%s: %w", r.where(), fmt.Errorf(format, args...))
}

// check finds what is wrong with a row on its own.
func (r *Row) check() error {
	for _, name := range []string{r.Device, r.Role, r.Port, r.Address, r.PeerDevice, r.PeerPort, r.VRF} {
		if len(name) > maxName {
			return r.errorf("a field is longer than %d bytes", maxName)
		}
		if strings.ContainsFunc(name, func(c rune) bool { return !unicode.IsGraphic(c) || c == utf8.RuneError }) {
			return r.errorf("%+q has a control character or is not UTF-8; save the file as UTF-8", name)
		}
		if strings.IndexAny(name, "=+-@#") == 0 { // a spreadsheet's formula or error, or a comment
			return r.errorf("%q cannot start with %c; leave the field empty if there is no value", name, name[0])
		}
	}
	switch role := fold(r.Role); {
	case r.Device == "":
		return r.errorf("device is empty")
	case role != RoleHost && role != RoleSwitch:
		return r.errorf("the role of %s is %q; it must be host or switch", r.Device, r.Role)
	case r.Port == "":
		return r.errorf("port is empty")
	case (r.PeerDevice == "") != (r.PeerPort == ""):
		return r.errorf("give both peer_device and peer_port, or neither")
	case fold(r.PeerDevice) == fold(r.Device):
		return r.errorf("%s is cabled to itself", r.Device)
	}
	return nil
}

// addr returns the zero address for none, and for those that repeat on every device: 127.0.0.1, ::1 and fe80::/10.
func (r *Row) addr() (netip.Addr, error) {
	if r.Address == "" {
		return netip.Addr{}, nil
	}
	a, err := netip.ParseAddr(r.Address)
	if prefix, prefixErr := netip.ParsePrefix(r.Address); prefixErr == nil {
		a, err = prefix.Addr(), nil
	}
	a = a.Unmap()
	switch {
	case err != nil:
		return a, r.errorf("%q is not an IP address; give each address a row of its own", r.Address)
	case a == netip.AddrFrom4([4]byte{127, 0, 0, 1}), a.Is6() && (a.IsLoopback() || a.IsLinkLocalUnicast()):
		return netip.Addr{}, nil
	case a.IsUnspecified(), a.IsMulticast(), a.Zone() != "":
		return a, r.errorf("%s is not a unicast address", r.Address)
	}
	return a, nil
}
