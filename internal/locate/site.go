package locate

import (
	"net/netip"
	"slices"

	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// A site is a place where a fault can be: a link, or a whole switch.
// Links keep their ids, and switches follow them.
type site int32

// fabric is the topology with the load that the plan has put on it over time.
type fabric struct {
	*topology.Topology
	tiers     int     // the highest tier of any switch
	epochs    []epoch // oldest first; the first one reaches back for ever
	racks     []rack
	absentees []absentee
	nodes     []node // scratch space for routes, by device
	shapes    shapes
}

// A rack is a switch with the hosts whose first cable leads to it.
type rack struct {
	tor   topology.DeviceID
	hosts []topology.DeviceID
}

func newFabric(t *topology.Topology, p *plan.Plan) *fabric {
	f := &fabric{Topology: t, tiers: 1, nodes: make([]node, len(t.Devices))}
	f.shapes = shapes{edges: map[netip.Addr]*edge{}, kins: map[string]int32{}, known: map[shapeKey]*shape{}}
	for id, d := range t.Devices {
		f.tiers = min(max(f.tiers, d.Tier), len(tiered{}))
		r := rack{tor: topology.DeviceID(id)}
		for _, down := range d.Out {
			if host := t.Links[down].To; t.Devices[host].Host && t.Devices[host].In[0] == down {
				r.hosts = append(r.hosts, host)
			}
		}
		if len(r.hosts) > 0 {
			f.racks = append(f.racks, r)
		}
	}
	f.setPlan(p, 0)
	return f
}

func (f *fabric) torOf(host topology.DeviceID) topology.DeviceID {
	return f.Links[f.Devices[host].Out[0]].To
}

func (f *fabric) sites() int { return len(f.Links) + len(f.Devices) }

func (f *fabric) switchSite(d topology.DeviceID) site { return site(len(f.Links)) + site(d) }

func (f *fabric) isSwitch(s site) bool { return int(s) >= len(f.Links) }

func (f *fabric) switchAt(s site) topology.DeviceID { return topology.DeviceID(int(s) - len(f.Links)) }

// hostAt returns the host at one end of s, if s is a host's link.
func (f *fabric) hostAt(s site) (topology.DeviceID, bool) {
	if f.isSwitch(s) {
		return 0, false
	}
	link := &f.Links[s]
	if f.Devices[link.From].Host {
		return link.From, true
	}
	return link.To, f.Devices[link.To].Host
}

// level indexes a tiered by the tier that every probe through s reaches.
func (f *fabric) level(s site) int {
	if f.isSwitch(s) {
		return min(max(f.Devices[f.switchAt(s)].Tier, 1), f.tiers) - 1
	}
	return max(f.level(f.switchSite(f.Links[s].From)), f.level(f.switchSite(f.Links[s].To)))
}

// links lists the links of s: itself, or both directions of a switch's cables.
func (f *fabric) links(s site) []topology.LinkID {
	if !f.isSwitch(s) {
		return []topology.LinkID{topology.LinkID(s)}
	}
	d := &f.Devices[f.switchAt(s)]
	return slices.Concat(d.In, d.Out)
}

// onePlace reports whether no evidence could ever narrow sites down.
func (f *fabric) onePlace(sites []site) bool {
	return len(sites) > 0 && !slices.ContainsFunc(sites[1:], func(s site) bool { return !f.twins(sites[0], s) })
}

// twins reports whether a and b are links that carry the same five-tuples, as far as any trace can show.
func (f *fabric) twins(a, b site) bool {
	return !f.isSwitch(a) && !f.isSwitch(b) && slices.Contains(f.Twins(topology.LinkID(a)), topology.LinkID(b))
}

// ends lists the devices of s.
func (f *fabric) ends(s site) []topology.DeviceID {
	if f.isSwitch(s) {
		return []topology.DeviceID{f.switchAt(s)}
	}
	return []topology.DeviceID{f.Links[s].From, f.Links[s].To}
}

func (f *fabric) name(s site) string {
	if f.isSwitch(s) {
		return f.Devices[f.switchAt(s)].Name
	}
	return f.API(topology.LinkID(s)).String()
}
