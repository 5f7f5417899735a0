package discover

import (
	"cmp"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// Names are what others call the switches.
type Names struct {
	Neighbours map[netip.Addr][]Neighbour // as in Observations
	DNS        map[netip.Addr]string
}

// together joins the names of what traces cannot tell apart: two leaves over the same hosts, or parallel cables.
const together = "+"

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/@+-]{0,126}$`)

// plain returns a name that came from the network, or "" if it is unfit for a topology file.
func plain(name string) string {
	if !plainName.MatchString(name) || topology.PortIsUnknown(name) {
		return ""
	}
	return name
}

// Unnamed returns the addresses whose DNS names could name the switches that go by an address. t may be nil.
func Unnamed(t *topology.Topology) (addrs []netip.Addr) {
	const portsEach = 2 // which show what their names have in common
	for _, d := range cmp.Or(t, &topology.Topology{}).Devices {
		if naming := addressesIn(d.Name); !d.Host && naming != nil {
			ports := slices.DeleteFunc(slices.Clone(d.Addrs), func(a netip.Addr) bool {
				_, onPort := t.PortLink(a)
				return !onPort
			})
			addrs = slices.Concat(addrs, naming, ports[:min(len(ports), portsEach)])
		}
	}
	return addrs
}

// nameSwitches gives each the best name that no other device has a claim to.
func (d *draft) nameSwitches(names Names) {
	taken := map[string]bool{Unplaced: true, "": true}
	heard := map[node][]string{}
	for _, h := range d.hosts {
		taken[strings.ToLower(d.inUse.Devices[h.id].Name)] = true
		if leaf, placed := d.leafOf[h]; placed {
			for _, n := range names.Neighbours[h.addr] {
				heard[leaf] = append(heard[leaf], plain(n.Switch))
			}
		}
	}
	addresses := d.namingAddresses()
	for _, propose := range []func(node) string{
		func(s node) string { return d.byLLDP(s, heard[s]) },
		func(s node) string { return withoutAddress(d.formerName(s)) },
		func(s node) string { return commonDomain(d.switches[s].addrs, names.DNS) },
		func(s node) string {
			return joined(addresses[s], func(a netip.Addr) string { return plain(names.DNS[a]) })
		},
		func(s node) string { return joined(addresses[s], netip.Addr.String) },
	} {
		proposed, claims := map[node]string{}, map[string]int{}
		for s, device := range d.switches {
			if device.name == "" {
				proposed[s] = propose(s)
				claims[strings.ToLower(proposed[s])]++
			}
		}
		for s, name := range proposed {
			if folded := strings.ToLower(name); claims[folded] == 1 && !taken[folded] {
				d.switches[s].name, taken[folded] = name, true
			}
		}
	}
	for s, device := range d.switches {
		if device.name == "" { // a host goes by its address
			device.name = "switch-" + joined(addresses[s], netip.Addr.String)
		}
	}
}

func (d *draft) formerName(s node) string {
	if d.isNew(s) {
		return ""
	}
	return d.inUse.Devices[d.known[s]].Name
}

// addressesIn returns those of a name that is made of addresses.
func addressesIn(name string) (addrs []netip.Addr) {
	for part := range strings.SplitSeq(name, together) {
		if a, err := netip.ParseAddr(part); err == nil {
			addrs = append(addrs, a)
		}
	}
	return addrs
}

func withoutAddress(name string) string {
	if addressesIn(name) != nil {
		return ""
	}
	return name
}

// byLLDP names a leaf as its hosts have heard it, unless they hear more than a pair of switches.
func (d *draft) byLLDP(s node, heard []string) string {
	heard = slices.Compact(slices.Sorted(slices.Values(heard)))
	former := strings.Split(d.formerName(s), together)
	unheard := func(name string) bool { return !slices.Contains(former, name) }
	if len(heard) > 2 || slices.Contains(heard, "") || !slices.ContainsFunc(heard, unheard) {
		return ""
	}
	return strings.Join(heard, together)
}

// namingAddresses returns the one or two addresses that each switch goes by. They stay as they were.
func (d *draft) namingAddresses() map[node][]netip.Addr {
	users := map[netip.Addr]int{}
	for _, device := range d.switches {
		for a := range device.addrs {
			users[a]++
		}
	}
	naming := map[node][]netip.Addr{}
	for s, device := range d.switches {
		var own, loopbacks []netip.Addr
		for _, a := range slices.SortedFunc(maps.Keys(device.addrs), netip.Addr.Compare) {
			if users[a] > 1 {
				continue
			}
			own = append(own, a)
			if n, seen := d.nodeAt[a]; seen && device.addrs[a] == silent && len(d.addresses[n].before) > 0 {
				loopbacks = append(loopbacks, a)
			}
		}
		former := addressesIn(d.formerName(s))
		switch {
		case former != nil && slices.Contains(own, former[0]):
			naming[s] = former
		case len(loopbacks) == 1 || len(loopbacks) == 2:
			naming[s] = loopbacks
		default:
			naming[s] = own[:min(len(own), 1)]
		}
	}
	return naming
}

// joined names each address. It is empty if one has no name.
func joined(addrs []netip.Addr, name func(netip.Addr) string) string {
	var names []string
	for _, a := range addrs {
		if names = append(names, name(a)); name(a) == "" {
			return ""
		}
	}
	return strings.Join(slices.Compact(names), together)
}

// commonDomain returns what the names of several ports end in, such as leaf1.example.com for swp1.leaf1.example.com.
func commonDomain(addrs map[netip.Addr]node, dns map[netip.Addr]string) string {
	var common []string
	ports := 0
	for a, faces := range addrs {
		if faces == silent || plain(dns[a]) == "" {
			continue
		}
		labels := strings.Split(dns[a], ".")
		if ports++; ports == 1 {
			common = labels[1:]
		}
		if !slices.Equal(common, labels[1:]) {
			return ""
		}
	}
	if ports < 2 {
		return ""
	}
	return plain(strings.Join(common, "."))
}

// portName names the port of a switch that leads to a neighbour, as its own answers do, or else by its address.
func (d *draft) portName(s, neighbour node, addrs []netip.Addr) string {
	var told []string
	if in := d.graph[neighbour].out[s]; in != nil {
		told = slices.Sorted(maps.Keys(in.portNames))
	}
	former := d.formerPort(s, neighbour)
	if former != "" {
		told = slices.Compact(slices.Sorted(slices.Values(append(told, strings.Split(former, together)...))))
	}
	name := plain(strings.Join(told, together))
	if name != "" && !d.toldElsewhere(s, neighbour, told) {
		return name
	}
	if len(addrs) == 1 {
		return addrs[0].String()
	}
	return topology.UnknownPort(d.switches[neighbour].name)
}

// toldElsewhere reports whether a switch has also given one of some names to a port that leads to another neighbour.
func (d *draft) toldElsewhere(s, neighbour node, names []string) bool {
	for other := range d.switches[s].neighbours {
		for _, name := range names {
			if other != neighbour && d.graph[other].out[s].portNames[name] {
				return true
			}
		}
	}
	return false
}

// formerPort returns the name that answers have given a port before, if any.
func (d *draft) formerPort(s, neighbour node) (name string) {
	if d.isNew(s) || d.isNew(neighbour) {
		return ""
	}
	for _, l := range d.inUse.Trunks(d.known[s]) {
		if link := &d.inUse.Links[l]; link.To == d.known[neighbour] {
			name = cmp.Or(name, plain(withoutAddress(link.FromPort)))
		}
	}
	return name
}
