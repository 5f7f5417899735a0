package topology

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// A file that has the first of these comments is whole only if it has the second.
const beginMark, endMark = "# dropsight begin", "# dropsight end"

func checkMarks(text []byte) error {
	if bytes.Contains(text, []byte(beginMark)) && !bytes.Contains(text, []byte(endMark)) {
		return fmt.Errorf("the file is cut short: it has the line %q, and lacks %q", beginMark, endMark)
	}
	return nil
}

// MarkedWhole reports whether a file says that it is whole, whatever it lacks.
func MarkedWhole(file []byte) bool {
	text, _ := Text(file) // what cannot be read says nothing
	return bytes.Contains(text, []byte(endMark))
}

// MarkWhole makes what CSV wrote say that it is whole.
func MarkWhole(csv []byte) []byte { return slices.Concat(csv, []byte(endMark+"\n")) }

// ErrLooksCut is for a file that may also be meant as it is.
var ErrLooksCut = fmt.Errorf("the file seems to be cut short (if it is whole, end it with the line %q)", endMark)

// LosesOnlyItsEnd reports whether next is smaller than the topology in use, and lacks none of its devices but the last.
// A file that was cut between rows is like that, and so is one whose last rows were removed on purpose.
func LosesOnlyItsEnd(inUse, next *Topology) bool {
	has := func(d Device) bool {
		_, ok := next.Named(d.Name)
		return ok
	}
	kept := 0
	for kept < len(inUse.Devices) && has(inUse.Devices[kept]) {
		kept++
	}
	return len(next.Links) < len(inUse.Links) && kept > 0 && !slices.ContainsFunc(inUse.Devices[kept:], has)
}

// CheckWhole returns an error if file, which gave next, shows by the topology in use that it was cut short.
func CheckWhole(inUse, next *Topology, file []byte) error {
	text, err := Text(file)
	if err != nil || inUse == nil || MarkedWhole(text) {
		return err
	}
	// Any cut of what CSV wrote that loses a cabled device leaves a row that names it. This is for the others.
	whole := inUse.CSV()
	if len(next.Devices) == len(inUse.Devices) && bytes.HasPrefix(whole, text) && !bytes.Equal(next.CSV(), whole) {
		return fmt.Errorf("%w: it is the topology in use without its last rows", ErrLooksCut)
	}
	if bytes.HasSuffix(text, []byte("\n")) || bytes.HasSuffix(text, []byte("\r")) {
		return nil
	}
	return checkLastRow(inUse, next, file)
}

// checkLastRow returns an error if a file lacks hosts, and stops in the midst of a row that inUse completes.
func checkLastRow(inUse, next *Topology, file []byte) error {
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
