package importer

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// Besides the topology's two roles, a clue may give these.
const (
	outside = "outside" // of the fabric
	panel   = "panel"   // it passes cables through
	routing = "routing" // it speaks BGP, so its one known cable may not be its only one
)

// weight ranks clues. The heaviest that agree decide.
type weight int

const (
	setup    weight = iota + 1 // how the device is set up, such as its image
	naming                     // what it and its ports are called
	platform                   // it runs a network operating system, or says that it is an end station
	stated                     // another tool's role for it
	listed                     // its role in a topology file
)

// clue is one sign of a device's role.
type clue struct {
	device, role string
	weight       weight
}

// word matches any of the alternatives between characters that are not letters.
func word(alternatives string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^a-z])(` + alternatives + `)(e?s)?([^a-z]|$)`)
}

var (
	hostWord = word(`[a-z]*(host|server|client|worker)|srv|compute|storage|gpu|dgx|hgx|web|app|db|pc|vm|hv|esxi?|hypervisor|control-plane|h\d+`)
	// A few letters may follow the word, as in leafa.
	switchWord   = word(`[a-z]*(leaf|spine|switch|router)[a-z]?|tor|agg|aggr|aggregation|access|core|border|exit|rail|dist|isp|[ad]?sw|rtr?|gw|dcgw|gateway|fw|firewall`)
	switchPort   = regexp.MustCompile(`(?i)^(swp\d|etp\d|ethernet-?\d+[/\d]|e\d+-\d|(ge|xe|et)-\d|[a-z]*gig[a-z]*\d|(eth?|te|gi|hu)\d+/\d)`)
	hostPort     = regexp.MustCompile(`^(en[ospx]\d|ib\d|vmnic\d)`)
	serverOS     = regexp.MustCompile(`(?i)ubuntu|debian|centos|rocky|fedora|red hat|alpine|multitool|netshoot|iperf|host`)
	routingSuite = word(`frr|quagga|bird|gobgp|vtysh|vpp|cx|ovs|openvswitch`)
	networkOS    = regexp.MustCompile(`(?i)sonic|cumulus|arista|juniper|junos|cisco|nx-os|nokia|srlinux|mellanox|onyx|vyos|mikrotik|dell emc networking`)
)

func (d *draft) addClue(device, role string, w weight) {
	d.clues = append(d.clues, clue{device, role, w})
}

// addWords takes the clues in a name. "server-leaf1" has both, and so decides nothing.
func (d *draft) addWords(device, name string, w weight) {
	if hostWord.MatchString(name) {
		d.addClue(device, topology.RoleHost, w)
	}
	if switchWord.MatchString(name) {
		d.addClue(device, topology.RoleSwitch, w)
	}
}

// describe takes the clues in another tool's word for a device's role.
func (d *draft) describe(device, role string) {
	switch strings.ToLower(role) {
	case "oob-switch", "oob-server", "fake":
		d.addClue(device, outside, stated)
	default:
		d.addWords(device, role, stated)
	}
}

func (d *draft) addImage(device, image string) { d.images[image] = append(d.images[image], device) }

// addImageClues goes by the names of virtual machines' and containers' images, unless one also serves in the other role.
func (d *draft) addImageClues() {
	known := d.roleClues()
	for image, devices := range d.images {
		role := topology.RoleHost
		if name := path.Base(image); networkOS.MatchString(name) || routingSuite.MatchString(name) {
			role = topology.RoleSwitch
		} else if !serverOS.MatchString(name) {
			continue
		}
		if !slices.ContainsFunc(devices, func(device string) bool { return cmp.Or(known[key(device)].role, role) != role }) {
			for _, device := range devices {
				d.addClue(device, role, setup)
			}
		}
	}
}

// addNaming takes the clues in the names of devices and of their cabled ports.
func (d *draft) addNaming() {
	seen := map[string]bool{}
	for _, r := range d.rows {
		if !seen[key(r.Device)] {
			short, _, _ := strings.Cut(r.Device, ".")
			d.addWords(r.Device, short, naming)
			seen[key(r.Device)] = true
		}
		switch {
		case r.PeerDevice == "":
		case switchPort.MatchString(r.Port):
			d.addClue(r.Device, topology.RoleSwitch, naming)
		case hostPort.MatchString(r.Port):
			d.addClue(r.Device, topology.RoleHost, setup)
		}
	}
}

func (d *draft) devicesWith(role string) map[string]bool {
	devices := map[string]bool{}
	for _, c := range d.clues {
		if c.role == role {
			devices[key(c.device)] = true
		}
	}
	return devices
}

// roleClues returns, by key, the clue that decides each device's role. Clues of one weight that disagree leave it to lighter ones.
func (d *draft) roleClues() map[string]clue {
	has := map[clue]bool{}
	for _, c := range d.clues {
		has[clue{key(c.device), c.role, c.weight}] = true
	}
	deciding := map[string]clue{}
	for c := range has {
		other, isRole := map[string]string{topology.RoleHost: topology.RoleSwitch, topology.RoleSwitch: topology.RoleHost}[c.role]
		if isRole && !has[clue{c.device, other, c.weight}] && c.weight > deciding[c.device].weight {
			deciding[c.device] = c
		}
	}
	return deciding
}
