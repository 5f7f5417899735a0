package importer

import (
	"fmt"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// draft gathers what the files say. Names, cables, roles and addresses are settled last, since any file may bear on them.
type draft struct {
	file     string          // being read
	verbatim map[string]bool // the files that are already in the topology's own form

	rows      []topology.Row // each cable from both ends, and the addresses that a file states
	sightings []topology.Row // neighbours as one device sees them: only its own port's name is sure
	observed  []topology.Row // addresses found on a device, which may be anycast or off the fabric
	fallback  []topology.Row // addresses to use if a device has no other
	stacks    []stack
	clues     []clue
	images    map[string][]string // the devices that run each
	aliases   []alias
	portIDs   map[topology.Row]string // of the sightings whose far port goes by its description
	netbox    netbox
	panels    panels
	chassis   map[string]string   // the device of each LLDP chassis id
	ids       map[string][]string // the chassis ids that go with each name
	described map[string]string   // by format and key: the file that came from that device

	formats []string            // of notes, in order
	named   map[string][]string // what each note is about
}

func newDraft() *draft {
	return &draft{
		portIDs: map[topology.Row]string{},
		images:  map[string][]string{}, verbatim: map[string]bool{}, chassis: map[string]string{}, described: map[string]string{},
		named: map[string][]string{}, ids: map[string][]string{}, panels: panels{map[end]position{}, map[end][]position{}, map[plug]string{}},
	}
}

func (d *draft) size() int {
	return len(d.rows) + len(d.sightings) + len(d.observed) + len(d.netbox.cables) + len(d.netbox.fronts)
}

func key(name string) string { return strings.ToLower(name) }

type end struct{ device, port string }

func (e end) key() end       { return end{key(e.device), key(e.port)} }
func (e end) String() string { return e.device + ":" + e.port }

func near(r topology.Row) end { return end{r.Device, r.Port} }
func far(r topology.Row) end  { return end{r.PeerDevice, r.PeerPort} }

func reverse(r topology.Row) topology.Row {
	return topology.Row{Device: r.PeerDevice, Port: r.PeerPort, PeerDevice: r.Device, PeerPort: r.Port, File: r.File, Line: r.Line}
}

func (d *draft) row(e end, address string, line int) topology.Row {
	return topology.Row{Device: e.device, Port: e.port, Address: address, File: d.file, Line: line}
}

func (d *draft) cable(a, b end, line int) topology.Row {
	return topology.Row{Device: a.device, Port: a.port, PeerDevice: b.device, PeerPort: b.port, File: d.file, Line: line}
}

func (d *draft) addCable(r topology.Row) { d.rows = append(d.rows, r, reverse(r)) }

func (d *draft) addAddress(e end, address string, line int) {
	if address != "" {
		d.rows = append(d.rows, d.row(e, address, line))
	}
}

// claim refuses a second file of one format from the same device, as when several still have the factory's hostname.
func (d *draft) claim(format, device string) error {
	id := format + "/" + key(device)
	if other := d.described[id]; other != "" && other != d.file {
		return fmt.Errorf("it is from a device named %s, and so is %s", device, other)
	}
	d.described[id] = d.file
	return nil
}

// note adds a name to the note that format makes, which has one %s for them all.
func (d *draft) note(format, name string) {
	if d.named[format] == nil {
		d.formats = append(d.formats, format)
	}
	d.named[format] = append(d.named[format], name)
}

func (d *draft) notes() (notes []string) {
	for _, format := range d.formats {
		notes = append(notes, fmt.Sprintf(format, someNames(d.named[format])))
	}
	return notes
}

// someNames lists the first few.
func someNames(names []string) string {
	const shown = 5
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
