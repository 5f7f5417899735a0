package correct

import (
	"fmt"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Differences says how a correction differs from its file, with each cable in one of them.
func Differences(file, corrected *topology.Topology) (all []api.Difference) {
	listed, seen := onlyIn(file, corrected), onlyIn(corrected, file)
	take := func(kind api.DifferenceKind, were, are []api.Link) {
		listed = slices.DeleteFunc(listed, func(l api.Link) bool { return hasCable(were, l) })
		seen = slices.DeleteFunc(seen, func(l api.Link) bool { return hasCable(are, l) })
		all = append(all, api.Difference{Kind: kind, Text: describe(kind, were, are), Listed: were, Seen: are})
	}
	for _, was := range slices.Clone(listed) {
		d, _ := file.Named(was.FromDevice)
		if is, moved := outOf(seen, nearEnd(was)); moved && file.Devices[d].Host {
			take(api.HostMoved, []api.Link{was}, []api.Link{is})
		}
	}
	for _, was := range slices.Clone(listed) {
		if were, are, swapped := swapOf(was, listed, seen); swapped && hasCable(listed, was) {
			take(api.CablesSwapped, were, are)
		}
	}
	for _, was := range bothWays(listed) {
		if is, moved := outOf(seen, nearEnd(was)); moved && hasCable(listed, was) {
			take(api.CableMoved, []api.Link{was}, []api.Link{is})
		}
	}
	for _, is := range slices.Clone(seen) {
		take(api.CableMissing, []api.Link{}, []api.Link{is})
	}
	for _, was := range slices.Clone(listed) {
		take(api.CableAbsent, []api.Link{was}, []api.Link{})
	}
	return all
}

// onlyIn returns the cables of one topology that another lacks, each from its lower end.
func onlyIn(t, other *topology.Topology) (cables []api.Link) {
	for id, l := range t.Links {
		rise := t.Devices[l.To].Tier - t.Devices[l.From].Tier
		if rise < 0 || rise == 0 && l.From > l.To {
			continue
		}
		cable := t.API(topology.LinkID(id))
		if _, shared := other.Find(cable); !shared {
			cables = append(cables, cable)
		}
	}
	return cables
}

func hasCable(cables []api.Link, l api.Link) bool {
	return slices.Contains(cables, l) || slices.Contains(cables, l.Reverse())
}

func bothWays(cables []api.Link) (links []api.Link) {
	for _, l := range cables {
		links = append(links, l, l.Reverse())
	}
	return links
}

// outOf returns the link of one of the cables that leaves a port.
func outOf(cables []api.Link, port end) (api.Link, bool) {
	for _, l := range cables {
		if nearEnd(l) == port {
			return l, true
		} else if farEnd(l) == port {
			return l.Reverse(), true
		}
	}
	return api.Link{}, false
}

// swapOf finds another listed cable that has exchanged far ends with one, and the two cables that this gives.
func swapOf(one api.Link, listed, seen []api.Link) (were, are []api.Link, swapped bool) {
	links := bothWays(seen)
	from := func(near api.Link) []api.Link {
		return slices.DeleteFunc(slices.Clone(links), func(l api.Link) bool {
			return l.FromDevice != near.FromDevice || !mayBe(l.FromPort, near.FromPort)
		})
	}
	endsAs := func(far api.Link) func(api.Link) bool {
		return func(l api.Link) bool { return l.ToDevice == far.ToDevice && mayBe(l.ToPort, far.ToPort) }
	}
	fromOne := from(one)
	for _, other := range bothWays(listed) {
		i := slices.IndexFunc(fromOne, endsAs(other))
		if i < 0 || other == one || other == one.Reverse() {
			continue
		}
		fromOther := from(other)
		if j := slices.IndexFunc(fromOther, endsAs(one)); j >= 0 && fromOther[j] != fromOne[i] {
			return []api.Link{one, other}, []api.Link{fromOne[i], fromOther[j]}, true
		}
	}
	return nil, nil, false
}

func mayBe(seenPort, listedPort string) bool {
	return seenPort == listedPort || topology.PortIsUnknown(seenPort)
}

func describe(kind api.DifferenceKind, listed, seen []api.Link) string {
	leads := func(i int) string {
		return fmt.Sprintf("%s leads to %s, not to %s", near(seen[i]), far(seen[i]), far(listed[i]))
	}
	switch kind {
	case api.HostMoved:
		if seen[0].ToDevice == listed[0].ToDevice && topology.PortIsUnknown(listed[0].ToPort) {
			return fmt.Sprintf("%s is under %s, a port that the file has as unknown", seen[0].FromDevice, far(seen[0]))
		}
		return fmt.Sprintf("%s is under %s, not under %s", seen[0].FromDevice, far(seen[0]), far(listed[0]))
	case api.CablesSwapped:
		return fmt.Sprintf("two cables are swapped: %s, and %s", leads(0), leads(1))
	case api.CableMoved:
		return leads(0)
	case api.CableMissing:
		return fmt.Sprintf("the cable between %s and %s is missing from the file", near(seen[0]), far(seen[0]))
	default:
		return fmt.Sprintf("the cable between %s and %s is not there, or routes never take it",
			near(listed[0]), far(listed[0]))
	}
}

// near gives a link's first device, with its port if that is known.
func near(l api.Link) string {
	if topology.PortIsUnknown(l.FromPort) {
		return l.FromDevice
	}
	return l.FromDevice + ":" + l.FromPort
}

func far(l api.Link) string { return near(l.Reverse()) }
