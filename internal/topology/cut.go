package topology

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// CheckWhole returns an error if file, which gave next, shows that it was cut short: it lacks hosts of the topology in use,
// and stops in the midst of a row that the topology in use completes. A cut between rows leaves no such sign.
func CheckWhole(inUse, next *Topology, file []byte) error {
	text, err := Text(file)
	if err != nil || inUse == nil || bytes.HasSuffix(text, []byte("\n")) || bytes.HasSuffix(text, []byte("\r")) {
		return err
	}
	rows, err := ParseRows(file)
	if err != nil || len(rows) == 0 || len(Compare(inUse, next).Hosts.Removed) == 0 {
		return err
	}
	last := &rows[len(rows)-1]
	was, known := inUse.Named(last.Device)
	if !known {
		return nil
	}
	begins := func(part, whole string) bool {
		return part != "" && len(part) < len(whole) && strings.HasPrefix(fold(whole), fold(part))
	}
	is, _ := next.Named(last.Device)
	before, after := &inUse.Devices[was], &next.Devices[is]
	uncabled := after.Host && len(after.Out) == 0 && len(before.Out) > 0
	port := slices.ContainsFunc(before.Out, func(l LinkID) bool {
		return fold(inUse.Links[l].FromPort) == fold(last.Port) && begins(last.PeerPort, inUse.Links[l].ToPort)
	})
	address := !slices.ContainsFunc(before.Addrs, func(a netip.Addr) bool { return a.String() == last.Address }) &&
		slices.ContainsFunc(before.Addrs, func(a netip.Addr) bool { return begins(last.Address, a.String()) })
	if uncabled || port || address {
		return fmt.Errorf("the file lacks some hosts, and seems to be cut short in %s; if it is whole, end it with a line break", last.where())
	}
	return nil
}
