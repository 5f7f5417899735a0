package review

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// The names of the groups that no label gives.
const wholeFleet, unlabelled = "all", "(none)"

// groups are the hosts that share a label.
type groups struct {
	*topology.Topology
	names []string
	hosts [][]string // by group
	// of has the groups that each device serves. A switch serves those of all the hosts below it.
	of [][]int
}

// newGroups gives a host without a label that of its switch. labels is nil for one group.
func newGroups(t *topology.Topology, labels map[string]string) *groups {
	g := &groups{Topology: t, of: make([][]int, len(t.Devices))}
	labelOf := func(d topology.DeviceID) string { return labels[strings.ToLower(t.Devices[d].Name)] }
	members := map[string][]topology.DeviceID{}
	var switches []topology.DeviceID
	for d := range topology.DeviceID(len(t.Devices)) {
		if !t.Devices[d].Host {
			switches = append(switches, d)
			continue
		}
		name := labelOf(d)
		for _, l := range t.Devices[d].Out {
			name = cmp.Or(name, labelOf(t.Links[l].To))
		}
		if name = cmp.Or(name, unlabelled); labels == nil {
			name = wholeFleet
		}
		members[name] = append(members[name], d)
	}
	g.names = slices.Sorted(maps.Keys(members))
	g.hosts = make([][]string, len(g.names))
	for i, name := range g.names {
		for _, d := range members[name] {
			g.hosts[i], g.of[d] = append(g.hosts[i], t.Devices[d].Name), []int{i}
		}
	}
	slices.SortFunc(switches, func(a, b topology.DeviceID) int { return t.Devices[a].Tier - t.Devices[b].Tier })
	for _, d := range switches {
		for _, l := range t.Devices[d].Out {
			if below := t.Links[l].To; t.Devices[below].Tier < t.Devices[d].Tier {
				g.of[d] = append(g.of[d], g.of[below]...)
			}
		}
		g.of[d] = distinct(g.of[d])
	}
	return g
}

func distinct(numbers []int) []int {
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// harmedBy returns the groups below a finding's place, or else those whose probes it harmed.
// If neither is known, it may have been any.
func (g *groups) harmedBy(f *api.Finding) (harmed []int) {
	ids := f.PlaceIDs()
	add := func(id api.StableID) {
		if d, ok := g.DeviceByStable(id); ok {
			harmed = append(harmed, g.of[d]...)
		}
	}
	add(ids.Device)
	add(ids.Host)
	for _, rack := range f.DarkRacks {
		for _, name := range slices.Concat(rack.Switches, rack.Hosts) {
			add(g.NamedAt(name, f.From))
		}
	}
	for _, l := range ids.Links {
		from, hasFrom := g.DeviceByStable(l.From)
		to, hasTo := g.DeviceByStable(l.To)
		if !hasTo || hasFrom && g.Devices[from].Tier < g.Devices[to].Tier {
			add(l.From)
		} else {
			add(l.To)
		}
	}
	if len(harmed) == 0 {
		for a := range f.HarmedHosts.All {
			if d, ok := g.Owner(a); ok {
				harmed = append(harmed, g.of[d]...)
			}
		}
	}
	if len(harmed) == 0 {
		for i := range g.names {
			harmed = append(harmed, i)
		}
	}
	return distinct(harmed)
}
