package importer

import (
	"regexp"
	"slices"

	"dropsight/internal/topology"
)

var (
	managementPort = regexp.MustCompile(`(?i)^(mgmt|management|ma\d|fxp0|idrac|ilo|ipmi|bmc|oob)`)
	cpuPort        = regexp.MustCompile(`^(eth0|(em|me)\d(\.0)?|vme(\.0)?)$`)
	managementName = regexp.MustCompile(`(?i)(^|[^a-z])(oob|mgmt|management)([^a-z]|$)`)
)

// leaveOut drops the ports that out selects, and the far ends of their cables, with their addresses.
func (d *draft) leaveOut(out func(end) bool) {
	cut := func(r topology.Row) bool { return r.PeerDevice != "" && out(far(r)) }
	gone := map[end]bool{}
	for _, r := range slices.Concat(d.rows, d.sightings) {
		gone[near(r).key()] = gone[near(r).key()] || cut(r)
	}
	for _, r := range d.sightings { // a port stays if it has another neighbour
		gone[near(r).key()] = gone[near(r).key()] && cut(r)
	}
	for _, rows := range []*[]topology.Row{&d.rows, &d.sightings, &d.observed, &d.fallback} {
		*rows = slices.DeleteFunc(*rows, func(r topology.Row) bool { return out(near(r)) || cut(r) || gone[near(r).key()] })
	}
}

// exclude drops what the user's pattern matches, and the devices that a file puts outside the fabric.
func (d *draft) exclude(pattern *regexp.Regexp) {
	skipped := d.devicesWith(outside)
	d.leaveOut(func(e end) bool {
		return skipped[key(e.device)] || pattern != nil && (pattern.MatchString(e.device) || pattern.MatchString(e.String()))
	})
}

func (d *draft) leaveOutLoops() {
	loops := map[end]bool{}
	for _, r := range d.rows {
		if key(r.Device) == key(r.PeerDevice) {
			loops[near(r).key()] = true
			d.note("left out the loop cables on %s: no path between hosts crosses them", near(r).String())
		}
	}
	d.leaveOut(func(e end) bool { return loops[e.key()] })
}

// leaveOutManagement drops the cables of management ports, and the management switches that those lead to.
// Left in, such a switch would look like the shortest way between any two hosts.
func (d *draft) leaveOutManagement() {
	asic := map[string]bool{} // on these, a cpuPort is not a port of the switching chip
	for _, r := range d.rows {
		asic[key(r.Device)] = asic[key(r.Device)] || switchPort.MatchString(r.Port)
	}
	ports, devices := map[end]bool{}, map[string]bool{}
	for _, r := range d.rows {
		if r.PeerDevice == "" || d.verbatim[r.File] || !managementPort.MatchString(r.Port) && (!cpuPort.MatchString(r.Port) || !asic[key(r.Device)]) {
			continue
		}
		if ports[near(r).key()] = true; managementName.MatchString(r.PeerDevice) {
			devices[key(r.PeerDevice)] = true
			d.note("left out the management network: %s", r.PeerDevice)
		} else {
			d.note("left out the cables from management ports to %s; if that is the management network, --exclude it", r.PeerDevice)
		}
	}
	d.leaveOut(func(e end) bool { return ports[e.key()] || devices[key(e.device)] })
	cables := map[string]int{}
	for _, r := range d.rows {
		if r.PeerDevice != "" && !d.verbatim[r.File] && managementName.MatchString(r.Device) {
			if cables[key(r.Device)]++; cables[key(r.Device)] == 3 { // more than a server has
				d.note("kept %s, which no known management port leads to; if that is the management network, --exclude it", r.Device)
			}
		}
	}
}
